#include "maintenance/health/rack_segments.h"

#include "metadata/segments/segment_layout.h"

namespace quorumfs {

proto::RackSegmentCounts count_rack_segments(const LeaderContext& context,
                                             const SegmentMonitor& segments,
                                             const RackBalancer& racks, const std::string& rack) {
  const auto count_fragments = [&](SegmentId segment_id) {
    const std::optional<proto::SegmentRecord> record = context.table.find_segment(segment_id);
    int fragment_count = 0;
    for (uint32_t index = 0; record && index < kShardCount; ++index) {
      const auto* node = context.view.find_node(get_primary_node(record->layout(), index));
      if (node != nullptr && node->rack() == rack) ++fragment_count;
    }
    return fragment_count;
  };

  proto::RackSegmentCounts counts;
  for (const auto& [segment_id, segment] : segments.get_tracked_segments()) {
    if (!segment.health.is_sealed && count_fragments(segment_id) > 0)
      counts.set_unsealed_count(counts.unsealed_count() + 1);
  }
  // Bounds the time on the event loop. Further sealed segments count as lying wholly in the rack.
  int remaining_read_count = 1024;
  const auto estimate_fragments = [&](SegmentId segment_id) {
    return remaining_read_count-- > 0 ? count_fragments(segment_id) : int{kShardCount};
  };
  for (const auto& [segment_id, segment] : segments.get_tracked_segments()) {
    const SegmentHealth& health = segment.health;
    if (health.is_sealed && health.lowest_shard_count < kShardCount &&
        estimate_fragments(segment_id) > 0)
      counts.set_damaged_count(counts.damaged_count() + 1);
  }
  for (const SegmentId segment_id : racks.get_misplaced_segments()) {
    if (estimate_fragments(segment_id) > kShardCount - kWriteQuorum)
      counts.set_misplaced_count(counts.misplaced_count() + 1);
  }
  return counts;
}

}  // namespace quorumfs
