#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "proto/replication.pb.h"

namespace quorumfs {

// A segment that is recorded as unreferenced is kept only for earlier backups. A recovery can
// return references to it, so a backup that has both the record and a reference is unprotected.
class BackupReferenceCheck {
 public:
  // Pages may be added in any order.
  void add_page(const proto::KeyValueRecordList& page);
  // Errors: kConflict if the pages refer to such a segment.
  Result<void> check_references() const;

 private:
  absl::flat_hash_set<SegmentId> referenced_ids_;
  std::vector<SegmentId> retained_ids_;
};

}  // namespace quorumfs
