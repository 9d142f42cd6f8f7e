#pragma once

#include <absl/container/btree_map.h>

#include "cluster/cluster_view.h"
#include "proto/raft.pb.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Sends the Raft messages of all of a node's groups, with one request per destination and
// iteration of the event loop. Messages for unreachable or unknown nodes are dropped.
class MessageBatcher {
 public:
  MessageBatcher(RpcClient& rpc_client, ClusterView& cluster_view, NodeId node_id);

  void send_message(NodeId destination, proto::RaftMessage message);

  // The number of groups that this node leads. Every batch reports it.
  uint32_t get_leader_count() const { return leader_count_; }
  void adjust_leader_count(int difference) { leader_count_ += difference; }

 private:
  struct PendingBatch {
    proto::RaftBatch batch;
    size_t entry_bytes = 0;
  };

  void send_batch(NodeId destination, PendingBatch& pending);
  void send_batches();

  RpcClient& rpc_client_;
  ClusterView& cluster_view_;
  const NodeId node_id_;
  uint32_t leader_count_ = 0;
  absl::btree_map<NodeId, PendingBatch> pending_batches_;
  prometheus::Counter& batch_counter_;
  Callback send_callback_{[this] { send_batches(); }};
};

}  // namespace quorumfs
