#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace quorumfs {

struct Address {
  // A name or an IP address. An IPv6 address keeps its brackets.
  std::string host;
  uint16_t port = 0;

  // Returns `host` in the form that a resolver accepts.
  std::string get_host_without_brackets() const;
};

// Returns nothing unless `text` is host:port. Accepts port 0 and any host that is not empty.
std::optional<Address> split_address(std::string_view text);

// Errors: kInvalidArgument unless `text` is host:port with a port from 1 to 65535.
Result<Address> parse_address(std::string_view text);

}  // namespace quorumfs
