#pragma once

#include <map>

#include "maintenance/leader_context.h"
#include "maintenance/repair/parity_scrubber.h"
#include "storage/rate_limiter.h"

namespace quorumfs {

// Resolves the damage reports that a comparison of durable ranges cannot: a shard that is wrong
// under valid checksums, or a read error that its node has forgotten in a restart.
class DamageVerifier {
 public:
  // `handle_completion` is called after each verification.
  DamageVerifier(const LeaderContext& context, std::function<void(SegmentId)> handle_completion);

  // True if `record` may have such damage, and has not been verified since the report.
  bool is_segment_suspect(const proto::SegmentRecord& record) const;
  // Reads all shards in the background, and drops the wrong blocks, which repair then rebuilds.
  // Does nothing during another verification of the segment.
  void start_verification(const proto::SegmentRecord& record);
  void forget_segment(SegmentId segment_id);

 private:
  Task<void> verify_segment(SegmentId segment_id, uint64_t damage_stamp);

  Runtime& runtime_;
  std::function<void(SegmentId)> handle_completion_;
  SegmentDamageReporter damage_reporter_;
  ParityScrubber scrubber_;
  RateLimiter rate_limiter_;
  Semaphore slots_;
  std::set<SegmentId> running_segment_ids_;
  // SegmentRecord.damage_stamp at the start of the last successful verification.
  std::map<SegmentId, uint64_t> verified_stamps_;
  TaskScope tasks_;
};

}  // namespace quorumfs
