#include "fuse/pages/connectivity_probe.h"

#include "protocol/session_methods.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMaxUnansweredCount = 3;
// After the first request to all voters, only one in this many intervals repeats it.
constexpr uint64_t kBroadcastPeriod = 16;
constexpr Duration kRequestTimeout = 2s;

}  // namespace

bool ConnectivityProbe::check_connectivity(PartitionId partition_id) {
  const proto::GroupRecord* group = client_.get_cluster_view().find_group(partition_id);
  if (group == nullptr || group->member_ids().empty()) return true;
  const auto& member_ids = group->member_ids();
  if (node_id_ == 0)
    node_id_ = member_ids[static_cast<int>(client_.get_runtime().get_random() % member_ids.size())];
  if (unanswered_count_ % kBroadcastPeriod == 1) {
    for (const NodeId node_id : member_ids) requests_.spawn(send_request(node_id));
  } else {
    requests_.spawn(send_request(node_id_));
  }
  return ++unanswered_count_ <= kMaxUnansweredCount;
}

// A renewal of no session has no effect.
Task<void> ConnectivityProbe::send_request(NodeId node_id) {
  const std::optional<Peer> node = client_.get_cluster_view().find_peer(node_id);
  if (!node) co_return;
  const proto::RenewSessionsRequest request;
  if (co_await client_.get_rpc_client().call(*node, kRenewSessions, request,
                                             client_.get_runtime().get_time() + kRequestTimeout) &&
      std::exchange(unanswered_count_, 0) > 0) {
    node_id_ = node_id;
  }
}

}  // namespace quorumfs
