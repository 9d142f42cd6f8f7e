#include "maintenance/repair/probe_pacer.h"

#include <algorithm>

namespace quorumfs {

Task<void> ProbePacer::wait_for_step(const proto::SegmentLayout& layout) {
  Runtime& runtime = Runtime::get_current();
  const TimePoint arrival_time = runtime.get_time();
  const auto permit = co_await mutex_.acquire();
  if (!fits_current_step(layout, arrival_time)) {
    const TimePoint start_time =
        step_start_time_ + from_seconds(step_node_ids_.size() / requests_per_second_);
    if (start_time > runtime.get_time()) co_await runtime.sleep_until(start_time);
    step_start_time_ = runtime.get_time();
    step_node_ids_.clear();
    step_probe_count_ = 0;
  }
  for (const proto::FragmentLocation& location : layout.locations())
    step_node_ids_.insert(location.node_id());
  ++step_probe_count_;
}

bool ProbePacer::fits_current_step(const proto::SegmentLayout& layout,
                                   TimePoint arrival_time) const {
  if (arrival_time >= step_start_time_ + kStepDuration || step_probe_count_ == kMaxStepProbeCount)
    return false;
  const size_t added_node_count = std::ranges::count_if(
      layout.locations(),
      [&](const auto& location) { return !step_node_ids_.contains(location.node_id()); });
  return step_node_ids_.size() + added_node_count <= kMaxStepNodeCount;
}

}  // namespace quorumfs
