#include "maintenance/reclamation/watermark_cache.h"

#include "cluster/partition_counts.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

Epoch WatermarkCache::get_lowest_watermark() const {
  return std::min(get_watermark(find_lowest_partition()),
                  get_watermark_of_unknown_partitions(*view_.get_map()));
}

Task<Result<void>> WatermarkCache::refresh_watermarks(Epoch epoch) {
  const auto permit = co_await refresh_mutex_.acquire(
      1, Runtime::get_current().get_time() + 2 * kPartitionCallTimeout);
  const Epoch lowest_watermark = get_lowest_watermark();
  if (lowest_watermark >= epoch) co_return Result<void>();
  const PartitionId lowest_id = find_lowest_partition();
  if (!permit) {
    co_return make_error(ErrorCode::kUnavailable,
                         "partition {} has not reported its commit watermark", lowest_id);
  }
  QFS_CO_RETURN_IF_ERROR(co_await read_watermark(lowest_id));
  if (get_watermark(lowest_id) <= lowest_watermark) co_return Result<void>();
  std::vector<PartitionId> partition_ids;
  for (const PartitionId id : list_all_partitions(*view_.get_map())) {
    if (id != lowest_id && get_watermark(id) < epoch) partition_ids.push_back(id);
  }
  bool can_lowest_rise = true;
  const Result<void> result = co_await run_until_error(
      partition_ids.size(), kMaxConcurrentPartitionCalls, [&](size_t index) -> Task<Result<void>> {
        if (!can_lowest_rise) co_return Result<void>();
        QFS_CO_RETURN_IF_ERROR(co_await read_watermark(partition_ids[index]));
        can_lowest_rise &= get_watermark(partition_ids[index]) > lowest_watermark;
        co_return Result<void>();
      });
  if (get_lowest_watermark() > lowest_watermark) changed_.notify_all();
  co_return result;
}

Epoch WatermarkCache::get_watermark(PartitionId partition_id) const {
  const auto entry = entries_.find(partition_id);
  const bool is_valid =
      entry != entries_.end() && entry->second.lineage == view_.find_group(partition_id)->lineage();
  return is_valid ? entry->second.watermark : 0;
}

PartitionId WatermarkCache::find_lowest_partition() const {
  PartitionId lowest_id = 0;
  for (PartitionId id = 1; id < view_.get_map()->partition_count(); ++id) {
    if (get_watermark(id) < get_watermark(lowest_id)) lowest_id = id;
  }
  return lowest_id;
}

Task<Result<void>> WatermarkCache::read_watermark(PartitionId partition_id) {
  const uint64_t lineage = view_.find_group(partition_id)->lineage();
  const Result<proto::PartitionStatistics> statistics =
      co_await query_partition(group_client_, partition_id, kGetPartitionStatistics);
  if (!statistics) co_return Failure(make_partition_error(partition_id, statistics.error()));
  entries_[partition_id] = {lineage, statistics->commit_watermark()};
  co_return Result<void>();
}

}  // namespace quorumfs
