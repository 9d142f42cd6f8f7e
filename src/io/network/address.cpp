#include "io/network/address.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

namespace quorumfs {
namespace {

constexpr size_t kMaxHostLength = 253;

bool is_valid_host(const Address& address) {
  const std::string host = address.get_host_without_brackets();
  const bool is_ipv6 = host != address.host;
  const std::string_view punctuation = is_ipv6 ? ".:%" : ".-_";
  return !host.empty() && !host.starts_with('.') && host.size() <= kMaxHostLength &&
         std::ranges::all_of(host, [&](char character) {
           return absl::ascii_isalnum(character) ||
                  punctuation.find(character) != std::string_view::npos;
         });
}

}  // namespace

std::string Address::get_host_without_brackets() const {
  return host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host;
}

std::optional<Address> split_address(std::string_view text) {
  const size_t separator = text.rfind(':');
  if (separator == std::string_view::npos || separator == 0) return std::nullopt;
  Address address{std::string(text.substr(0, separator))};
  const char* text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data() + separator + 1, text_end, address.port);
  if (error != std::errc() || end != text_end) return std::nullopt;
  return address;
}

Result<Address> parse_address(std::string_view text) {
  const std::optional<Address> address = split_address(text);
  if (address && address->port != 0 && is_valid_host(*address)) return *address;
  return make_error(ErrorCode::kInvalidArgument,
                    "expected host:port with a port from 1 to 65535, actual \"{}\"", text);
}

}  // namespace quorumfs
