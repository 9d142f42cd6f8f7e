#include "controller/bootstrap.h"

#include "cluster/map_records.h"
#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "controller/replica_placement.h"
#include "io/runtime/run_all_to_completion.h"

namespace quorumfs {
namespace {

constexpr Duration kRetryDelay = 20ms;

template <typename Request, typename Response>
Task<Result<Response>> call_until_answered(RpcClient& rpc_client, Peer peer,
                                           Method<Request, Response> method, const Request& request,
                                           Deadline deadline) {
  Runtime& runtime = rpc_client.get_runtime();
  while (true) {
    Result<Response> response = co_await rpc_client.call(peer, method, request, deadline);
    if (!has_error(response, ErrorCode::kNotSent) && !has_error(response, ErrorCode::kNoResponse)) {
      co_return response;
    }
    if (runtime.get_time() + 2 * kRetryDelay >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "the node at {} does not answer: {}",
                           peer.address, response.error().message);
    }
    co_await runtime.sleep_for(kRetryDelay);
  }
}

Task<Result<void>> send_bootstrap_requests(RpcClient& rpc_client, const std::vector<Peer>& peers,
                                           const proto::BootstrapNodeRequest& request,
                                           Deadline deadline) {
  std::vector<Task<Result<proto::Empty>>> calls;
  calls.reserve(peers.size());
  for (const Peer& peer : peers) {
    calls.push_back(call_until_answered(rpc_client, peer, kBootstrapNode, request, deadline));
  }
  co_return co_await run_all_to_completion(std::move(calls));
}

// Returns the nodes of `map` whose address one of `nodes` has taken with an empty disk. The
// controller replaces them like any lost node.
Result<std::set<NodeId>> check_unfinished_bootstrap(const proto::ClusterMap& map,
                                                    const std::vector<proto::NodeRecord>& nodes,
                                                    uint32_t partition_count) {
  if (map.partition_count() != partition_count) {
    return make_error(ErrorCode::kConflict,
                      "an unfinished bootstrap has {} partitions; repeat that count, or erase the "
                      "directories of all nodes to get {}",
                      map.partition_count(), partition_count);
  }
  std::set<NodeId> replaced_ids;
  for (const proto::NodeRecord& founder : map.nodes()) {
    const auto node = std::ranges::find(nodes, founder.address(), &proto::NodeRecord::address);
    if (node != nodes.end() && find_node_record(map, node->node_id()) == nullptr)
      replaced_ids.insert(founder.node_id());
  }
  if (replaced_ids.size() <= kVoterCount - kColdStartVoterCount) return replaced_ids;
  return make_error(ErrorCode::kConflict,
                    "{} nodes have lost their directories since an unfinished bootstrap; erase the "
                    "directories of all nodes",
                    replaced_ids.size());
}

// The controller is founded last. It produces version 2, which therefore proves that every
// partition has all its founders, apart from `replaced_ids`.
Task<Result<void>> bootstrap_groups(RpcClient& rpc_client, proto::ClusterMap map,
                                    std::set<NodeId> replaced_ids, Deadline deadline) {
  std::vector<Peer> all_peers;
  std::vector<Peer> controller_peers;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (replaced_ids.contains(node.node_id())) continue;
    all_peers.push_back({node.address(), node.node_id()});
    if (is_group_member(*map.groups().rbegin(), node.node_id())) {
      controller_peers.push_back(all_peers.back());
    }
  }
  proto::BootstrapNodeRequest request;
  *request.mutable_map() = std::move(map);
  // The node with the lowest id decides between concurrent bootstraps.
  QFS_CO_RETURN_IF_ERROR(
      co_await call_until_answered(rpc_client, all_peers[0], kBootstrapNode, request, deadline));
  QFS_CO_RETURN_IF_ERROR(
      co_await send_bootstrap_requests(rpc_client, all_peers, request, deadline));
  request.set_founds_controller(true);
  co_return co_await send_bootstrap_requests(rpc_client, controller_peers, request, deadline);
}

}  // namespace

Task<Result<bool>> bootstrap_cluster(RpcClient& rpc_client, std::vector<std::string> addresses,
                                     uint32_t partition_count, Deadline deadline) {
  const proto::GetNodeStatusRequest status_request;
  std::vector<Task<Result<proto::NodeStatus>>> calls;
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) {
    calls.push_back(
        call_until_answered(rpc_client, Peer{address}, kGetNodeStatus, status_request, deadline));
  }
  std::vector<Result<proto::NodeStatus>> statuses = co_await run_all(std::move(calls));
  for (const Result<proto::NodeStatus>& status : statuses) {
    if (status && status->map_version() > 1) co_return false;
  }

  std::vector<proto::NodeRecord> nodes;
  std::optional<Peer> map_holder;
  for (Result<proto::NodeStatus>& result : statuses) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::NodeStatus status, std::move(result));
    nodes.push_back(status.node());
    if (status.map_version() == 1) map_holder = {status.node().address(), status.node().node_id()};
  }
  proto::ClusterMap map;
  std::set<NodeId> replaced_ids;
  if (map_holder) {
    const proto::GetClusterMapRequest map_request;
    QFS_CO_ASSIGN_OR_RETURN(proto::ClusterMapUpdate update,
                            co_await call_until_answered(rpc_client, *map_holder, kGetClusterMap,
                                                         map_request, deadline));
    map = std::move(*update.mutable_map());
    QFS_CO_RETURN_IF_ERROR(validate_map(map));
    if (map.version() > 1) co_return false;
    QFS_CO_ASSIGN_OR_RETURN(replaced_ids, check_unfinished_bootstrap(map, nodes, partition_count));
  } else {
    const uint64_t cluster_id = rpc_client.get_runtime().get_random() | 1;
    QFS_CO_ASSIGN_OR_RETURN(map, create_initial_map(cluster_id, std::move(nodes), partition_count));
  }
  QFS_CO_RETURN_IF_ERROR(
      co_await bootstrap_groups(rpc_client, std::move(map), std::move(replaced_ids), deadline));
  co_return true;
}

}  // namespace quorumfs
