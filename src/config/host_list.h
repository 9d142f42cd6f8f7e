#pragma once

#include <string>
#include <vector>

#include "io/network/address.h"

namespace quorumfs {

// One line of a host list: "host[:port] [name=N] [rack=R] [roles=A,B] [directories=D,E]
// [fast_directory=F]".
// Fields that the line omits are empty, except the address and the name.
struct HostEntry {
  Address address;
  std::string name;
  std::string rack;
  std::vector<std::string> roles;
  std::vector<std::string> directories;
  std::string fast_directory;
};

// Skips empty lines and comments from "#" on. `path` names the source in errors.
// Errors: kInvalidArgument, with the line.
Result<std::vector<HostEntry>> parse_host_list(std::string_view text, const std::string& path,
                                               uint16_t default_port);

}  // namespace quorumfs
