// Retention periods are measured on BackupRetention.clock_ms. The controller's leader advances it
// in steps, by the monotonic time for which it has led, so a wall clock that jumps ends no period.
#pragma once

#include <algorithm>

#include "common/time.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// Returns the shortest step of the clock. The longest is twice that.
inline Duration get_retention_clock_step(const proto::BackupRetention& retention) {
  return std::chrono::seconds(std::clamp<uint64_t>(retention.duration_seconds() / 100, 1, 60));
}

// Returns true if the clock has passed `clock_ms` by more than a reading of it can lag: one step
// that is being replicated, and one that has not ended.
inline bool has_retention_clock_passed(const proto::BackupRetention& retention, uint64_t clock_ms) {
  return retention.clock_ms() >= clock_ms + 4 * (get_retention_clock_step(retention) / 1ms);
}

}  // namespace quorumfs
