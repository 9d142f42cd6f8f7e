#pragma once

#include "io/runtime/runtime.h"

namespace quorumfs {

// What a leader decides about write-once files, because apply logic cannot.
class WriteOnceGuard {
 public:
  // Returns PartitionCommand.keeps_expired_writers for a command of `term`.
  bool must_keep_expired_writers(const Runtime& runtime, uint64_t term);

 private:
  // Since `clock_start_time_`, commands have had this term and about this offset of the wall clock.
  uint64_t term_ = 0;
  Duration wall_clock_offset_{};
  TimePoint clock_start_time_;
};

}  // namespace quorumfs
