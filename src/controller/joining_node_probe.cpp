#include "controller/joining_node_probe.h"

#include <map>

#include "cluster/map_records.h"
#include "cluster/methods.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {
constexpr Duration kProbeInterval = 2s;
constexpr Duration kProbeTimeout = 5s;
constexpr int kMaxFailureCount = 5;
}  // namespace

Task<void> probe_joining_nodes(Controller& controller, RpcClient& rpc_client) {
  Runtime& runtime = Runtime::get_current();
  std::set<NodeId>& unreachable_ids = controller.get_unreachable_node_ids();
  std::map<NodeId, int> failure_counts;
  const auto probe_node = [&](NodeId node_id) -> Task<void> {
    const proto::NodeRecord* node = find_node_record(controller.get_map(), node_id);
    if (node != nullptr && node->state() == proto::NODE_STATE_UP) {
      const Peer peer{node->address(), node_id};
      if (!co_await rpc_client.call(peer, kGetNodeStatus, {}, runtime.get_time() + kProbeTimeout)) {
        if (++failure_counts[node_id] >= kMaxFailureCount) unreachable_ids.insert(node_id);
        co_return;
      }
    }
    failure_counts.erase(node_id);
    unreachable_ids.erase(node_id);
  };
  while (true) {
    std::set<NodeId> node_ids = unreachable_ids;
    for (const proto::GroupRecord& group : controller.get_map().groups())
      node_ids.insert(group.joining_node_id());
    TaskScope scope(runtime);
    for (const NodeId node_id : node_ids) scope.spawn(probe_node(node_id));
    co_await scope.join();
    co_await runtime.sleep_for(kProbeInterval);
  }
}

}  // namespace quorumfs
