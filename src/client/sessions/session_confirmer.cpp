#include "client/sessions/session_confirmer.h"

#include "cluster/map_subscriber.h"
#include "protocol/heartbeat_methods.h"

namespace quorumfs {
namespace {

// A lease expires if two heartbeats in a row are unanswered 150 ms after the first of them.
constexpr Duration kHedgeDelay = kRelayResponseDelay + 20ms;
// If no relay has responded for this long, one backup may have failed together with the primary.
// Relays that are only slow get fewer hedges.
constexpr Duration kRelaySilenceDuration = 90ms;
constexpr size_t kSilentRelayHedgeCount = 2;
constexpr int kMaxDirectRequestCount = 3;
constexpr Duration kMonitoringDuration = 200ms;

SessionConfirmation make_confirmation(const proto::UpdateSessionResponse& response) {
  return {.registration_id = response.status().registration_id(),
          .is_registering = response.is_registering(),
          .is_read_only = !response.has_status(),
          .watch_timeout = response.watch_timeout_ms() * 1ms};
}

}  // namespace

SessionConfirmer::SessionConfirmer(RpcClient& rpc_client, const ClusterView& cluster_view,
                                   MetadataSession& metadata, RequestSender send_request)
    : runtime_(rpc_client.get_runtime()),
      rpc_client_(rpc_client),
      cluster_view_(cluster_view),
      metadata_(metadata),
      send_request_(std::move(send_request)),
      relays_(runtime_, cluster_view),
      relay_change_counter_(runtime_.get_metrics().get_counter(
          "client_relay_changes_total", "Times that another heartbeat relay answered first")),
      subscription_(rpc_client.subscribe_to_notifications(
          kNotifyConfirmations, std::bind_front(&SessionConfirmer::handle_relay_response, this))),
      tasks_(runtime_) {}

// A client that the cluster refuses gets the cause from its requests to the leaders.
bool SessionConfirmer::has_relays() const {
  return cluster_view_.get_cluster_version() >= kHeartbeatRelayFeature.version &&
         check_own_access(rpc_client_, cluster_view_);
}

Task<Result<SessionConfirmation>> SessionConfirmer::confirm_session(PartitionId partition_id) {
  PartitionState& partition = partitions_[partition_id];
  const RequestId earlier_id = last_request_id_;
  if (partition.revocation_sequence != 0 && has_relays()) {
    partition.monitoring_end_time = runtime_.get_time() + kMonitoringDuration;
    schedule_heartbeat();
  } else {
    start_direct_request(partition_id, ++last_request_id_);
  }
  const auto has_later_result = [&] { return partition.result_request_id > earlier_id; };
  if (co_await partition.has_result.wait_until(has_later_result,
                                               runtime_.get_time() + kConfirmationTimeout)) {
    co_return partition.result;
  }
  co_return make_error(ErrorCode::kUnavailable, "partition {} has not confirmed the session",
                       partition_id);
}

void SessionConfirmer::monitor_partition(PartitionId partition_id, Duration interval) {
  if (!has_relays()) return metadata_.monitor_leader(partition_id);
  const TimePoint now = runtime_.get_time();
  partitions_[partition_id].monitoring_end_time = now + kMonitoringDuration;
  if (now >= heartbeat_time_ + interval) schedule_heartbeat();
}

void SessionConfirmer::record_update(PartitionId partition_id,
                                     const proto::UpdateSessionResponse& response) {
  PartitionState& partition = partitions_[partition_id];
  if (response.status().registration_id() != partition.session.registration_id) {
    partition.registration_request_id = last_request_id_;
  }
  record_response(partition, response);
}

void SessionConfirmer::record_response(PartitionState& partition,
                                       const proto::UpdateSessionResponse& response) {
  partition.session = make_confirmation(response);
  partition.allows_direct_heartbeats = response.allows_direct_heartbeats();
  // Only the leader knows when the registration ends.
  partition.revocation_sequence = response.is_registering() ? 0 : response.revocation_sequence();
}

void SessionConfirmer::record_result(PartitionState& partition, RequestId request_id,
                                     Result<SessionConfirmation> result) {
  if (request_id <= partition.result_request_id) return;
  partition.result_request_id = request_id;
  partition.result = std::move(result);
  partition.has_result.notify_all();
}

void SessionConfirmer::schedule_heartbeat() {
  if (!std::exchange(is_heartbeat_scheduled_, true)) tasks_.spawn(send_heartbeat());
}

Task<void> SessionConfirmer::send_heartbeat() {
  is_heartbeat_scheduled_ = false;
  heartbeat_time_ = runtime_.get_time();
  const RequestId request_id = ++last_request_id_;
  Heartbeat heartbeat{.first_request_id = request_id,
                      .primary_id = relays_.select_primary(metadata_.get_client_id())};
  for (auto& [partition_id, partition] : partitions_) {
    // The client of a changing file is often awaited, and a relay's refusal would use half a lease.
    const bool needs_leader = std::exchange(partition.has_recent_notification, false) ||
                              (partition.allows_direct_heartbeats &&
                               partition.relayed_request_id < partition.late_request_id);
    const bool has_caller = partition.has_result.has_waiters();
    if (has_caller && needs_leader) start_direct_request(partition_id, request_id);
    if (has_caller || heartbeat_time_ < partition.monitoring_end_time)
      heartbeat.partition_ids.push_back(partition_id);
  }
  const Deadline hedge_time = heartbeat_time_ + kHedgeDelay;
  TaskScope requests(runtime_);
  requests.spawn_immediately(ask_relay(heartbeat.primary_id, request_id, heartbeat));
  co_await requests.join(hedge_time);
  if (list_unanswered(heartbeat).empty()) co_return;
  const bool has_failed = !heartbeat.has_response && requests.get_task_count() == 0;
  if (!has_failed) co_await runtime_.sleep_until(hedge_time);
  // After a pause of this process, the response may be waiting in its socket.
  co_await runtime_.yield();
  const std::vector<PartitionId> late_ids = list_unanswered(heartbeat);
  for (const PartitionId partition_id : late_ids)
    partitions_.at(partition_id).late_request_id = request_id;
  if (!late_ids.empty()) {
    const bool is_silent =
        has_failed || runtime_.get_time() - relay_response_time_ >= kRelaySilenceDuration;
    for (const NodeId relay_id :
         relays_.select_backups(is_silent ? kSilentRelayHedgeCount : 1, kHedgeDelay)) {
      requests.spawn_immediately(ask_relay(relay_id, ++last_request_id_, heartbeat));
    }
  }
  co_await requests.join();
}

std::vector<PartitionId> SessionConfirmer::list_unanswered(const Heartbeat& heartbeat) const {
  std::vector<PartitionId> partition_ids = heartbeat.partition_ids;
  std::erase_if(partition_ids, [&](PartitionId partition_id) {
    return partitions_.at(partition_id).relayed_request_id >= heartbeat.first_request_id;
  });
  return partition_ids;
}

Task<void> SessionConfirmer::ask_relay(NodeId relay_id, RequestId request_id,
                                       Heartbeat& heartbeat) {
  const std::optional<Peer> relay = cluster_view_.find_peer(relay_id);
  if (!relay) co_return;
  proto::ConfirmationRequest request;
  request.set_request_id(request_id);
  request.set_client_id(metadata_.get_client_id());
  for (const PartitionId partition_id : list_unanswered(heartbeat)) {
    request.add_partition_ids(partition_id);
    request.add_revocation_sequences(partitions_.at(partition_id).revocation_sequence);
  }
  const auto response = co_await rpc_client_.call(*relay, kConfirmSessions, request,
                                                  runtime_.get_time() + kConfirmationTimeout);
  const std::vector<PartitionId> unanswered_ids = list_unanswered(heartbeat);
  if (!response) {
    if (!is_client_refusal(response.error())) co_return;
    for (const PartitionId partition_id : unanswered_ids) handle_refusal(partition_id, request_id);
    co_return;
  }
  relay_response_time_ = runtime_.get_time();
  relays_.record_response(relay_id);
  handle_relay_response(*response);
  const bool is_first = !std::exchange(heartbeat.has_response, true) && !unanswered_ids.empty();
  if ((is_first || list_unanswered(heartbeat) != unanswered_ids) &&
      relays_.replace_primary(heartbeat.primary_id, relay_id)) {
    relay_change_counter_.Increment();
  }
}

void SessionConfirmer::handle_relay_response(const proto::ConfirmationResponse& response) {
  const RequestId request_id = response.request_id();
  const int confirmed_count =
      std::min(response.confirmed_partition_ids_size(), response.revocation_sequences_size());
  for (int index = 0; index < confirmed_count; ++index) {
    PartitionState& partition = partitions_[response.confirmed_partition_ids(index)];
    // Another relay may have refused the later request.
    if (request_id <= partition.relayed_request_id) continue;
    partition.relayed_request_id = request_id;
    if (request_id <= partition.registration_request_id || partition.revocation_sequence == 0)
      continue;
    partition.revocation_sequence =
        std::max(partition.revocation_sequence, response.revocation_sequences(index));
    record_result(partition, request_id, partition.session);
  }
  for (const proto::PartitionConfirmation& leader : response.partitions()) {
    metadata_.record_leadership(leader.partition_id(),
                                {leader.lineage(), leader.term(), leader.leader_id()});
    handle_refusal(leader.partition_id(), request_id);
  }
}

void SessionConfirmer::handle_refusal(PartitionId partition_id, RequestId request_id) {
  PartitionState& partition = partitions_[partition_id];
  partition.relayed_request_id = std::max(partition.relayed_request_id, request_id);
  if (std::max(partition.result_request_id, partition.direct_request_id) < request_id)
    start_direct_request(partition_id, ++last_request_id_);
}

void SessionConfirmer::start_direct_request(PartitionId partition_id, RequestId request_id) {
  PartitionState& partition = partitions_.at(partition_id);
  partition.direct_request_id = request_id;
  partition.is_direct_request_due = partition.direct_request_count == kMaxDirectRequestCount;
  if (partition.is_direct_request_due) return;
  ++partition.direct_request_count;
  tasks_.spawn(ask_leader(partition_id, request_id));
}

Task<void> SessionConfirmer::ask_leader(PartitionId partition_id, RequestId request_id) {
  PartitionState& partition = partitions_.at(partition_id);
  proto::UpdateSessionRequest request;
  request.set_verifies_leadership(true);
  const auto response = co_await send_request_(partition_id, std::move(request));
  --partition.direct_request_count;
  if (partition.is_direct_request_due) start_direct_request(partition_id, ++last_request_id_);
  if (!response) co_return record_result(partition, request_id, Failure(response.error()));
  if (response->status().registration_id() == partition.session.registration_id) {
    record_response(partition, *response);
  }
  record_result(partition, request_id, make_confirmation(*response));
}

}  // namespace quorumfs
