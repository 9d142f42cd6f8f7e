// The retention record of a backup can outlive its data, so a restore looks for that data itself.
#pragma once

#include <absl/container/btree_set.h>

#include "admin/admin_context.h"

namespace quorumfs {

using SegmentIdsByOwner = std::map<PartitionId, absl::btree_set<SegmentId>>;

// True for the backups of format version 1, which share one record, and for those that precede a
// recovery: a partition that has lost committed changes sweeps their fragments until then.
bool may_lack_segments(const proto::BackupRetention& retention, uint64_t backup_id);

// Returns the segments that the files of the backup at `path` refer to.
// Errors: those of BackupReader.
Result<SegmentIdsByOwner> list_backup_segments(const std::string& path);

// Asks the storage nodes, so it also works while the partitions are suspended or lost.
// Errors: kNotPermitted if the nodes that answer hold fewer than ten shard indexes of a segment.
Task<Result<void>> check_backup_segments_exist(AdminContext& cluster,
                                               const SegmentIdsByOwner& segment_ids);

}  // namespace quorumfs
