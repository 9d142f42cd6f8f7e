#include "maintenance/reclamation/retention_tracker.h"

#include "maintenance/partition_calls.h"
#include "metadata/segments/segment_holders.h"
#include "protocol/controller_methods.h"

namespace quorumfs {

std::vector<uint64_t> RetentionTracker::list_holders(
    const proto::SegmentRecord& record, const proto::BackupRetention& retention) const {
  const auto& segments = monitor_.get_tracked_segments();
  const auto tracked = segments.find(record.layout().segment_id());
  return list_segment_holders(
      record, retention, context_.table.get_retention_scopes(),
      tracked != segments.end() && tracked->second.health.are_fragments_deleted);
}

void RetentionTracker::add_segment_usage(SegmentId segment_id, Usage& usage) const {
  const std::shared_ptr<const proto::ClusterMap> map = context_.view.get_map();
  if (map->backup_retention().epoch() == 0) return;
  const std::optional<proto::SegmentRecord> record = context_.table.find_segment(segment_id);
  if (!record || !record->is_retained()) return;
  const uint64_t byte_count = get_stored_bytes(*record) / kDataShardCount * kShardCount;
  const std::vector<uint64_t> holder_ids = list_holders(*record, map->backup_retention());
  if (!holder_ids.empty()) usage.retained_bytes += byte_count;
  for (const uint64_t holder_id : holder_ids) {
    proto::RetentionUsage::Holder& holder = usage.holders[holder_id];
    holder.set_holder_id(holder_id);
    holder.set_retained_bytes(holder.retained_bytes() + byte_count);
    if (holder_ids.size() == 1) holder.set_exclusive_bytes(holder.exclusive_bytes() + byte_count);
  }
}

void RetentionTracker::publish_usage(const Usage& usage) {
  usage_.Clear();
  usage_.set_retained_bytes(usage.retained_bytes);
  for (const auto& [holder_id, holder] : usage.holders) *usage_.add_holders() = holder;
}

Task<Result<void>> RetentionTracker::erase_obsolete_scopes() const {
  std::vector<uint64_t> holder_ids = context_.table.get_retention_scopes().list_holder_ids();
  const auto exclude_retained_holders = [&](const proto::BackupRetention& retention) {
    for (const proto::RetainedBackup& backup : retention.backups())
      std::erase(holder_ids, backup.backup_id());
  };
  exclude_retained_holders(context_.view.get_map()->backup_retention());
  if (holder_ids.empty()) co_return {};
  // The map may be older than a scope.
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::DeletionConstraints constraints,
      co_await query_partition(context_.group_client, kControllerGroupId, kGetDeletionConstraints));
  exclude_retained_holders(constraints.backup_retention());
  std::vector<proto::SegmentUpdate> updates;
  for (const uint64_t holder_id : holder_ids)
    updates.emplace_back().set_erase_retention_scope(holder_id);
  co_return co_await context_.propose_updates(std::move(updates));
}

}  // namespace quorumfs
