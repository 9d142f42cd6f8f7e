#include "maintenance/repair/block_correction.h"

#include "erasure/shard_arbitration.h"
#include "io/runtime/compute_pool.h"
#include "protocol/storage_methods.h"
#include "storage/fragment_fetch.h"

namespace quorumfs {

Task<Result<void>> drop_wrong_shards(RpcClient& rpc_client, ClusterView& view, SegmentId segment_id,
                                     const SegmentSnapshot& snapshot,
                                     const std::vector<proto::FragmentLocation>& locations,
                                     Range block) {
  ComputePool compute_pool(rpc_client.get_runtime(), 1);
  const Range cell_bounds{block.begin - std::min<uint64_t>(block.begin, kCellLength),
                          block.end + kCellLength};
  const RangeSet windows =
      snapshot.get_ranges_with_possible_shards(kDataShardCount).get_intersection(cell_bounds);
  std::bitset<kShardCount> wrong_shards;
  for (const Range& window : windows) {
    const Range range{std::max(window.begin, block.begin), std::min(window.end, block.end)};
    if (range.begin >= range.end) continue;
    std::array<Buffer, kShardCount> shards;
    for (const proto::FragmentLocation& location : locations) {
      QFS_CO_ASSIGN_OR_RETURN(
          shards[location.shard_index()],
          co_await fetch_fragment_payload(
              rpc_client, view, location.node_id(), kReadFragment,
              make_read_request(segment_id, location.shard_index(), RangeSet(window)),
              window.get_length(), kNoDeadline));
    }
    co_await compute_pool.run_computation(window.get_length() * kCellLength, [&] {
      wrong_shards |= find_wrong_shards(shards, segment_id, window.begin, range)
                          .value_or(std::bitset<kShardCount>().set());
    });
  }
  if (wrong_shards.count() > kParityShardCount) {
    co_return make_error(ErrorCode::kCorruption, "more than {} shards are wrong",
                         kParityShardCount);
  }
  for (const proto::FragmentLocation& location : locations) {
    if (!wrong_shards[location.shard_index()]) continue;
    QFS_CO_RETURN_IF_ERROR(co_await fetch_fragment_payload(
        rpc_client, view, location.node_id(), kDropBlocks,
        make_read_request(segment_id, location.shard_index(), RangeSet(block)), 0, kNoDeadline));
  }
  co_return {};
}

}  // namespace quorumfs
