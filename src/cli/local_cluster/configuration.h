#pragma once

#include <string>
#include <vector>

#include "cli/local_cluster/layout.h"

namespace quorumfs {

struct LocalClusterSettings {
  // Raises the node count of an existing cluster, and never lowers it.
  int node_count = 0;
  // These two apply to new nodes. 0 racks leaves them unlabelled.
  int rack_count = 0;
  int disk_count = 1;
  // Unless empty, it holds a storage.fast_directory for each node.
  std::string fast_directory;
  // As for apply_assignments(). They are stored, and apply to processes that start later.
  std::vector<std::string> assignments;
};

// Creates the keys and configuration files that are missing, and applies the assignments. Changes
// no file if one of them would be invalid. Returns the address of each node.
Result<std::vector<std::string>> configure_local_cluster(const LocalClusterLayout& layout,
                                                         const LocalClusterSettings& settings);

}  // namespace quorumfs
