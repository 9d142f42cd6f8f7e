#include "replication/message_batcher.h"

#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {
// Keeps a batch, with its last message, below kMaxMessageBytes.
constexpr size_t kMaxBatchEntryBytes = 1 << 20;
}  // namespace

MessageBatcher::MessageBatcher(RpcClient& rpc_client, RpcServer& rpc_server,
                               ClusterView& cluster_view, NodeId node_id,
                               const CommitTimeEstimator& sync_estimator)
    : rpc_client_(rpc_client),
      rpc_server_(rpc_server),
      cluster_view_(cluster_view),
      node_id_(node_id),
      sync_estimator_(sync_estimator),
      batch_counter_(rpc_client.get_runtime().get_metrics().get_counter(
          "raft_sent_batches_total", "Batches of Raft messages sent to other nodes")) {}

void MessageBatcher::send_message(NodeId destination, proto::RaftMessage message) {
  PendingBatch& pending = pending_batches_[destination];
  pending.entry_bytes += message.entries().size();
  *pending.batch.add_messages() = std::move(message);
  if (pending.entry_bytes >= kMaxBatchEntryBytes) {
    send_batch(destination, pending);
    pending_batches_.erase(destination);
  }
  rpc_client_.get_runtime().schedule_when_idle(send_callback_);
}

void MessageBatcher::schedule_batch(NodeId destination) {
  pending_batches_.try_emplace(destination);
  rpc_client_.get_runtime().schedule_when_idle(send_callback_);
}

void MessageBatcher::record_inbound_connection(NodeId sender_id, uint64_t connection_id) {
  if (sender_id >= node_id_ || cluster_view_.find_node(sender_id) == nullptr) return;
  uint64_t& newest_id = inbound_connection_ids_[sender_id];
  newest_id = std::max(newest_id, connection_id);
}

bool MessageBatcher::is_connected(NodeId node_id) const {
  const auto inbound = inbound_connection_ids_.find(node_id);
  if (inbound != inbound_connection_ids_.end() && rpc_server_.is_connection_open(inbound->second))
    return true;
  const std::optional<Peer> peer = cluster_view_.find_peer(node_id);
  return peer && rpc_client_.is_connected(*peer, Lane::kLatency);
}

void MessageBatcher::send_batch(NodeId destination, PendingBatch& pending) {
  const std::optional<Peer> peer = cluster_view_.find_peer(destination);
  if (!peer) return cluster_view_.request_refresh();
  pending.batch.set_sender_id(node_id_);
  pending.batch.set_leader_count(leader_count_);
  pending.batch.set_leader_load(leader_load_);
  const RoundPrediction sync = sync_estimator_.predict_round(rpc_client_.get_runtime().get_time());
  pending.batch.set_sync_duration_ms(sync.round_duration / 1ms);
  pending.batch.set_remaining_sync_ms(
      std::chrono::ceil<std::chrono::milliseconds>(sync.start_delay).count());
  batch_counter_.Increment();
  if (const auto inbound = inbound_connection_ids_.find(destination);
      inbound != inbound_connection_ids_.end()) {
    if (rpc_server_.send_notification(inbound->second, kDeliverRaftBatch, pending.batch)) return;
    inbound_connection_ids_.erase(inbound);
  }
  rpc_client_.send(*peer, kDeliverRaftBatch, pending.batch);
}

void MessageBatcher::send_batches() {
  for (auto& [destination, pending] : pending_batches_) send_batch(destination, pending);
  pending_batches_.clear();
}

}  // namespace quorumfs
