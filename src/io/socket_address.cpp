#include "io/socket_address.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <netdb.h>

#include <array>
#include <cstring>

namespace quorumfs {

Result<std::vector<SocketAddress>> resolve_address(const std::string& address, bool may_block) {
  const size_t colon_index = address.rfind(':');
  uint32_t port = 0;
  if (colon_index == std::string::npos || colon_index == 0 ||
      !absl::SimpleAtoi(address.substr(colon_index + 1), &port) || port > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "address '{}' is not host:port", address);
  }
  const absl::string_view bracketed_host(address.data(), colon_index);
  const std::string host(absl::StripSuffix(absl::StripPrefix(bracketed_host, "["), "]"));
  const addrinfo hints{.ai_flags = may_block ? 0 : AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int code =
          ::getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &entries)) {
    return make_error(ErrorCode::kNotFound, "{}", ::gai_strerror(code));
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
