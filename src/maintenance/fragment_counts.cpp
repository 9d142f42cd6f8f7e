#include "maintenance/fragment_counts.h"

namespace quorumfs {

Task<std::map<NodeId, CountComparison>> compare_fragment_counts(
    const LeaderContext& context, const proto::FragmentCounts& counts) {
  const SegmentId id_limit = make_segment_id(context.get_partition_id(), counts.epoch_limit(), 0);
  std::map<NodeId, uint64_t> pending_counts;
  for (const SegmentId segment_id : co_await context.list_all_segments(
           std::bind_front(&SegmentTable::list_pending_segments, &context.table))) {
    if (segment_id >= id_limit) break;
    if (const auto record = context.table.find_segment(segment_id)) {
      for (const auto& location : record->layout().locations())
        ++pending_counts[location.node_id()];
    }
    co_await context.runtime.yield();
  }
  std::map<NodeId, CountComparison> comparisons;
  for (const auto& [node_id, count] : counts.counts_by_node()) {
    const uint64_t expected_count =
        context.table.get_node(node_id).fragment_count() -
        context.table.list_node_segments(node_id, id_limit, SIZE_MAX).size();
    comparisons[node_id] = {
        .may_have_orphans = count != expected_count,
        .may_lack_sealed_fragments = count + pending_counts[node_id] < expected_count};
    co_await context.runtime.yield();
  }
  co_return comparisons;
}

}  // namespace quorumfs
