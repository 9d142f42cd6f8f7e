#include "replication/hot_read_pacer.h"

#include <algorithm>
#include <utility>

namespace quorumfs {
namespace {

// Delayed reads start at multiples of this, so that they share a wakeup and a read barrier.
constexpr Duration kReleaseInterval = 4ms;

}  // namespace

HotReadPacer::HotReadPacer(Runtime& runtime, uint32_t max_reads_per_second,
                           std::function<uint64_t()> get_write_count)
    : runtime_(runtime),
      max_reads_per_second_(max_reads_per_second),
      get_write_count_(std::move(get_write_count)) {}

Duration HotReadPacer::reserve_slot(uint64_t object_id, uint64_t connection_id) {
  if (object_id == 0 || max_reads_per_second_ == 0) return 0s;
  const TimePoint now = runtime_.get_time();
  if (now >= period_end_time_) start_period(now);
  if (!has_writes_) return 0s;

  Object& object =
      objects_.try_emplace(object_id, TokenBucket(max_reads_per_second_, /*max_token_count=*/0))
          .first->second;
  auto& connection_ids = object.connection_ids;
  if (connection_ids.size() < kMinHotConnectionCount &&
      std::ranges::count(connection_ids, connection_id) == 0) {
    connection_ids.push_back(connection_id);
    object.is_hot |= connection_ids.size() == kMinHotConnectionCount;
  }
  if (!object.is_hot) return 0s;

  const TimePoint slot_time = object.rate_limiter.get_available_time(now) > now + kMaxDelay
                                  ? now + kMaxDelay
                                  : object.rate_limiter.reserve_tokens(now);
  return std::max<Duration>(slot_time - slot_time.time_since_epoch() % kReleaseInterval - now, 0s);
}

void HotReadPacer::start_period(TimePoint now) {
  const uint64_t previous_write_count = std::exchange(write_count_, get_write_count_());
  has_writes_ = write_count_ != previous_write_count;
  if (now >= period_end_time_ + kPeriod) objects_.clear();
  period_end_time_ = now + kPeriod;
  absl::erase_if(objects_, [](const auto& item) {
    return item.second.connection_ids.size() < kMinHotConnectionCount;
  });
  for (auto& [object_id, object] : objects_) object.connection_ids.clear();
}

}  // namespace quorumfs
