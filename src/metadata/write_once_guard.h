#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "io/runtime/runtime.h"
#include "metadata/state/partition_tables.h"

namespace quorumfs {

// What a leader decides about write-once files, because apply logic cannot.
class WriteOnceGuard {
 public:
  // Returns PartitionCommand.keeps_expired_writers for a command of `term`.
  bool must_keep_expired_writers(const Runtime& runtime, uint64_t term);

  // Below version 3, apply logic recreates a frozen file that its owner has unlinked, and replicas
  // of 0.6.0 then diverge. Errors: kFileGone; kUnavailable while such an unlink may be in progress.
  Result<void> check_recreation(const PartitionTables& tables,
                                const proto::MutationRequest& request) const;
  // If `request` is such an unlink, it counts as in progress while the result exists.
  std::shared_ptr<void> track_unlink(const proto::MutationRequest& request);

 private:
  // Since `clock_start_time_`, commands have had this term and about this offset of the wall clock.
  uint64_t term_ = 0;
  Duration wall_clock_offset_{};
  TimePoint clock_start_time_;
  absl::flat_hash_map<InodeId, size_t> unlink_counts_;
};

}  // namespace quorumfs
