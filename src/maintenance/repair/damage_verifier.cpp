#include "maintenance/repair/damage_verifier.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMaxConcurrentVerificationCount = 4;
// Per partition, and summed over a segment's 14 nodes.
constexpr uint64_t kVerifiedBytesPerSecond = 64 << 20;
// Limits the repeated reads of a segment that cannot be corrected.
constexpr Duration kRetryDelay = 5s;

}  // namespace

DamageVerifier::DamageVerifier(const LeaderContext& context,
                               std::function<void(SegmentId)> handle_completion)
    : runtime_(context.runtime),
      handle_completion_(std::move(handle_completion)),
      damage_reporter_(context.runtime, context.group_client),
      scrubber_(context.rpc_client, context.group_client, context.view, damage_reporter_),
      rate_limiter_(context.runtime, kVerifiedBytesPerSecond),
      slots_(kMaxConcurrentVerificationCount),
      tasks_(context.runtime) {}

bool DamageVerifier::is_segment_suspect(const proto::SegmentRecord& record) const {
  // The record of a retained segment does not keep `needs_rewrite`.
  if (record.damage_stamp() == 0 || !(record.needs_rewrite() || record.is_retained())) return false;
  const auto verified = verified_stamps_.find(record.layout().segment_id());
  return verified == verified_stamps_.end() || verified->second != record.damage_stamp();
}

void DamageVerifier::start_verification(const proto::SegmentRecord& record) {
  const SegmentId segment_id = record.layout().segment_id();
  if (running_segment_ids_.insert(segment_id).second)
    tasks_.spawn(verify_segment(segment_id, record.damage_stamp()));
}

void DamageVerifier::forget_segment(SegmentId segment_id) { verified_stamps_.erase(segment_id); }

Task<void> DamageVerifier::verify_segment(SegmentId segment_id, uint64_t damage_stamp) {
  bool is_intact = false;
  {
    const auto permit = co_await slots_.acquire();
    const auto throttle = [this](uint64_t byte_count) -> Task<void> {
      co_await rate_limiter_.acquire_bytes(byte_count);
    };
    is_intact = co_await scrubber_.verify_segment(segment_id, throttle);
  }
  if (is_intact) {
    verified_stamps_[segment_id] = damage_stamp;
  } else {
    co_await runtime_.sleep_for(kRetryDelay);
  }
  running_segment_ids_.erase(segment_id);
  handle_completion_(segment_id);
}

}  // namespace quorumfs
