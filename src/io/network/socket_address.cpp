#include "io/network/socket_address.h"

#include <netdb.h>

#include <array>
#include <cstring>

#include "io/network/address.h"

namespace quorumfs {

Result<std::vector<SocketAddress>> resolve_address(const std::string& address, bool may_block) {
  const std::optional<Address> parsed = split_address(address);
  if (!parsed) {
    return make_error(ErrorCode::kInvalidArgument, "address '{}' is not host:port", address);
  }
  const std::string host = parsed->get_host_without_brackets();
  const addrinfo hints{.ai_flags = may_block ? 0 : AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int code =
          ::getaddrinfo(host.c_str(), std::to_string(parsed->port).c_str(), &hints, &entries)) {
    return make_error(ErrorCode::kNotFound, "DNS lookup failed: {}", ::gai_strerror(code));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.length = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(entries);
  return addresses;
}

std::string format_socket_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(address.get_pointer(), address.length, host.data(), host.size(), port.data(),
                port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return address.storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                               : fmt::format("{}:{}", host.data(), port.data());
}

}  // namespace quorumfs
