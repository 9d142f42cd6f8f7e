#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "cluster/cluster_view.h"
#include "proto/raft.pb.h"
#include "replication/commit_time_estimator.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// Sends the Raft messages of all of a node's groups, with one request per destination and
// iteration of the event loop. Messages for unreachable or unknown nodes are dropped.
//
// Two nodes use the connection that the one with the lower id opened, while it exists. TCP's
// acknowledgements then travel with the replies, which halves the packets.
class MessageBatcher {
 public:
  // Every batch reports the prediction of `sync_estimator`.
  MessageBatcher(RpcClient& rpc_client, RpcServer& rpc_server, ClusterView& cluster_view,
                 NodeId node_id, const CommitTimeEstimator& sync_estimator);

  void send_message(NodeId destination, proto::RaftMessage message);
  // Reports that a batch of `sender_id` arrived on an accepted connection.
  void record_inbound_connection(NodeId sender_id, uint64_t connection_id);
  // Returns false if a message for `node_id` would need a new connection.
  bool is_connected(NodeId node_id) const;

  // The number of groups that this node leads. Every batch reports it.
  uint32_t get_leader_count() const { return leader_count_; }
  void adjust_leader_count(int difference) { leader_count_ += difference; }
  // The same for the requests per second to those groups.
  uint32_t get_leader_load() const { return leader_load_; }
  void set_leader_load(uint32_t load) { leader_load_ = load; }
  // Sends a batch to `destination` even if there is no message for it.
  void schedule_batch(NodeId destination);

 private:
  struct PendingBatch {
    proto::RaftBatch batch;
    size_t entry_bytes = 0;
  };

  void send_batch(NodeId destination, PendingBatch& pending);
  void send_batches();

  RpcClient& rpc_client_;
  RpcServer& rpc_server_;
  ClusterView& cluster_view_;
  const NodeId node_id_;
  const CommitTimeEstimator& sync_estimator_;
  uint32_t leader_count_ = 0;
  uint32_t leader_load_ = 0;
  absl::btree_map<NodeId, PendingBatch> pending_batches_;
  absl::flat_hash_map<NodeId, uint64_t> inbound_connection_ids_;
  prometheus::Counter& batch_counter_;
  Callback send_callback_{[this] { send_batches(); }, WorkSource::kRaft};
};

}  // namespace quorumfs
