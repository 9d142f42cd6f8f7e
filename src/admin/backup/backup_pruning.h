#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// Deletes those of the files `paths` that are no backup of another cluster, that `retention` does
// not list, and that no remaining or running backup in their directories needs as a base. Returns
// the paths of the others. Blocks.
Result<std::vector<std::string>> prune_backups(const std::vector<std::string>& paths,
                                               uint64_t cluster_id,
                                               const proto::BackupRetention& retention);

}  // namespace quorumfs
