#pragma once

#include "maintenance/leader_context.h"

namespace quorumfs {

// One partition's share of the bytes that repair may read in the whole cluster. Segments with 12
// shards have a budget of their own, four times as large. Those with fewer are not delayed.
class RepairBudget {
 public:
  explicit RepairBudget(const LeaderContext& context) : context_(context) {}

  // Waits until `byte_count` bytes may be read for a segment with `shard_count` shards. Work for
  // which `is_cancelled` becomes true meanwhile is not charged.
  Task<void> acquire_bytes(uint64_t byte_count, int shard_count,
                           std::function<bool()> is_cancelled);

 private:
  struct Level {
    Semaphore mutex{1};
    // A token is a second.
    TokenBucket seconds{/*tokens_per_second=*/1, /*max_token_count=*/1};
  };

  const LeaderContext& context_;
  Level normal_level_;
  Level urgent_level_;
};

}  // namespace quorumfs
