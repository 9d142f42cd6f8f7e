#pragma once

#include "io/runtime/sync.h"
#include "io/runtime/task.h"
#include "proto/partition.pb.h"
#include "protocol/snapshot_methods.h"

namespace quorumfs {

class PartitionService;

// Decides on which side of a prepared round's cut a leader's mutations belong, by reading the cut
// id of kCatalogPartitionId. Concurrent mutations share one query.
class CutChecker {
 public:
  explicit CutChecker(PartitionService& partition) : partition_(partition) {}

  // Sets `checked_cut_id` and `cut_id`, or else `skips_cut_check`, if the mutation needs them.
  // `deadline` is that of the mutation.
  Task<void> check_mutation(proto::PartitionCommand& command, Deadline deadline);

 private:
  // Returns whether a query that started after this call has succeeded by `deadline`.
  Task<bool> refresh_cut_id(Deadline deadline);

  PartitionService& partition_;
  SnapshotId cut_id_ = 0;
  // The timeout of a round is twice the longest check of the preceding one.
  SnapshotId timed_round_id_ = 0;
  Duration max_check_duration_{0};
  Duration check_timeout_{0};
  // Queries are numbered from 1.
  uint64_t started_query_count_ = 0;
  uint64_t last_successful_query_ = 0;
  bool is_query_running_ = false;
  WaitQueue query_finished_;
};

}  // namespace quorumfs
