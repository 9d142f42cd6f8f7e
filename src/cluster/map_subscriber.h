#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "io/runtime/task_scope.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Errors: kUnsupportedVersion if the program of `rpc_client` cannot run in the cluster of `view`;
// kUnauthenticated if its credential is revoked.
Result<void> check_own_access(const RpcClient& rpc_client, const ClusterView& view);

// Nodes poll the controller's replicas and clients poll any node, so a change travels two hops.
enum class MapSource { kAnyNode, kControllerReplica };

// Keeps a ClusterView current from construction to destruction, with one long poll to a random
// node. ClusterView::request_refresh() makes it ask another node too, at a limited rate. The seeds
// are used until the first map arrives, and whenever the nodes of the map do not answer.
// It also looks up the host name of every node, so that a first connection needs no DNS server.
//
// A seed may have the disk of an earlier cluster with the same key. So the first map must come from
// a node that its controller has confirmed, or from a cluster that has most of the seeds.
class MapSubscriber {
 public:
  MapSubscriber(RpcClient& rpc_client, ClusterView& view, std::vector<std::string> seed_addresses,
                MapSource source = MapSource::kAnyNode);

  // Succeeds once the view has a map.
  // Errors: kUnavailable at `deadline`, with the cause of the latest failed request;
  // that of check_own_access(); that of check_peer_release() for a node that is up at `deadline`.
  Task<Result<void>> wait_for_map(Deadline deadline);
  // Takes the first map from the cluster with the most seeds that have answered, or else from the
  // next one to answer. For commands that diagnose or repair a cluster without a controller.
  void accept_unconfirmed_map();

 private:
  struct UnconfirmedCluster {
    std::set<std::string> seed_addresses;
    proto::ClusterMapUpdate newest_update;
  };

  Result<void> check_node_releases() const;
  Result<void> apply_update(const std::string& source_address, proto::ClusterMapUpdate update);
  void record_revocation(const Peer& source, const Error& refusal);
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
  // By cluster id, until the first map.
  std::map<uint64_t, UnconfirmedCluster> unconfirmed_clusters_;
  // The seeds that have called this client's credential revoked.
  std::set<std::string> refusing_seed_addresses_;
  bool accepts_unconfirmed_map_ = false;
  bool is_map_confirmed_ = false;
  TaskScope scope_;
};

}  // namespace quorumfs
