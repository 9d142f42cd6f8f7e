#include "relay/heartbeat_relay.h"

namespace quorumfs {
namespace {

// A heartbeat waits up to this long for the next round, of the 150 ms that its lease allows.
constexpr Duration kMinRoundInterval = 25ms;

}  // namespace

HeartbeatRelay::HeartbeatRelay(RpcServer& rpc_server, GroupClient& group_client,
                               const ClusterView& cluster_view)
    : group_client_(group_client),
      rpc_client_(group_client.get_rpc_client()),
      runtime_(rpc_client_.get_runtime()),
      cluster_view_(cluster_view),
      round_counter_(runtime_.get_metrics().get_counter(
          "relay_rounds_total", "Rounds in which this node asked leaders for its heartbeats")),
      failed_query_counter_(runtime_.get_metrics().get_counter(
          "relay_failed_queries_total", "Requests of those rounds that got no response")),
      late_confirmation_counter_(runtime_.get_metrics().get_counter(
          "relay_late_confirmations_total",
          "Confirmations of partitions that followed the response of their node")),
      queue_(runtime_, rpc_server, cluster_view,
             {.min_round_interval = kMinRoundInterval, .response_delay = kRelayResponseDelay},
             std::bind_front(&HeartbeatRelay::start_round, this)),
      change_relay_(runtime_, rpc_server),
      confirmation_subscription_(rpc_client_.subscribe_to_notifications(
          kNotifyConfirmations,
          [this](const proto::ConfirmationResponse& response) {
            late_confirmation_counter_.Increment(response.partitions_size());
            handle_response(response);
          })),
      leader_subscription_(group_client.subscribe_to_leader_changes(
          std::bind_front(&ConfirmationQueue::repeat_query, &queue_))),
      tasks_(runtime_) {
  rpc_server.register_handler(kConfirmSessions, [this](auto request, RequestContext context) {
    return serve_heartbeat(std::move(request), context.connection_id);
  });
}

Task<Result<proto::ConfirmationResponse>> HeartbeatRelay::serve_heartbeat(
    proto::ConfirmationRequest request, uint64_t connection_id) {
  if (request.client_id() == 0) co_return make_error(ErrorCode::kInvalidArgument, "client_id is 0");
  change_relay_.record_client(request.client_id(), connection_id);
  co_return co_await queue_.serve_request(std::move(request), connection_id);
}

void HeartbeatRelay::start_round(uint64_t round, const std::vector<PartitionId>& partition_ids) {
  round_counter_.Increment();
  std::map<NodeId, proto::ConfirmationRequest> requests;
  for (const PartitionId partition_id : partition_ids) {
    if (const NodeId leader_id = group_client_.get_presumed_leader(partition_id); leader_id != 0) {
      group_client_.monitor_leader(partition_id);
      requests[leader_id].add_partition_ids(partition_id);
    } else {
      group_client_.search_leader(partition_id);
    }
  }
  for (auto& [node_id, request] : requests) {
    request.set_request_id(round);
    tasks_.spawn(query_node(node_id, std::move(request)));
  }
}

Task<void> HeartbeatRelay::query_node(NodeId node_id, proto::ConfirmationRequest request) {
  if (const std::optional<Peer> node = cluster_view_.find_peer(node_id)) {
    if (const auto response = co_await rpc_client_.call(
            *node, kConfirmPartitions, request, runtime_.get_time() + kConfirmationTimeout)) {
      co_return handle_response(*response);
    }
  }
  failed_query_counter_.Increment();
  for (const PartitionId partition_id : request.partition_ids()) {
    if (group_client_.get_presumed_leader(partition_id) == node_id)
      group_client_.search_leader(partition_id);
  }
}

void HeartbeatRelay::handle_response(const proto::ConfirmationResponse& response) {
  for (const proto::PartitionConfirmation& confirmation : response.partitions()) {
    const PartitionId partition_id = confirmation.partition_id();
    const Leadership leadership{confirmation.lineage(), confirmation.term(),
                                confirmation.leader_id()};
    if (!confirmation.is_redirection())
      queue_.add_confirmation(response.request_id(), confirmation);
    const bool is_later = leadership.leader_id != 0 &&
                          leadership.is_later_than(group_client_.get_leadership(partition_id));
    if (is_later) {
      group_client_.record_leadership(partition_id, leadership);
    } else if (confirmation.is_redirection()) {
      group_client_.search_leader(partition_id);
    }
  }
}

}  // namespace quorumfs
