#include "maintenance/reclamation/epoch_tracker.h"

#include <limits>

#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

namespace {
constexpr Duration kRetryDelay = 1s;
// Many partitions may need a new epoch at once; the jitter lets one request serve all of them.
constexpr Duration kEpochRequestDelay = 5s;
}  // namespace

EpochTracker::EpochTracker(const LeaderContext& context, SpaceMonitor& space)
    : context_(context), space_(space), tasks_(context.runtime) {
  tasks_.spawn(raise_watermarks());
  tasks_.spawn(poll_watermarks());
  tasks_.spawn(follow_watermark_cache());
  tasks_.spawn(request_epochs());
}

Task<Result<void>> EpochTracker::refresh_closed_epoch() {
  const Result<void> result = co_await context_.shared.watermarks.refresh_watermarks(
      context_.partition.get_commit_watermark());
  update_closed_epoch();
  co_return result;
}

void EpochTracker::update_closed_epoch() {
  const Epoch lowest_watermark = context_.shared.watermarks.get_lowest_watermark();
  if (lowest_watermark <= closed_epoch_) return;
  closed_epoch_ = lowest_watermark;
  closed_epoch_raised_.notify_all();
}

// The leaders on a node thus seal their segments together, and share the queries for that.
Task<void> EpochTracker::follow_watermark_cache() {
  while (true) {
    co_await context_.shared.watermarks.get_change_queue().wait();
    update_closed_epoch();
  }
}

void EpochTracker::request_closure(SegmentId segment_id) {
  requested_epoch_ = std::max(requested_epoch_, get_segment_epoch(segment_id) + 1);
  epoch_requested_.notify_all();
}

Task<void> EpochTracker::raise_watermarks() {
  // A new leader starts one epoch behind without a grace period. Otherwise leaders that change
  // more often than that period would never raise the watermark.
  Epoch epoch = std::max<Epoch>(context_.view.get_map()->epoch(), 1) - 1;
  while (true) {
    while (context_.partition.get_commit_watermark() < epoch) {
      proto::RaiseCommitWatermarkRequest request;
      request.set_epoch(epoch);
      (void)co_await call_partition(context_.group_client, context_.get_partition_id(),
                                    kRaiseCommitWatermark, request);
      co_await context_.runtime.sleep_for(kRetryDelay);
    }
    co_await context_.view.get_change_queue().wait_until(
        [&] { return context_.view.get_map()->epoch() > epoch; });
    epoch = context_.view.get_map()->epoch();
    co_await space_.sleep_for_scaled_delay(context_.options.commit_grace_period);
  }
}

Task<void> EpochTracker::poll_watermarks() {
  while (true) {
    if (closed_epoch_ < context_.partition.get_commit_watermark()) {
      (void)co_await refresh_closed_epoch();
    }
    co_await space_.sleep_for_scaled_delay(
        context_.runtime.add_jitter(context_.options.check_interval));
  }
}

Task<void> EpochTracker::request_epochs() {
  const auto is_needed = [&] { return context_.view.get_map()->epoch() < requested_epoch_; };
  while (true) {
    co_await epoch_requested_.wait_until(is_needed);
    co_await space_.sleep_for_scaled_delay(context_.runtime.add_jitter(kEpochRequestDelay));
    if (!is_needed()) continue;
    (void)co_await call_partition(context_.group_client, kControllerGroupId, kRaiseEpoch);
    context_.view.request_refresh();
  }
}

}  // namespace quorumfs
