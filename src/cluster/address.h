#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace quorumfs {

struct Address {
  // A name or an IP address. An IPv6 address keeps its brackets.
  std::string host;
  uint16_t port = 0;
};

// Errors: kInvalidArgument unless `text` is host:port with a port from 1 to 65535.
Result<Address> parse_address(std::string_view text);

}  // namespace quorumfs
