#include "cluster/map_verification.h"

#include <set>

#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "common/log.h"
#include "common/stripe_geometry.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

constexpr size_t kRequiredNodeCount = kDataShardCount;
constexpr Duration kRoundInterval = 50ms;
constexpr int kMaxRequestsPerRound = 16;
constexpr Duration kRequestTimeout = 3s;
constexpr Duration kWarningInterval = 10s;

}  // namespace

Task<void> verify_stored_map(RpcClient& rpc_client, ClusterView& view, NodeId node_id) {
  Runtime& runtime = rpc_client.get_runtime();
  co_await view.get_change_queue().wait_until([&] { return view.get_map()->version() != 0; });

  std::set<NodeId> answered_ids{node_id};
  std::set<NodeId> queried_ids{node_id};
  const auto fetch_map = [&](Peer peer) -> Task<void> {
    proto::GetClusterMapRequest request;
    request.set_known_version(view.get_map()->version());
    Result<proto::ClusterMapUpdate> update = co_await rpc_client.call(
        peer, kGetClusterMap, request, runtime.get_time() + kRequestTimeout);
    if (update && update->map().version() != 0 && apply_map_update(view, std::move(*update))) {
      answered_ids.insert(peer.node_id);
    } else {
      queried_ids.erase(peer.node_id);
    }
  };
  TaskScope requests(runtime);
  TimePoint warning_time = runtime.get_time() + kWarningInterval;
  for (uint64_t next_index = runtime.get_random();;) {
    co_await runtime.sleep_for(kRoundInterval);
    if (view.is_confirmed() || answered_ids.size() >= kRequiredNodeCount) break;
    const auto& nodes = view.get_map()->nodes();
    for (int i = 0; i < std::min(kMaxRequestsPerRound, nodes.size()); ++i) {
      const proto::NodeRecord& node = nodes[static_cast<int>(next_index++ % nodes.size())];
      if (queried_ids.insert(node.node_id()).second)
        requests.spawn(fetch_map({node.address(), node.node_id()}));
    }
    if (runtime.get_time() >= warning_time) {
      warning_time = runtime.get_time() + kWarningInterval;
      QFS_LOG_WARNING("groups without a leader wait for {} running nodes, and {} have answered",
                      kRequiredNodeCount, answered_ids.size());
    }
  }
  view.set_unverified(false);
}

}  // namespace quorumfs
