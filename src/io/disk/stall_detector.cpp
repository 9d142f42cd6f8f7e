#include "io/disk/stall_detector.h"

namespace quorumfs {
namespace {
constexpr Duration kSampleInterval = 250ms;
}  // namespace

StallDetector::StallDetector(Runtime& runtime, const Disk& disk,
                             std::function<void()> change_handler)
    : runtime_(runtime), disk_(disk), change_handler_(std::move(change_handler)), tasks_(runtime) {
  tasks_.spawn(sample_operations());
}

Task<void> StallDetector::sample_operations() {
  while (true) {
    co_await runtime_.sleep_for(kSampleInterval);
    const bool had_timed_out = has_timed_out();
    const auto previous_id = std::exchange(operation_id_, disk_.get_oldest_operation_id());
    const bool is_unchanged = operation_id_ && operation_id_ == previous_id;
    stall_duration_ = is_unchanged ? stall_duration_ + kSampleInterval : Duration::zero();
    if (has_timed_out() != had_timed_out) change_handler_();
  }
}

}  // namespace quorumfs
