#include "maintenance/segment_adoption.h"

#include "cluster/placement.h"
#include "common/log.h"
#include "io/concurrent_loop.h"
#include "metadata/segment_layout.h"
#include "metadata/segment_service.h"
#include "storage/methods.h"

namespace quorumfs {

namespace {

constexpr Duration kCallTimeout = 10s;
constexpr size_t kConcurrentCallCount = 64;

// Returns at most one location per node.
Task<proto::SegmentLayout> find_locations(const LeaderContext& context, SegmentId segment_id) {
  proto::ListFragmentsRequest request;
  request.set_owner_partition(context.get_partition_id());
  request.set_start_segment_id(segment_id);
  request.set_limit(1);
  proto::SegmentLayout layout;
  const auto map = context.view.get_map();
  const auto query_node = [&](size_t index) -> Task<void> {
    const proto::NodeRecord& node = map->nodes(static_cast<int>(index));
    if (!node.has_storage_role() || node.state() != proto::NODE_STATE_UP) co_return;
    const Result<proto::ListFragmentsResponse> page =
        co_await context.rpc_client.call({node.address(), node.node_id()}, kListFragments, request,
                                         context.runtime.get_time() + kCallTimeout);
    if (page && !page->fragments().empty() && page->fragments(0).segment_id() == segment_id &&
        page->fragments(0).shard_index() < kShardCount) {
      *layout.add_locations() = make_location(page->fragments(0).shard_index(), node.node_id());
    }
  };
  co_await run_with_concurrency(map->nodes().size(), kConcurrentCallCount, query_node);
  co_return layout;
}

}  // namespace

Task<Result<void>> adopt_segment(const LeaderContext& context, SegmentId segment_id) {
  proto::SegmentLayout layout = co_await find_locations(context, segment_id);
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

}  // namespace quorumfs
