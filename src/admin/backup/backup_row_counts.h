#pragma once

#include <map>

#include "common/ids.h"
#include "common/result.h"
#include "proto/backup.pb.h"

namespace quorumfs {

// Compares the inodes, extents and segments of a backup with the counters that each partition
// maintains as it applies commands. Backups of all releases have these counters.
class BackupRowCounts {
 public:
  void add_page(const proto::BackupPage& page);
  // Requires all pages. Errors: kCorruption.
  Result<void> check_counts() const;

 private:
  struct RowCount {
    uint64_t expected_count = 0;
    uint64_t actual_count = 0;
  };
  struct PartitionRowCounts {
    RowCount inodes;
    RowCount extents;
    RowCount segments;
  };

  std::map<PartitionId, PartitionRowCounts> counts_;
};

}  // namespace quorumfs
