#include "admin/map_distribution.h"

#include <algorithm>

#include "cluster/methods.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kPollInterval = 100ms;
constexpr size_t kRequestConcurrency = 256;

Task<bool> has_map_version(AdminContext& cluster, Peer peer, uint64_t map_version) {
  proto::GetClusterMapRequest request;
  request.set_known_version(map_version);
  // After a restart, a node uses its stored map, and so does a recovery of the controller.
  request.set_waits_for_storage(true);
  const Result<proto::ClusterMapUpdate> update = co_await cluster.rpc_client.call(
      peer, kGetClusterMap, request, cluster.get_deadline(kRequestTimeout));
  co_return update && update->map().version() >= map_version;
}

}  // namespace

Task<std::vector<std::string>> wait_for_map_distribution(AdminContext& cluster,
                                                         uint64_t map_version,
                                                         AwaitedNodes awaited_nodes,
                                                         Deadline deadline) {
  const std::shared_ptr<const proto::ClusterMap> map = cluster.view.get_map();
  std::vector<const proto::NodeRecord*> pending_nodes;
  for (const proto::NodeRecord& node : map->nodes()) {
    if (awaited_nodes == AwaitedNodes::kAll || node.state() == proto::NODE_STATE_UP) {
      pending_nodes.push_back(&node);
    }
  }
  const auto query_node = [&](size_t index) -> Task<void> {
    const Peer peer{pending_nodes[index]->address(), pending_nodes[index]->node_id()};
    if (co_await has_map_version(cluster, peer, map_version)) pending_nodes[index] = nullptr;
  };
  while (true) {
    co_await run_with_concurrency(pending_nodes.size(), kRequestConcurrency, query_node);
    std::erase(pending_nodes, nullptr);
    if (pending_nodes.empty() || cluster.runtime.get_time() >= deadline) break;
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
  std::vector<std::string> names(pending_nodes.size());
  std::ranges::transform(pending_nodes, names.begin(), &proto::NodeRecord::name);
  std::ranges::sort(names);
  co_return names;
}

}  // namespace quorumfs
