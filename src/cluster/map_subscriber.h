#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "io/task_scope.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Nodes poll the controller's replicas and clients poll any node, so a change travels two hops.
enum class MapSource { kAnyNode, kControllerReplica };

// Keeps a ClusterView current from construction to destruction, with one long poll to a random
// node. ClusterView::request_refresh() makes it ask another node too, at a limited rate. The seeds
// are used until the first map arrives, and whenever the nodes of the map do not answer.
// It also looks up the host name of every node, so that a first connection needs no DNS server.
class MapSubscriber {
 public:
  MapSubscriber(RpcClient& rpc_client, ClusterView& view, std::vector<std::string> seed_addresses,
                MapSource source = MapSource::kAnyNode);

  // Succeeds once the view has a map.
  // Errors: kUnavailable at `deadline`, with the cause of the latest failed request.
  Task<Result<void>> wait_for_map(Deadline deadline);

 private:
  bool is_eligible_source(NodeId node_id) const;
  Peer choose_source(bool prefer_seed);
  Task<bool> fetch_map(Peer source, Duration wait_duration);
  Task<void> fetch_first_map();
  Task<void> run_long_polls();
  Task<void> serve_refresh_requests();
  Task<void> prefetch_node_addresses();

  Runtime& runtime_;
  RpcClient& rpc_client_;
  ClusterView& view_;
  std::vector<std::string> seed_addresses_;
  MapSource source_;
  size_t next_seed_index_;
  std::string latest_failure_ = "no response";
  TaskScope scope_;
};

}  // namespace quorumfs
