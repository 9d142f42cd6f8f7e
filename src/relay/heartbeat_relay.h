#pragma once

#include "protocol/routing/group_client.h"
#include "relay/change_relay.h"
#include "relay/confirmation_queue.h"

namespace quorumfs {

// Answers the heartbeats of clients with the confirmations of the partitions' leaders, for which it
// sends one request per node and round. Every node has one, and select_relays() decides which of
// them clients use. Call RpcServer::stop() before destroying it. See docs/design/heartbeats.md.
class HeartbeatRelay {
 public:
  HeartbeatRelay(RpcServer& rpc_server, GroupClient& group_client, const ClusterView& cluster_view);

 private:
  Task<Result<proto::ConfirmationResponse>> serve_heartbeat(proto::ConfirmationRequest request,
                                                            uint64_t connection_id);
  void start_round(uint64_t round, const std::vector<PartitionId>& partition_ids);
  Task<void> query_node(NodeId node_id, proto::ConfirmationRequest request);
  void handle_response(const proto::ConfirmationResponse& response);

  GroupClient& group_client_;
  RpcClient& rpc_client_;
  Runtime& runtime_;
  const ClusterView& cluster_view_;
  prometheus::Counter& round_counter_;
  prometheus::Counter& failed_query_counter_;
  prometheus::Counter& late_confirmation_counter_;
  ConfirmationQueue queue_;
  ChangeRelay change_relay_;
  std::shared_ptr<void> confirmation_subscription_;
  std::shared_ptr<void> leader_subscription_;
  TaskScope tasks_;
};

}  // namespace quorumfs
