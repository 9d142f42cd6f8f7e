// Starts and stops the processes of a configured local cluster.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/local_cluster/layout.h"

namespace quorumfs {

// Starts the nodes that do not run, bootstraps the cluster if it is new, and returns once it is
// writable and every node that is not paused has caught up. `addresses` has one entry per node.
// Errors: kInvalidArgument if an existing cluster has another `partition_count`.
Result<void> start_nodes(const LocalClusterLayout& layout,
                         const std::vector<std::string>& addresses,
                         std::optional<uint32_t> partition_count);

// Starts those of the first `mount_count` mounts that do not run.
// Errors: kNotSupported if FUSE is unavailable.
Result<void> start_mounts(const LocalClusterLayout& layout, int mount_count,
                          const std::string& mount_options);

// Unmounts, and then stops the nodes. Paused and unresponsive processes are stopped too.
Result<void> stop_processes(const LocalClusterLayout& layout);

}  // namespace quorumfs
