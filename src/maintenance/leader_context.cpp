#include "maintenance/leader_context.h"

#include "cluster/methods.h"
#include "cluster/placement.h"
#include "maintenance/partition_calls.h"
#include "metadata/segments/segment_service.h"
#include "replication/raft_replica.h"

namespace quorumfs {

bool LeaderContext::is_node_up(NodeId node_id) const {
  const proto::NodeRecord* node = view.find_node(node_id);
  return node != nullptr && node->state() == proto::NODE_STATE_UP;
}

bool LeaderContext::is_node_leaving(NodeId node_id) const {
  const proto::NodeRecord* node = view.find_node(node_id);
  return node == nullptr || node->state() == proto::NODE_STATE_DEAD || node->is_draining();
}

Task<Result<proto::NodeStatus>> LeaderContext::fetch_node_status(NodeId node_id) const {
  constexpr Duration kStatusTimeout = 5s;
  if (!is_node_up(node_id)) {
    co_return make_error(ErrorCode::kNotSent, "node_id={:#x} is not up", node_id);
  }
  co_return co_await rpc_client.call(*view.find_peer(node_id), kGetNodeStatus,
                                     proto::GetNodeStatusRequest(),
                                     runtime.get_time() + kStatusTimeout);
}

void LeaderContext::hand_over_leadership(Duration duration) const {
  dynamic_cast<RaftReplica&>(replica).update_consensus().demote_until(runtime.get_time() +
                                                                      duration);
}

CompactionPolicy LeaderContext::get_compaction_policy() const {
  return {options, get_segment_byte_limit(*view.get_map())};
}

Task<Result<void>> LeaderContext::propose_updates(std::vector<proto::SegmentUpdate> updates) const {
  return propose_segment_updates(replica, std::move(updates),
                                 runtime.get_time() + kPartitionCallTimeout);
}

Task<Result<void>> LeaderContext::propose_update(proto::SegmentUpdate update) const {
  return propose_updates({std::move(update)});
}

Task<std::vector<SegmentId>> LeaderContext::list_all_segments(
    std::function<std::vector<SegmentId>(SegmentId, size_t)> list_page) const {
  constexpr size_t kPageLength = 512;
  std::vector<SegmentId> segment_ids;
  while (true) {
    co_await wait_for_scan_turn();
    const auto page = list_page(segment_ids.empty() ? 0 : segment_ids.back() + 1, kPageLength);
    segment_ids.insert(segment_ids.end(), page.begin(), page.end());
    if (page.size() < kPageLength) co_return segment_ids;
  }
}

Task<std::vector<SegmentId>> LeaderContext::list_node_segments(NodeId node_id) const {
  return list_all_segments(std::bind_front(&SegmentTable::list_node_segments, &table, node_id));
}

}  // namespace quorumfs
