#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "common/ids.h"
#include "common/result.h"
#include "proto/replication.pb.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// The segments that the extents of a backup refer to.
class BackupReferences {
 public:
  // Pages may be added in any order. The other methods require the pages of all partitions.
  void add_page(const google::protobuf::RepeatedPtrField<proto::KeyValueRecord>& records);
  // A segment that is recorded as unreferenced is kept only for earlier backups. A recovery can
  // return references to it, so a backup that has both the record and a reference is unprotected.
  // Errors: kConflict if the pages refer to such a segment.
  Result<void> check_references() const;
  // The result has every referenced segment of `owner`. It has an unreferenced one only if it would
  // otherwise exceed RetentionScopeTable::kMaxRangeCount.
  proto::RetentionScope make_scope(uint64_t backup_id, PartitionId owner) const;

 private:
  struct SegmentState {
    bool is_referenced = false;
    bool is_recorded_as_unreferenced = false;
  };

  SegmentState& get_state(SegmentId segment_id) {
    return segments_[get_segment_owner(segment_id)][segment_id];
  }

  std::map<PartitionId, absl::btree_map<SegmentId, SegmentState>> segments_;
};

}  // namespace quorumfs
