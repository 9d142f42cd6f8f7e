#include "maintenance/repair/broken_link_monitor.h"

#include "common/log.h"

namespace quorumfs {
namespace {

// Also bounds the rate of elections while no replica reaches the node.
constexpr Duration kMinSilence = 20s;
// Long enough for most backfill. The leadership may return afterwards.
constexpr Duration kDemotionPeriod = 2min;

std::set<NodeId> list_silent_nodes(const SegmentMonitor& segments, TimePoint latest_start_time) {
  std::set<NodeId> node_ids;
  for (const auto& [segment_id, segment] : segments.get_tracked_segments()) {
    const SegmentHealth& health = segment.health;
    if (!health.blocked_shard_index) continue;
    for (const auto& [shard_index, fragment] : health.incomplete_fragments) {
      if (fragment.silence_start_time && *fragment.silence_start_time <= latest_start_time)
        node_ids.insert(fragment.node_id);
    }
  }
  return node_ids;
}

}  // namespace

Task<void> monitor_broken_links(const LeaderContext& context, const SegmentMonitor& segments) {
  while (true) {
    co_await context.runtime.sleep_for(context.options.check_interval);
    for (const NodeId node_id :
         list_silent_nodes(segments, context.runtime.get_time() - kMinSilence)) {
      // A node whose disk is too slow for probes still answers this.
      if (co_await context.fetch_node_status(node_id) || !context.is_node_up(node_id)) continue;
      QFS_LOG_WARNING("partition {}: handing over, because node_id={:#x} is up but does not answer",
                      context.get_partition_id(), node_id);
      context.hand_over_leadership(kDemotionPeriod);
      break;
    }
  }
}

}  // namespace quorumfs
