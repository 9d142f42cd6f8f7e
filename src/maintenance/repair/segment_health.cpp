#include "maintenance/repair/segment_health.h"

#include "cluster/cluster_view.h"

namespace quorumfs {

std::string describe_health(const SegmentHealth& health, const ClusterView& view) {
  if (!health.has_been_checked) return "is not checked yet";
  if (health.unavailable_backup_bytes > 0 &&
      health.unavailable_backup_bytes == health.unavailable_bytes) {
    return fmt::format("has {} bytes of a retained backup with fewer than {} reachable shards",
                       health.unavailable_bytes, kDataShardCount);
  }
  if (health.unavailable_bytes > 0) {
    return fmt::format("has {} bytes with fewer than {} reachable shards", health.unavailable_bytes,
                       kDataShardCount);
  }
  if (health.may_have_invisible_backup_data) {
    return "may have data of a retained backup on nodes or disks that are unavailable";
  }
  if (health.incomplete_fragments.empty())
    return health.is_suspect ? "may have a wrong or unreadable shard" : "is being checked";
  const auto& [shard_index, fragment] = *health.incomplete_fragments.begin();
  const proto::NodeRecord* node = view.find_node(fragment.node_id);
  std::string state = "is being rebuilt";
  if (fragment.rebuild_error)
    state = "failed with " + std::string(get_error_name(fragment.rebuild_error->code));
  if (!fragment.has_node_answered) state = "does not answer";
  return fmt::format("lacks {} bytes of shard {} on {}, which {}",
                     fragment.debt.get_missing_ranges().get_total_length(), shard_index,
                     node != nullptr ? node->name() : "a removed node", state);
}

}  // namespace quorumfs
