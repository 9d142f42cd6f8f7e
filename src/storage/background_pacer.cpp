#include "storage/background_pacer.h"

#include "common/metrics.h"
#include "io/runtime/admission_queue.h"

namespace quorumfs {
namespace {

constexpr Duration kWindowLength = 1s;
// Per disk, with one client write in progress.
constexpr double kBytesPerSecond = 64 << 20;
// Per node, for kBacklogPeriod after a long backlog of requests. The responses to background work
// do not queue, so at the usual floor they would delay a leader's commits and heartbeats.
constexpr double kBacklogBytesPerSecond = 1 << 20;
// A saturated leader's queue can drain for seconds, and rebuilds start 4 s after a node's failure.
constexpr Duration kBacklogPeriod = 5s;
// That rate applies for at most kBacklogLimitDuration in each kBacklogLimitInterval. This covers a
// failover, and a lasting backlog leaves background work most of its floor.
constexpr Duration kBacklogLimitDuration = 30s;
constexpr Duration kBacklogLimitInterval = 2min;
constexpr Duration kMaxBacklogDelay = 1s;
constexpr Duration kBurstDuration = 300ms;
constexpr double kMaxBurstBytes = 64 << 20;
// By BackgroundClass. A scrub of a large disk never ends, so it gets little even when it runs
// alone.
constexpr std::array kClassWeights{1.0, 1.0, 1.0, 0.25};

}  // namespace

BackgroundPacer::BackgroundPacer(Runtime& runtime, size_t disk_count)
    : runtime_(runtime),
      disk_count_(static_cast<double>(disk_count)),
      write_seconds_counter_(runtime.get_metrics().get_counter(
          "storage_client_write_seconds_total", "Sum of the durations of clients' shard writes.")),
      delay_seconds_counter_(runtime.get_metrics().get_counter(
          "storage_background_delay_seconds_total",
          "Time for which a class of background work waited because of client writes.")),
      window_start_time_(runtime.get_time()) {}

void BackgroundPacer::record_client_write(TimePoint start_time) {
  const TimePoint now = runtime_.get_time();
  window_write_time_ += now - start_time;
  update_concurrency(now);
}

Task<bool> BackgroundPacer::acquire_bytes(BackgroundClass work_class, uint64_t byte_count,
                                          double urgency, Deadline deadline) {
  if (urgency >= kFullUrgency) co_return true;
  const auto class_index = static_cast<size_t>(work_class);
  ClassState& state = classes_[class_index];
  const auto permit = co_await state.mutex.acquire(1, deadline);
  const TimePoint now = runtime_.get_time();
  if (!permit || state.seconds.get_available_time(now) > std::max(now, deadline)) co_return false;
  double busy_weight = 0;
  for (size_t i = 0; i < classes_.size(); ++i) {
    if (i == class_index || classes_[i].seconds.get_available_time(now) > now)
      busy_weight += kClassWeights[i];
  }
  const double share = kClassWeights[class_index] / std::max(busy_weight, 1.0);
  const double delay_factor = urgency > 0 ? kFullUrgency - urgency : 1;
  const double weighted_bytes = static_cast<double>(byte_count) * delay_factor / share;
  // Work whose length was chosen before a backlog must not block its class long after that backlog.
  const double max_seconds =
      std::max(weighted_bytes / kMinBytesPerSecond / disk_count_, to_seconds(kMaxBacklogDelay));
  const TimePoint start_time = state.seconds.reserve_tokens(
      now, std::min(weighted_bytes * get_seconds_per_byte(), max_seconds));
  delay_seconds_counter_.Increment(to_seconds(start_time - now));
  if (start_time > now) co_await runtime_.sleep_until(start_time);
  co_return true;
}

uint64_t BackgroundPacer::get_burst_bytes() {
  const double burst_seconds = to_seconds(kBurstDuration);
  return static_cast<uint64_t>(burst_seconds /
                               std::max(get_seconds_per_byte(), burst_seconds / kMaxBurstBytes));
}

bool BackgroundPacer::is_node_busy() {
  update_concurrency(runtime_.get_time());
  return concurrency_ >= 1;
}

void BackgroundPacer::update_concurrency(TimePoint now) {
  if (now < window_start_time_ + kWindowLength) return;
  write_seconds_counter_.Increment(to_seconds(window_write_time_));
  concurrency_ = to_seconds(std::exchange(window_write_time_, 0s)) /
                 to_seconds(now - std::exchange(window_start_time_, now)) / disk_count_;
}

double BackgroundPacer::get_seconds_per_byte() {
  const TimePoint now = runtime_.get_time();
  update_concurrency(now);
  if (concurrency_ > 0 &&
      now < runtime_.get_request_queue().get_last_long_backlog_time() + kBacklogPeriod) {
    if (now >= backlog_limit_start_time_ + kBacklogLimitInterval) backlog_limit_start_time_ = now;
    if (now < backlog_limit_start_time_ + kBacklogLimitDuration) return 1 / kBacklogBytesPerSecond;
  }
  return std::min(concurrency_ / kBytesPerSecond, 1 / kMinBytesPerSecond) / disk_count_;
}

}  // namespace quorumfs
