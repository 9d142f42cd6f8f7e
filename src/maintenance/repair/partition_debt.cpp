#include "maintenance/repair/partition_debt.h"

namespace quorumfs {
namespace {

// Stripes in flight give nearly every node some debt. All partitions together omit at most this
// fraction of the capacity of a node that is up, which keeps the heartbeats small.
constexpr uint64_t kOmittedCapacityDivisor = 1000;

bool is_node_lost(const proto::NodeRecord* node) {
  return node == nullptr || node->state() == proto::NODE_STATE_DEAD;
}

}  // namespace

proto::PartitionDebt compute_partition_debt(const LeaderContext& context,
                                            const SegmentMonitor& segments,
                                            const NodeFragmentMonitor& nodes) {
  bool is_complete = segments.has_loaded_pending_segments();
  std::map<NodeId, uint64_t> missing_bytes;
  for (const auto& [segment_id, segment] : segments.get_tracked_segments()) {
    const SegmentHealth& health = segment.health;
    // A move frees as much space as it takes.
    if (health.move_target) continue;
    // A segment that this leader has opened has a redundancy before its first check.
    if (!health.redundancy) is_complete = false;
    for (const auto& [shard_index, fragment] : health.incomplete_fragments) {
      const proto::NodeRecord* node = context.view.find_node(fragment.node_id);
      // The used bytes of a draining or silent node already include what it holds.
      if (is_node_lost(node) || (fragment.has_node_answered && !node->is_draining())) {
        missing_bytes[fragment.node_id] += fragment.debt.get_missing_ranges().get_total_length();
      }
    }
  }

  proto::PartitionDebt debt;
  debt.set_partition_id(context.get_partition_id());
  if (is_complete) debt.set_map_version(nodes.get_compared_map_version());
  const uint64_t divisor = kOmittedCapacityDivisor * context.view.get_map()->partition_count();
  for (const auto& [node_id, byte_count] : missing_bytes) {
    if (context.is_node_up(node_id) &&
        byte_count < context.view.find_node(node_id)->capacity_bytes() / divisor) {
      continue;
    }
    proto::PartitionDebt::Entry& entry = *debt.add_entries();
    entry.set_node_id(node_id);
    entry.set_is_node_lost(is_node_lost(context.view.find_node(node_id)));
    entry.set_missing_bytes(byte_count);
  }
  return debt;
}

}  // namespace quorumfs
