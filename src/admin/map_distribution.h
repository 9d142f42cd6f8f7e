#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

enum class AwaitedNodes { kUp, kAll };

// Waits until the nodes have stored `map_version`. Returns the names of those that have not
// confirmed it at `deadline`.
Task<std::vector<std::string>> wait_for_map_distribution(AdminContext& cluster,
                                                         uint64_t map_version,
                                                         AwaitedNodes awaited_nodes,
                                                         Deadline deadline);

}  // namespace quorumfs
