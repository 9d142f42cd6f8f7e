#include "client/data/read_window.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr Duration kTargetLatency = 250ms;
// Per lane: the responses that may be in flight, if every batch is decoded.
constexpr uint64_t kBufferBytes = 128 << 20;

}  // namespace

ReadWindow::Permit::Permit(ReadWindow& window, Lane lane, SegmentId segment_id, uint64_t length,
                           uint64_t memory_bytes)
    : window_(window),
      lane_(lane),
      segment_id_(segment_id),
      length_(length),
      memory_bytes_(memory_bytes) {}

ReadWindow::Permit::~Permit() {
  if (admitted_.is_set()) count_bytes(-1);
  unlink();
  window_.admit_waiters(lane_);
}

Task<Result<void>> ReadWindow::Permit::wait_for_admission(ReadDeadline& deadline) {
  window_.get_lane_state(lane_).waiters.push_back(*this);
  window_.admit_waiters(lane_);
  if (admitted_.is_set() || co_await window_.wait_for_event(admitted_, deadline)) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "earlier reads held the read window without progress until the deadline");
}

void ReadWindow::Permit::set_state(State state) {
  if (state == state_) return;
  count_bytes(-1);
  state_ = state;
  count_bytes(1);
  window_.admit_waiters(lane_);
}

void ReadWindow::Permit::record_success(bool is_rate_sample) {
  const TimePoint now = window_.runtime_.get_time();
  if (!window_.get_lane_state(lane_).waiters.empty()) window_.record_slow_progress(now);
  window_.delivered_bytes_ += length_;
  if (!is_rate_sample) return;
  const Duration latency = std::max<Duration>(now - admission_time_, 1us);
  const auto round_trip_bytes =
      static_cast<double>(window_.delivered_bytes_ - initial_delivered_bytes_);
  const auto target_bytes =
      static_cast<uint64_t>(round_trip_bytes * to_seconds(kTargetLatency) / to_seconds(latency));
  uint64_t& limit = window_.limit_bytes_;
  limit = latency > kTargetLatency ? std::min(limit, target_bytes)
                                   : std::clamp(target_bytes, limit, limit + length_);
  limit = std::clamp(limit, kMinLimitBytes, kBufferBytes);
}

void ReadWindow::Permit::count_bytes(int64_t sign) {
  LaneState& lane = window_.get_lane_state(lane_);
  lane.memory_bytes += sign * memory_bytes_;
  if (state_ == State::kActive) lane.active_bytes += sign * length_;
  if (state_ != State::kDeferred) return;
  uint64_t& deferred_bytes = lane.deferred_bytes[segment_id_];
  deferred_bytes += sign * length_;
  if (deferred_bytes == 0) lane.deferred_bytes.erase(segment_id_);
}

Task<bool> ReadWindow::wait_for_event(Event& event, ReadDeadline& deadline) const {
  while (true) {
    const bool is_set = co_await event.wait(deadline.get_time());
    deadline.extend_from(slow_progress_time_);
    if (is_set || runtime_.get_time() >= deadline.get_time()) co_return is_set;
  }
}

void ReadWindow::admit_waiters(Lane lane_id) {
  LaneState& lane = get_lane_state(lane_id);
  const uint64_t limit = lane_id == Lane::kBulk ? limit_bytes_ : limit_bytes_ / 4;
  for (auto waiter = lane.waiters.begin(); waiter != lane.waiters.end();) {
    Permit& permit = *waiter++;
    if (lane.memory_bytes + permit.memory_bytes_ > kBufferBytes ||
        (lane.active_bytes > 0 && lane.active_bytes + permit.length_ > limit)) {
      return;
    }
    if (const auto deferred = lane.deferred_bytes.find(permit.segment_id_);
        deferred != lane.deferred_bytes.end() && deferred->second + permit.length_ > limit) {
      continue;
    }
    permit.unlink();
    permit.count_bytes(1);
    permit.admission_time_ = runtime_.get_time();
    permit.initial_delivered_bytes_ = delivered_bytes_;
    permit.admitted_.set();
  }
}

}  // namespace quorumfs
