#pragma once

#include <optional>
#include <string_view>

namespace quorumfs {

// Returns the upgrade step for a "section.key" that only earlier versions accept.
std::optional<std::string_view> find_upgrade_step(std::string_view key);

}  // namespace quorumfs
