#pragma once

#include <functional>

#include "cluster/cluster_view.h"
#include "proto/replication.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// Finds out whether others can connect to this node, and probes the listeners of peers for them.
// Raft cannot tell: it keeps running on established connections and on those that this node opens.
class ListenerProbe {
 public:
  ListenerProbe(RpcClient& rpc_client, RpcServer& rpc_server, ClusterView& cluster_view,
                NodeId node_id);

  // Asks a few random members of this node's groups to connect to it, about once per second. Calls
  // `handle_failure` whenever most of them report that they cannot, and nobody has connected.
  Task<void> run(std::function<void()> handle_failure);
  // For a client that needs a relay. run() then also reports a failure while this node can exchange
  // only small packets with those members.
  void request_packet_size_check() { needs_packet_size_check_ = true; }

 private:
  std::vector<Peer> choose_peers();
  Task<bool> is_unreachable();
  Task<bool> are_large_packets_lost();
  Task<Result<proto::ProbeListenerResponse>> connect_to_node(NodeId node_id);

  RpcClient& rpc_client_;
  const RpcServer& rpc_server_;
  Runtime& runtime_;
  ClusterView& cluster_view_;
  const NodeId node_id_;
  bool needs_packet_size_check_ = false;
};

}  // namespace quorumfs
