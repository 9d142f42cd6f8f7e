#include "controller/usage_tracker.h"

#include "cluster/capacity.h"
#include "cluster/map_records.h"
#include "common/saturating_arithmetic.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

constexpr Duration kObsoleteDeletionTimeout = 1min;

}  // namespace

void UsageTracker::record_heartbeat(const proto::ClusterMap& map,
                                    const proto::HeartbeatRequest& heartbeat, TimePoint now) {
  for (const proto::PartitionDebt& debt : heartbeat.partition_debts()) {
    if (debt.partition_id() < map.partition_count()) debts_[debt.partition_id()] = debt;
  }
  if (!removed_bytes_.empty() && !heartbeat.partition_debts().empty() && are_debts_complete(map))
    removed_bytes_.clear();
  // A node without a working disk reports no usage, but its fragments still need space.
  if (heartbeat.node().state() != proto::NODE_STATE_UP) return;

  const NodeId node_id = heartbeat.node().node_id();
  const proto::NodeRecord* record = find_node_record(map, node_id);
  const uint64_t used_bytes = heartbeat.usage().used_bytes();
  NodeReport& report = nodes_[node_id];
  if (record != nullptr && record->state() == proto::NODE_STATE_DEAD && are_debts_complete(map)) {
    report.obsolete_bytes = used_bytes;
    for (const auto& [partition_id, debt] : debts_) {
      for (const proto::PartitionDebt::Entry& entry : debt.entries()) {
        if (entry.node_id() != node_id) continue;
        report.obsolete_bytes = subtract_saturating(report.obsolete_bytes, entry.missing_bytes());
      }
    }
    report.obsolete_expiry = now + kObsoleteDeletionTimeout;
  } else if (now >= report.obsolete_expiry) {
    report.obsolete_bytes = 0;
  } else if (used_bytes < report.usage.used_bytes()) {
    report.obsolete_bytes =
        subtract_saturating(report.obsolete_bytes, report.usage.used_bytes() - used_bytes);
    report.obsolete_expiry = now + kObsoleteDeletionTimeout;
  }
  report.usage = heartbeat.usage();
}

void UsageTracker::record_removal(const proto::ClusterMap& map, NodeId node_id) {
  const ClusterUsage usage = collect_usage(map);
  for (const NodeUsage& node : usage.nodes) {
    if (node.record->node_id() != node_id) continue;
    const bool is_dead = node.record->state() == proto::NODE_STATE_DEAD;
    removed_bytes_[node_id] = is_dead ? node.missing_bytes : node.used_bytes;
  }
  nodes_.erase(node_id);
}

bool UsageTracker::are_debts_complete(const proto::ClusterMap& map) const {
  // Each removal raises this version.
  uint64_t loss_version = map.oldest_delta_base_version();
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.state() == proto::NODE_STATE_DEAD)
      loss_version = std::max(loss_version, node.modified_version());
  }
  return loss_version == 0 || std::ranges::count_if(debts_, [&](const auto& entry) {
                                return entry.second.map_version() >= loss_version;
                              }) == map.partition_count();
}

ClusterUsage UsageTracker::collect_usage(const proto::ClusterMap& map) const {
  absl::btree_map<NodeId, uint64_t> missing_bytes;
  for (const auto& [partition_id, debt] : debts_) {
    for (const proto::PartitionDebt::Entry& entry : debt.entries()) {
      const proto::NodeRecord* node = find_node_record(map, entry.node_id());
      const bool has_returned =
          entry.is_node_lost() && node != nullptr && node->state() != proto::NODE_STATE_DEAD;
      if (!has_returned) missing_bytes[entry.node_id()] += entry.missing_bytes();
    }
  }
  ClusterUsage usage{.is_complete = are_debts_complete(map)};
  for (const auto& [node_id, byte_count] : removed_bytes_) {
    if (find_node_record(map, node_id) == nullptr)
      missing_bytes[node_id] = std::max(missing_bytes[node_id], byte_count);
  }
  for (const auto& [node_id, byte_count] : missing_bytes) {
    if (find_node_record(map, node_id) == nullptr) usage.removed_bytes += byte_count;
  }
  for (const proto::NodeRecord& record : map.nodes()) {
    const auto report = nodes_.find(record.node_id());
    if (!record.has_storage_role() || (report == nodes_.end() && record.capacity_bytes() == 0))
      continue;
    NodeUsage node{&record, get_usable_bytes(record), estimate_used_bytes(record),
                   missing_bytes[record.node_id()]};
    if (report != nodes_.end()) {
      node.usable_bytes = report->second.usage.usable_bytes();
      node.used_bytes = report->second.usage.used_bytes() - report->second.obsolete_bytes;
    }
    usage.nodes.push_back(node);
  }
  return usage;
}

proto::StorageUsage UsageTracker::sum_usage(const proto::ClusterMap& map) const {
  const ClusterSpace space = estimate_cluster_space(map, [&](NodeId node_id) {
    const auto report = nodes_.find(node_id);
    return report == nodes_.end() ? nullptr : &report->second.usage;
  });
  proto::StorageUsage sum;
  sum.set_capacity_bytes(space.capacity_bytes / kDataShardCount * kShardCount);
  sum.set_available_bytes(space.writable_bytes / kDataShardCount * kShardCount);
  return sum;
}

}  // namespace quorumfs
