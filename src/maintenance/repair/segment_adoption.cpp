#include "maintenance/repair/segment_adoption.h"

#include "cluster/placement.h"
#include "common/log.h"
#include "io/runtime/concurrent_loop.h"
#include "metadata/segments/segment_layout.h"
#include "metadata/segments/segment_service.h"
#include "protocol/storage_methods.h"

namespace quorumfs {

namespace {

constexpr Duration kCallTimeout = 10s;
constexpr size_t kConcurrentCallCount = 64;
constexpr uint32_t kPageLength = 256;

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

// A node keeps its recorded location if it lists that fragment, because it may have only one (B1).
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

Task<Result<void>> adopt_node_locations(const LeaderContext& context, NodeId node_id) {
  Result<void> result;
  for (SegmentId start_id = 0;;) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ListFragmentsResponse page,
        co_await list_and_adopt_fragments(context, node_id, start_id, kPageLength));
    if (page.is_partial()) result = make_error(ErrorCode::kUnavailable, "a disk is unavailable");
    if (!page.has_more() || page.fragments().empty()) co_return result;
    start_id = page.fragments().rbegin()->segment_id() + 1;
  }
}

}  // namespace

Task<Result<void>> adopt_segment(const LeaderContext& context, SegmentId segment_id) {
  int unknown_count = 0;
  proto::SegmentLayout layout = co_await find_locations(context, segment_id, unknown_count);
  if (layout.locations_size() + unknown_count < kDataShardCount) {
    co_return make_error(ErrorCode::kNotFound, "fewer than {} fragments exist", kDataShardCount);
  }
  std::vector<NodeId> member_nodes;
  for (const auto& location : layout.locations()) member_nodes.push_back(location.node_id());
  int found_count = kShardCount;
  for (uint32_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    if (get_primary_node(layout, shard_index) != 0) continue;
    if (--found_count < kDataShardCount) {
      co_return make_error(ErrorCode::kUnavailable, "fewer than {} shard indexes are reachable",
                           kDataShardCount);
    }
    QFS_CO_ASSIGN_OR_RETURN(
        const NodeId node_id,
        choose_relocation_target(*context.view.get_map(), member_nodes, {}, segment_id));
    member_nodes.push_back(node_id);
    *layout.add_locations() = make_location(shard_index, node_id);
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

Task<void> adopt_all_locations(const LeaderContext& context) {
  const auto map = context.view.get_map();
  bool have_all_nodes_answered = true;
  const auto scan_node = [&](size_t index) -> Task<void> {
    const proto::NodeRecord& node = map->nodes(static_cast<int>(index));
    if (!node.has_storage_role()) co_return;
    const Result<void> result = co_await adopt_node_locations(context, node.node_id());
    if (result) co_return;
    have_all_nodes_answered = false;
    QFS_LOG_WARNING("partition {}: the fragments of {} stay unknown until it answers: {}",
                    context.get_partition_id(), node.name(), format_error(result.error()));
  };
  co_await run_with_concurrency(map->nodes().size(), kConcurrentCallCount, scan_node);
  if (!have_all_nodes_answered) co_return;
  proto::SegmentUpdate update;
  update.mutable_confirm_locations();
  (void)co_await context.propose_update(std::move(update));
}

}  // namespace quorumfs
