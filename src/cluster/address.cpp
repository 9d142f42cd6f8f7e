#include "cluster/address.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

namespace quorumfs {
namespace {

constexpr size_t kMaxHostLength = 253;

bool is_valid_host(std::string_view host) {
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  if (is_ipv6) host = host.substr(1, host.size() - 2);
  const std::string_view punctuation = is_ipv6 ? ".:%" : ".-_";
  return !host.empty() && !host.starts_with('.') && host.size() <= kMaxHostLength &&
         std::ranges::all_of(host, [&](char character) {
           return absl::ascii_isalnum(character) ||
                  punctuation.find(character) != std::string_view::npos;
         });
}

}  // namespace

Result<Address> parse_address(std::string_view text) {
  const size_t separator = text.rfind(':');
  if (separator != std::string_view::npos) {
    Address address{std::string(text.substr(0, separator))};
    const char* text_end = text.data() + text.size();
    const auto [end, error] = std::from_chars(text.data() + separator + 1, text_end, address.port);
    if (error == std::errc() && end == text_end && address.port != 0 &&
        is_valid_host(address.host)) {
      return address;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected host:port with a port from 1 to 65535, actual \"{}\"", text);
}

}  // namespace quorumfs
