// Computes a SnapshotDiff from the index of preserved rows, without a walk of the volume.
#pragma once

#include "client/snapshots/snapshot_diff.h"

namespace quorumfs {

// Errors: kFileGone if one of the snapshots is deleted meanwhile.
Task<Result<SnapshotDiff>> compare_snapshots(Client& client, SnapshotPair snapshots);

// Errors: kNotFound; kCorruption if a snapshot is damaged; kInvalidArgument unless `old_name`
// precedes `new_name`.
Task<Result<std::vector<PathChange>>> list_snapshot_changes(Client& client, VolumeId volume_id,
                                                            std::string old_name,
                                                            std::string new_name);

}  // namespace quorumfs
