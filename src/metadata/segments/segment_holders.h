#pragma once

#include "metadata/segments/retention_scope_table.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// Returns the ids of the retained backups that may refer to the segment of `record`. `scopes`
// belongs to the segment's owner.
std::vector<uint64_t> list_segment_holders(const proto::SegmentRecord& record,
                                           const proto::BackupRetention& retention,
                                           const RetentionScopeTable& scopes,
                                           bool are_fragments_deleted = false);

}  // namespace quorumfs
