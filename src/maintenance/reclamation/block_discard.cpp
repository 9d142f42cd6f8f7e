#include "maintenance/reclamation/block_discard.h"

#include "cluster/placement.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/repair/fragment_prober.h"
#include "metadata/segments/segment_layout.h"
#include "metadata/segments/segment_service.h"
#include "protocol/fragment_layout.h"
#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kDiscardTimeout = 20s;
constexpr Duration kProbeTimeout = 10s;

Task<Result<void>> shrink_sealed_ranges(const LeaderContext& context,
                                        const proto::SegmentRecord& record,
                                        const RangeSet& blocks) {
  const SegmentId segment_id = record.layout().segment_id();
  QFS_CO_ASSIGN_OR_RETURN(const RangeSet ranges, RangeSet::from_proto(record.sealed_ranges()));
  if (ranges.get_intersection(blocks).empty()) co_return {};
  proto::SegmentUpdate update = make_segment_update(segment_id);
  *update.mutable_seal()->mutable_ranges() = ranges.get_difference(blocks).to_proto();
  *update.mutable_seal()->mutable_checked_locations() = record.layout().locations();
  std::vector<proto::SegmentUpdate> updates{std::move(update)};
  // The segment stays pending, so the check of any leader finishes the discard.
  updates.emplace_back(make_segment_update(segment_id)).mutable_report_damage();
  QFS_CO_RETURN_IF_ERROR(co_await context.propose_updates(std::move(updates)));
  const auto updated = context.table.find_segment(segment_id);
  if (updated && get_sealed_fragment_bytes(*updated) == ranges.get_total_length())
    co_return make_error(ErrorCode::kConflict, "the locations changed before the seal");
  co_return {};
}

}  // namespace

bool can_discard_blocks(const LeaderContext& context, const proto::SegmentRecord& record) {
  if (record.is_sealed() && record.layout().locations_size() > kShardCount) return false;
  return std::ranges::all_of(record.layout().locations(), [&](const auto& location) {
    return context.is_node_up(location.node_id()) || context.is_node_leaving(location.node_id());
  });
}

Task<bool> probe_headroom(const LeaderContext& context) {
  const std::shared_ptr<const proto::ClusterMap> map = context.view.get_map();
  if (std::ranges::count_if(map->nodes(), is_node_in_service) < kShardCount) co_return false;
  proto::WriteShardRequest request;
  request.set_may_use_reserve(true);
  request.set_may_use_headroom(true);
  const auto send_probe = [&](size_t index) -> Task<Result<void>> {
    const proto::NodeRecord& node = map->nodes(static_cast<int>(index));
    const std::optional<Peer> peer = context.view.find_peer(node.node_id());
    if (!peer || !is_node_in_service(node) || !node.is_reserve_exhausted()) co_return {};
    QFS_CO_RETURN_IF_ERROR(co_await context.rpc_client.call(
        *peer, kWriteShard, request, context.runtime.get_time() + kProbeTimeout));
    co_return {};
  };
  co_return (co_await run_until_error(map->nodes_size(), kShardCount, send_probe)).has_value();
}

Task<Result<RangeSet>> list_unreferenced_blocks(const LeaderContext& context,
                                                SegmentId segment_id) {
  QFS_CO_ASSIGN_OR_RETURN(
      const SegmentReferences references,
      co_await context.shared.references.collect_segment_references(segment_id));
  if (!references.is_closed || references.has_unconfirmed_swap) co_return RangeSet();
  co_return get_complete_blocks(
      RangeSet({0, kMaxFragmentLength}).get_difference(references.ranges));
}

Task<Result<void>> discard_blocks(const LeaderContext& context, proto::SegmentRecord record,
                                  RangeSet blocks) {
  // A later backup would count sealed ranges that the nodes lack as its lost data.
  QFS_CO_RETURN_IF_ERROR(co_await shrink_sealed_ranges(context, record, blocks));
  const proto::SegmentLayout& layout = record.layout();
  const auto send_request = [&](size_t index) -> Task<Result<void>> {
    const proto::FragmentLocation& location = layout.locations(static_cast<int>(index));
    const std::optional<Peer> peer = context.view.find_peer(location.node_id());
    if (!context.is_node_up(location.node_id()) && context.is_node_leaving(location.node_id()))
      co_return {};
    proto::DiscardBlocksRequest request;
    *request.mutable_fragment() = make_fragment_id(layout.segment_id(), location.shard_index());
    request.set_lineage(context.replica.get_status().lineage());
    *request.mutable_ranges() = blocks.to_proto();
    const Result<proto::Empty> response = co_await context.rpc_client.call(
        *peer, kDiscardBlocks, request, context.runtime.get_time() + kDiscardTimeout);
    // A node whose file system cannot punch holes keeps the blocks.
    if (!has_error(response, ErrorCode::kNotSupported)) QFS_CO_RETURN_IF_ERROR(response);
    co_return {};
  };
  co_return co_await run_until_error(layout.locations_size(), kMaxLocationCount, send_request);
}

Task<Result<void>> finish_discard(const LeaderContext& context, proto::SegmentRecord record,
                                  const SegmentSnapshot& snapshot) {
  if (!record.is_sealed() || record.damage_stamp() == 0 ||
      context.table.get_header().has_stale_locations() || !can_discard_blocks(context, record)) {
    co_return {};
  }
  QFS_CO_ASSIGN_OR_RETURN(RangeSet kept_ranges, RangeSet::from_proto(record.sealed_ranges()));
  kept_ranges.add(snapshot.get_ranges_with_possible_shards(kDataShardCount));
  const RangeSet remaining_ranges =
      snapshot.get_ranges_with_shards(1).get_difference(get_overlapping_blocks(kept_ranges));
  if (remaining_ranges.empty()) co_return {};
  QFS_CO_ASSIGN_OR_RETURN(RangeSet blocks,
                          co_await list_unreferenced_blocks(context, record.layout().segment_id()));
  blocks = blocks.get_intersection(get_overlapping_blocks(remaining_ranges));
  if (blocks.empty()) co_return {};
  co_return co_await discard_blocks(context, std::move(record), std::move(blocks));
}

}  // namespace quorumfs
