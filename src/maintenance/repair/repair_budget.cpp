#include "maintenance/repair/repair_budget.h"

#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

constexpr double kUrgentRateFactor = 4;

}  // namespace

Task<void> RepairBudget::acquire_bytes(uint64_t byte_count, int shard_count,
                                       std::function<bool()> is_cancelled) {
  const uint64_t node_rate = context_.options.repair_read_bytes_per_second;
  if (node_rate == 0 || shard_count < kWriteQuorum) co_return;
  const bool is_urgent = shard_count == kWriteQuorum;
  Level& level = is_urgent ? urgent_level_ : normal_level_;
  const auto permit = co_await level.mutex.acquire();
  if (is_cancelled()) co_return;
  const proto::ClusterMap& map = *context_.view.get_map();
  const auto node_count = std::ranges::count_if(map.nodes(), &proto::NodeRecord::has_storage_role);
  const double bytes_per_second = static_cast<double>(node_rate) * static_cast<double>(node_count) /
                                  map.partition_count() * (is_urgent ? kUrgentRateFactor : 1);
  const TimePoint now = context_.runtime.get_time();
  const TimePoint start_time =
      level.seconds.reserve_tokens(now, static_cast<double>(byte_count) / bytes_per_second);
  if (start_time > now) co_await context_.runtime.sleep_until(start_time);
}

}  // namespace quorumfs
