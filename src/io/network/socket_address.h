#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "common/result.h"

namespace quorumfs {

// An IPv4 or IPv6 address and a port.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// Returns the addresses of `address`, which is host:port. A host name is looked up only if
// `may_block`. Errors: kInvalidArgument; kNotFound with the resolver's message.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address, bool may_block);

// Returns host:port, with a numeric host.
std::string format_socket_address(const SocketAddress& address);

}  // namespace quorumfs
