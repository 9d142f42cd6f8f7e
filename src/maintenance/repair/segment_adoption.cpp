#include "maintenance/repair/segment_adoption.h"

#include "cluster/backup_retention.h"
#include "common/log.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/segment_references.h"
#include "metadata/segments/segment_layout.h"
#include "metadata/segments/segment_service.h"
#include "protocol/metadata_methods.h"
#include "protocol/storage_methods.h"

namespace quorumfs {

namespace {

constexpr Duration kCallTimeout = 10s;
constexpr size_t kConcurrentCallCount = 64;
constexpr uint32_t kPageLength = 256;
constexpr size_t kConcurrentAdoptionCount = 8;
constexpr Duration kRetryDelay = 1s;

using FragmentCounts = std::map<SegmentId, int>;

// Returns at most one location per node. Adds the other nodes that may hold one to `unknown_count`.
Task<proto::SegmentLayout> find_locations(const LeaderContext& context, SegmentId segment_id,
                                          int& unknown_count) {
  proto::ListFragmentsRequest request;
  request.set_owner_partition(context.get_partition_id());
  request.set_start_segment_id(segment_id);
  request.set_limit(1);
  proto::SegmentLayout layout;
  const auto map = context.view.get_map();
  const auto query_node = [&](size_t index) -> Task<void> {
    const proto::NodeRecord& node = map->nodes(static_cast<int>(index));
    if (!node.has_storage_role()) co_return;
    if (node.state() != proto::NODE_STATE_UP) {
      ++unknown_count;
      co_return;
    }
    const Result<proto::ListFragmentsResponse> page =
        co_await context.rpc_client.call({node.address(), node.node_id()}, kListFragments, request,
                                         context.runtime.get_time() + kCallTimeout);
    if (page && !page->fragments().empty() && page->fragments(0).segment_id() == segment_id &&
        page->fragments(0).shard_index() < kShardCount) {
      *layout.add_locations() = make_location(page->fragments(0).shard_index(), node.node_id());
    } else if (!page || page->is_partial()) {
      ++unknown_count;
    }
  };
  co_await run_with_concurrency(map->nodes().size(), kConcurrentCallCount, query_node);
  co_return layout;
}

// A node keeps its recorded location if it lists that fragment, because it may have only one.
std::vector<proto::SegmentUpdate> plan_adoptions(const SegmentTable& table, NodeId node_id,
                                                 const proto::ListFragmentsResponse& page) {
  std::map<SegmentId, LocationList> listed_locations;
  for (const proto::FragmentId& fragment : page.fragments()) {
    if (fragment.shard_index() >= kShardCount) continue;
    *listed_locations[fragment.segment_id()].Add() = make_location(fragment.shard_index(), node_id);
  }
  std::vector<proto::SegmentUpdate> updates;
  for (const auto& [segment_id, locations] : listed_locations) {
    const std::optional<proto::SegmentRecord> record = table.find_segment(segment_id);
    if (!record || std::ranges::any_of(locations, [&](const auto& location) {
          return contains_location(record->layout().locations(), location);
        })) {
      continue;
    }
    const auto adopted = std::ranges::find_if(locations, [&](const auto& location) {
      return !contains_location(record->retired_locations(), location);
    });
    if (adopted == locations.end()) continue;
    *updates.emplace_back(make_segment_update(segment_id)).mutable_adopt_location() = *adopted;
  }
  return updates;
}

// Counts the node's fragments of segments without a record in `unrecorded_counts`.
Task<Result<void>> adopt_node_locations(const LeaderContext& context, NodeId node_id,
                                        FragmentCounts& unrecorded_counts) {
  Result<void> result;
  for (SegmentId start_id = 0;;) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ListFragmentsResponse page,
        co_await list_and_adopt_fragments(context, node_id, start_id, kPageLength));
    for (const proto::FragmentId& fragment : page.fragments()) {
      if (context.table.is_reclaimed(fragment.segment_id()))
        ++unrecorded_counts[fragment.segment_id()];
    }
    if (page.is_partial()) result = make_error(ErrorCode::kUnavailable, "a disk is unavailable");
    if (!page.has_more() || page.fragments().empty()) co_return result;
    start_id = page.fragments().rbegin()->segment_id() + 1;
  }
}

// A segment that is adopted without need is deleted by its first mark. FragmentSweeper finds those
// that have too few reachable fragments now.
Task<Result<void>> adopt_needed_segments(const LeaderContext& context,
                                         const FragmentCounts& unrecorded_counts,
                                         PartitionErrors& errors) {
  std::vector<ReferenceQuery> queries;
  for (const auto& [segment_id, fragment_count] : unrecorded_counts) {
    if (fragment_count < kDataShardCount) continue;
    QFS_CO_RETURN_IF_ERROR(check_map_covers_segments(*context.view.get_map(), {&segment_id, 1}));
    queries.push_back({segment_id, list_all_partitions(*context.view.get_map())});
  }
  const auto answers = co_await query_references(context.group_client, queries, errors);
  const Epoch last_retained_epoch =
      get_last_epoch_retained_before_recovery(context.view.get_map()->backup_retention());
  Result<void> result;
  const auto adopt_if_needed = [&](size_t index) -> Task<void> {
    const std::optional<SegmentReferences>& references = answers[index];
    const SegmentId segment_id = queries[index].segment_id;
    const bool is_unreferenced =
        references && references->is_closed && references->referring_partition_ids.empty();
    if (is_unreferenced && get_segment_epoch(segment_id) > last_retained_epoch) co_return;
    const Result<void> adopted = co_await adopt_segment(context, segment_id);
    if (!adopted) result = adopted;
  };
  co_await run_with_concurrency(queries.size(), kConcurrentAdoptionCount, adopt_if_needed);
  co_return result;
}

// A client may have a segment whose record is lost and that has no fragment yet. It must not commit
// into that after the nodes have been listed.
Task<void> close_earlier_segments(const LeaderContext& context, PartitionErrors& errors) {
  proto::RaiseCommitWatermarkRequest request;
  request.set_epoch(context.view.get_map()->rollback_epoch());
  const auto raise_watermark = [&](PartitionId partition_id) -> Task<Result<void>> {
    QFS_CO_RETURN_IF_ERROR(co_await call_partition(context.group_client, partition_id,
                                                   kRaiseCommitWatermark, request));
    co_return {};
  };
  co_await run_for_partitions(list_all_partitions(*context.view.get_map()), errors,
                              raise_watermark);
}

}  // namespace

Task<Result<void>> adopt_segment(const LeaderContext& context, SegmentId segment_id) {
  int unknown_count = 0;
  proto::SegmentLayout layout = co_await find_locations(context, segment_id, unknown_count);
  if (layout.locations_size() + unknown_count < kDataShardCount) {
    co_return make_error(ErrorCode::kNotFound, "fewer than {} fragments exist", kDataShardCount);
  }
  int found_count = kShardCount;
  for (uint32_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    if (get_primary_node(layout, shard_index) != 0) continue;
    if (--found_count < kDataShardCount) {
      co_return make_error(ErrorCode::kUnavailable, "fewer than {} shard indexes are reachable",
                           kDataShardCount);
    }
    *layout.add_locations() = make_location(shard_index, get_placeholder_node(shard_index));
  }
  proto::SegmentUpdate update = make_segment_update(segment_id);
  *update.mutable_adopt_segment() = std::move(layout);
  QFS_CO_RETURN_IF_ERROR(co_await context.propose_update(std::move(update)));
  QFS_LOG_WARNING("segment_id={:016x}: recreated the record from {} shard indexes", segment_id,
                  found_count);
  co_return Result<void>();
}

Task<Result<proto::ListFragmentsResponse>> list_and_adopt_fragments(const LeaderContext& context,
                                                                    NodeId node_id,
                                                                    SegmentId start_id,
                                                                    uint32_t limit) {
  if (!context.is_node_up(node_id)) {
    co_return make_error(ErrorCode::kNotSent, "node_id={:#x} is not up", node_id);
  }
  proto::ListFragmentsRequest request;
  request.set_owner_partition(context.get_partition_id());
  request.set_start_segment_id(start_id);
  request.set_limit(limit);
  QFS_CO_ASSIGN_OR_RETURN(
      proto::ListFragmentsResponse page,
      co_await context.rpc_client.call(*context.view.find_peer(node_id), kListFragments, request,
                                       context.runtime.get_time() + kCallTimeout));
  QFS_CO_RETURN_IF_ERROR(
      co_await context.propose_updates(plan_adoptions(context.table, node_id, page)));
  co_return page;
}

Task<bool> adopt_all_fragments(const LeaderContext& context) {
  PartitionErrors errors;
  co_await close_earlier_segments(context, errors);
  FragmentCounts unrecorded_counts;
  const auto map = context.view.get_map();
  bool have_all_nodes_answered = true;
  const auto scan_node = [&](size_t index) -> Task<void> {
    const proto::NodeRecord& node = map->nodes(static_cast<int>(index));
    if (!node.has_storage_role()) co_return;
    const Result<void> result =
        co_await adopt_node_locations(context, node.node_id(), unrecorded_counts);
    if (result) co_return;
    have_all_nodes_answered = false;
    QFS_LOG_WARNING("partition {}: the fragments of {} stay unknown until it answers: {}",
                    context.get_partition_id(), node.name(), format_error(result.error()));
  };
  co_await run_with_concurrency(map->nodes().size(), kConcurrentCallCount, scan_node);
  if (!co_await adopt_needed_segments(context, unrecorded_counts, errors) || !errors.empty())
    co_return false;
  if (!have_all_nodes_answered) co_return true;
  proto::SegmentUpdate update;
  update.mutable_confirm_locations();
  co_return (co_await context.propose_update(std::move(update))).has_value();
}

Task<void> retry_adoption(const LeaderContext& context) {
  Duration delay = kRetryDelay;
  do {
    co_await context.runtime.sleep_for(delay);
    delay = std::min(2 * delay, context.options.reclamation_interval);
  } while (!co_await adopt_all_fragments(context));
}

}  // namespace quorumfs
