#include "client/sessions/session_set.h"

#include "protocol/forwarding_methods.h"
#include "protocol/session_methods.h"
#include "rpc/clock_drift.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRenewalTimeout = 1s;
constexpr Duration kMinRenewalInterval = 100ms;
constexpr Duration kRetryDelay = 50ms;
// Well below metadata.watch_timeout_ms, for which a new leader waits for registrations.
constexpr Duration kLeaderCheckInterval = 50ms;
// Above the interval of a mount's own heartbeats, and below two of kLeaderCheckInterval.
constexpr Duration kWatchMonitoringInterval = 90ms;
// A client stays recorded this long after its last watch, so that its next needs no log entry.
constexpr Duration kWatcherRetention = 3s;
// A client sends an update after one to two times this many acknowledgements.
constexpr size_t kMaxUnconfirmedChangeCount = 64;

}  // namespace

Duration SessionSet::Session::get_renewal_interval() const {
  if (lock_reference.expired()) return kSessionRenewalInterval;
  return std::clamp(lock_timeout / kLockRenewalsPerTimeout, kMinRenewalInterval,
                    kSessionRenewalInterval);
}

SessionSet::SessionSet(RpcClient& rpc_client, const ClusterView& cluster_view,
                       MetadataSession& metadata)
    : runtime_(rpc_client.get_runtime()),
      rpc_client_(rpc_client),
      cluster_view_(cluster_view),
      metadata_(metadata),
      confirmer_(rpc_client, cluster_view, metadata,
                 std::bind_front(&SessionSet::call_leader, this)),
      subscription_(rpc_client.subscribe_to_notifications(
          kNotifySession, std::bind_front(&SessionSet::handle_notification, this))),
      forwarding_subscription_(rpc_client.subscribe_to_notifications(
          kNotifyChange, std::bind_front(&SessionSet::handle_forwarded_change, this))),
      leader_subscription_(metadata.subscribe_to_leader_changes([this](GroupId group_id) {
        const auto session = sessions_.find(group_id);
        if (session != sessions_.end()) session->second.has_work.notify_all();
      })),
      tasks_(runtime_) {}

void SessionSet::set_watch_handler(WatchHandler* handler) {
  QFS_CHECK(handler == nullptr || watch_handler_ == nullptr);
  watch_handler_ = handler;
}

void SessionSet::start_update(PartitionId partition_id) {
  Session& session = sessions_[partition_id];
  session.has_work.notify_all();
  if (!std::exchange(session.is_running, true)) tasks_.spawn(run_session(partition_id));
}

bool SessionSet::may_have_reconnected(const Session& session) const {
  const std::optional<Peer> leader = cluster_view_.find_peer(session.connected_leader_id);
  const TimePoint now = runtime_.get_time();
  return leader && !session.is_relayed &&
         rpc_client_.get_connection_age_at(*leader, Lane::kLatency, now) <
             subtract_clock_drift(now - session.response_time);
}

void SessionSet::request_update(PartitionId partition_id) {
  sessions_[partition_id].needs_update = true;
  start_update(partition_id);
}

void SessionSet::acknowledge_change(PartitionId partition_id, uint64_t change_id) {
  Session& session = sessions_[partition_id];
  session.handled_change_ids.push_back(change_id);
  const bool is_update_due =
      session.handled_change_ids.size() >
      kMaxUnconfirmedChangeCount + metadata_.get_client_id() % kMaxUnconfirmedChangeCount;
  if (acknowledge_to_relay(session, change_id)) {
    session.needs_update |= is_update_due;
    return start_update(partition_id);
  }
  const NodeId leader_id = metadata_.find_connected_leader(partition_id, rpc_client_);
  proto::UpdateSessionRequest request;
  request.set_client_id(metadata_.get_client_id());
  request.add_acknowledged_change_ids(change_id);
  if (leader_id == 0 || leader_id != session.connected_leader_id || session.is_relayed ||
      is_update_due) {
    // A registration can take longer than the leader waits for this.
    if (session.is_updating) tasks_.spawn(send_acknowledgement(partition_id, request));
    return request_update(partition_id);
  }
  // Responses would be a third of the leader's messages. The next update repeats the id.
  const RoutingHeader header{partition_id, metadata_.get_leadership(partition_id).term};
  session.needs_update |= !rpc_client_.send(*cluster_view_.find_peer(leader_id), kUpdateSession,
                                            request, encode_routing_header(header));
  start_update(partition_id);
}

// If it is lost, the leader sends the change itself.
bool SessionSet::acknowledge_to_relay(const Session& session, uint64_t change_id) {
  const auto relay_id = session.relay_ids_by_change_id.find(change_id);
  if (relay_id == session.relay_ids_by_change_id.end()) return false;
  proto::ChangeAcknowledgement acknowledgement;
  acknowledgement.set_client_id(metadata_.get_client_id());
  acknowledgement.set_change_id(change_id);
  const std::optional<Peer> relay = cluster_view_.find_peer(relay_id->second);
  return relay && rpc_client_.send(*relay, kAcknowledgeChange, acknowledgement);
}

Task<void> SessionSet::send_acknowledgement(PartitionId partition_id,
                                            proto::UpdateSessionRequest request) {
  std::ignore = co_await send_request(partition_id, std::move(request));
}

void SessionSet::release_leases(PartitionId partition_id, const proto::ReadLeaseRequest& release) {
  std::optional<proto::ReadLeaseRequest>& queued = sessions_[partition_id].lease_release;
  if (!queued || queued->session_id() != release.session_id() ||
      queued->released_count() < release.released_count()) {
    queued = release;
  }
  request_update(partition_id);
}

std::shared_ptr<void> SessionSet::keep_locks(PartitionId partition_id) {
  Session& session = sessions_[partition_id];
  std::shared_ptr<void> reference = session.lock_reference.lock();
  if (reference) return reference;
  session.lock_reference = reference = std::make_shared<bool>();
  start_update(partition_id);
  return reference;
}

void SessionSet::keep_claims(PartitionId partition_id, uint64_t holder_id) {
  sessions_[partition_id].claim_holder_id = holder_id;
  if (holder_id != 0) request_update(partition_id);
}

Task<bool> SessionSet::shut_down(Deadline deadline) {
  is_stopping_ = true;
  for (auto& [partition_id, session] : sessions_) session.has_work.notify_all();
  const auto has_update = [](const auto& entry) {
    return entry.second.needs_update || entry.second.is_updating || entry.second.last_watch_time;
  };
  return update_finished_.wait_until(
      [this, has_update] { return std::ranges::none_of(sessions_, has_update); }, deadline);
}

void SessionSet::resume_sessions() {
  for (const auto& [partition_id, session] : sessions_) {
    if (session.needs_renewals()) request_update(partition_id);
  }
}

void SessionSet::handle_notification(const proto::SessionStatus& status) {
  const PartitionId partition_id = status.leases().partition_id();
  const Session& session = sessions_[partition_id];
  if (session.needs_renewals() && status.registration_id() != session.registration_id) {
    request_update(partition_id);
  }
  handle_status(status);
}

void SessionSet::handle_status(const proto::SessionStatus& status) {
  const PartitionId partition_id = status.leases().partition_id();
  if (recall_handler_) recall_handler_(status.leases());
  for (const proto::WatchNotification& change : status.changes()) {
    Session& session = sessions_[partition_id];
    // The leader has stopped waiting for the relay.
    if (session.relay_ids_by_change_id.erase(change.change_id()) > 0 &&
        std::erase(session.handled_change_ids, change.change_id()) > 0) {
      acknowledge_change(partition_id, change.change_id());
    }
    if (!session.received_change_ids.insert(change.change_id()).second) continue;
    confirmer_.record_notification(partition_id);
    handle_change(partition_id, change);
  }
}

void SessionSet::handle_forwarded_change(const proto::ForwardedChange& forwarded) {
  const PartitionId partition_id = forwarded.partition_id();
  const Leadership leadership = metadata_.get_leadership(partition_id);
  // A relay that was paused can deliver a change that a restore has undone.
  if (leadership.lineage != forwarded.lineage() || leadership.term != forwarded.term()) return;
  Session& session = sessions_[partition_id];
  const uint64_t change_id = forwarded.change().change_id();
  if (!session.received_change_ids.insert(change_id).second) return;
  session.relay_ids_by_change_id[change_id] = forwarded.relay_id();
  handle_change(partition_id, forwarded.change());
}

void SessionSet::handle_change(PartitionId partition_id, const proto::WatchNotification& change) {
  if (watch_handler_ != nullptr) {
    watch_handler_->handle_change(partition_id, change);
  } else {
    acknowledge_change(partition_id, change.change_id());
  }
}

Task<void> SessionSet::run_session(PartitionId partition_id) {
  Session& session = sessions_.at(partition_id);
  while (true) {
    if (std::optional<proto::UpdateSessionRequest> request = collect_update(partition_id)) {
      session.is_updating = true;
      co_await deliver_update(partition_id, std::move(*request));
      session.is_updating = false;
      update_finished_.notify_all();
      continue;
    }
    if (!session.needs_renewals()) break;
    const TimePoint now = runtime_.get_time();
    if (now >= session.get_renewal_time()) {
      start_renewal(session.connected_leader_id);
      continue;
    }
    // The tasks of all partitions wake at the same time.
    const TimePoint check_time =
        session.monitors_leader()
            ? now + kLeaderCheckInterval - now.time_since_epoch() % kLeaderCheckInterval
            : kNoDeadline;
    co_await session.has_work.wait(std::min(check_time, session.get_renewal_time()));
  }
  session.is_running = false;
}

std::optional<proto::UpdateSessionRequest> SessionSet::collect_update(PartitionId partition_id) {
  Session& session = sessions_.at(partition_id);
  const TimePoint now = runtime_.get_time();
  const bool has_watches =
      !is_stopping_ && watch_handler_ != nullptr && watch_handler_->has_watches(partition_id);
  if (has_watches) session.last_watch_time = now;
  if (session.monitors_leader()) {
    confirmer_.monitor_partition(partition_id, session.last_watch_time
                                                   ? kWatchMonitoringInterval
                                                   : session.get_renewal_interval());
  }
  proto::UpdateSessionRequest request;
  bool is_due = std::exchange(session.needs_update, false);
  if (session.needs_renewals() &&
      metadata_.find_connected_leader(partition_id, rpc_client_) != session.connected_leader_id) {
    is_due = true;
    if (has_watches) watch_handler_->handle_lost_watches(partition_id, request);
  }
  // The leader sends its notifications on the connection of the last update.
  is_due |= session.needs_renewals() && may_have_reconnected(session);
  if (has_watches) {
    is_due |= watch_handler_->collect_updates(partition_id, request);
  } else {
    request.set_watch_count(0);
    if (session.last_watch_time &&
        (is_stopping_ || now >= *session.last_watch_time + kWatcherRetention)) {
      session.last_watch_time.reset();
      request.set_ends_watches(true);
      is_due = true;
    }
  }
  if (!is_due) return std::nullopt;
  for (const uint64_t change_id : std::exchange(session.handled_change_ids, {})) {
    request.add_acknowledged_change_ids(change_id);
  }
  if (session.lease_release) {
    *request.mutable_leases() = *std::exchange(session.lease_release, std::nullopt);
  }
  request.set_claim_holder_id(session.claim_holder_id);
  request.set_sequence(++session.update_count);
  return request;
}

Task<void> SessionSet::deliver_update(PartitionId partition_id,
                                      proto::UpdateSessionRequest request) {
  Session& session = sessions_.at(partition_id);
  do {
    session.last_renewal_time = runtime_.get_time();
    const auto response = co_await send_request(partition_id, request);
    if (!response) {
      co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
      continue;
    }
    const uint64_t registration_id = response->status().registration_id();
    const bool is_new = std::exchange(session.registration_id, registration_id) != registration_id;
    session.connected_leader_id = metadata_.find_connected_leader(partition_id, rpc_client_);
    session.response_time = runtime_.get_time();
    session.lock_timeout = response->lock_timeout_ms() * 1ms;
    confirmer_.record_update(partition_id, *response);
    if (watch_handler_ == nullptr) break;
    watch_handler_->handle_response(partition_id, request, *response);
    if (is_new) watch_handler_->handle_lost_watches(partition_id, request);
    break;
  } while (session.needs_renewals());
}

Task<Result<proto::UpdateSessionResponse>> SessionSet::send_request(
    PartitionId partition_id, proto::UpdateSessionRequest request) {
  auto response = co_await call_leader(partition_id, std::move(request));
  if (!response || response->has_status()) co_return response;
  co_return make_error(ErrorCode::kUnavailable, "partition {} is read-only", partition_id);
}

Task<Result<proto::UpdateSessionResponse>> SessionSet::call_leader(
    PartitionId partition_id, proto::UpdateSessionRequest request) {
  request.set_client_id(metadata_.get_client_id());
  // Its latency must not count as that of a commit.
  const GroupCallOptions options{.is_long_running = true};
  Result<proto::UpdateSessionResponse> response = co_await metadata_.send_renewal(
      partition_id, kUpdateSession, request, runtime_.get_time() + kRequestTimeout, options);
  Session& session = sessions_[partition_id];
  if (!response) co_return response;
  if (!response->has_status()) {
    if (watch_handler_ != nullptr) watch_handler_->handle_read_only_partition(partition_id);
    co_return response;
  }
  for (const uint64_t change_id : request.acknowledged_change_ids()) {
    session.received_change_ids.erase(change_id);
    session.relay_ids_by_change_id.erase(change_id);
  }
  // deliver_update() checks the registration id of its own responses.
  request.sequence() != 0 ? handle_status(response->status())
                          : handle_notification(response->status());
  session.is_relayed = response->is_relayed();
  if (session.is_relayed && !std::exchange(session.is_polling, true)) {
    tasks_.spawn(poll_status(partition_id));
  }
  co_return response;
}

void SessionSet::start_renewal(NodeId node_id) {
  proto::RenewSessionsRequest request;
  request.set_client_id(metadata_.get_client_id());
  for (auto& [partition_id, session] : sessions_) {
    if (session.connected_leader_id != node_id || !session.needs_renewals()) continue;
    session.last_renewal_time = runtime_.get_time();
    proto::SessionReference& reference = *request.add_sessions();
    reference.set_partition_id(partition_id);
    reference.set_registration_id(session.registration_id);
    // The node is probably unreachable.
    if (session.is_relayed) request_update(partition_id);
  }
  tasks_.spawn(send_renewal(node_id, std::move(request)));
}

// A session that the node does not renew is renewed by an update, which finds the leader.
Task<void> SessionSet::send_renewal(NodeId node_id, proto::RenewSessionsRequest request) {
  if (const std::optional<Peer> node = cluster_view_.find_peer(node_id)) {
    if (const auto response = co_await rpc_client_.call(*node, kRenewSessions, request,
                                                        runtime_.get_time() + kRenewalTimeout)) {
      for (const PartitionId partition_id : response->unknown_partition_ids()) {
        request_update(partition_id);
      }
      co_return;
    }
  }
  for (const proto::SessionReference& session : request.sessions()) {
    request_update(session.partition_id());
  }
}

Task<void> SessionSet::poll_status(PartitionId partition_id) {
  Session& session = sessions_.at(partition_id);
  proto::UpdateSessionRequest request;
  request.set_awaits_status(true);
  while (session.is_relayed && session.last_watch_time) {
    if (co_await send_request(partition_id, request)) continue;
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
  session.is_polling = false;
}

}  // namespace quorumfs
