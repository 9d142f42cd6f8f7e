#include "metadata/sessions/client_session_table.h"

namespace quorumfs {
namespace {

constexpr Duration kRegistrationTimeout = 3 * kSessionRenewalInterval;

}  // namespace

ClientSessionTable::ClientSessionTable(Runtime& runtime, RpcServer& rpc_server,
                                       SessionRegistry& registry, PartitionId partition_id)
    : runtime_(runtime),
      rpc_server_(rpc_server),
      registry_(registry),
      partition_id_(partition_id) {}

ClientSessionTable::~ClientSessionTable() {
  // Without a registration id, the status makes a watcher search for the next leader.
  proto::SessionStatus status;
  status.mutable_leases()->set_partition_id(partition_id_);
  for (const auto& [client_id, entry] : entries_) {
    registry_.remove_session(client_id, partition_id_);
    if (entry.session->watched_files.empty()) continue;
    rpc_server_.send_notification(entry.session->get_connection_id(), kNotifySession, status);
    entry.session->reset_registration();
  }
}

std::shared_ptr<ClientSession> ClientSessionTable::find_session(uint64_t client_id) const {
  const auto found = entries_.find(client_id);
  return found == entries_.end() ? nullptr : found->second.session;
}

ClientSession& ClientSessionTable::renew_session(uint64_t client_id) {
  std::shared_ptr<ClientSession>& session = entries_[client_id].session;
  if (!session) session = std::make_shared<ClientSession>(runtime_, rpc_server_, partition_id_);
  session->renewal_time = runtime_.get_time();
  return *session;
}

ClientSession& ClientSessionTable::update_session(const proto::UpdateSessionRequest& request,
                                                  uint64_t connection_id) {
  const uint64_t client_id = request.client_id();
  ClientSession& session = renew_session(client_id);
  session.record_connection(connection_id);
  session.record_release(request.leases());
  for (const uint64_t change_id : request.acknowledged_change_ids()) {
    session.acknowledge_change(change_id);
  }
  if (!session.has_unacknowledged_changes() && !session.is_revoked)
    revocations_.remove_awaited_client(client_id);
  entries_.at(client_id).revocation_time.reset();
  session.update_sequence = std::max(session.update_sequence, request.sequence());
  if (const uint64_t holder_id = request.claim_holder_id();
      holder_id != 0 && request.sequence() == session.update_sequence) {
    client_ids_by_claim_holder_id_.erase(
        std::exchange(entries_.at(client_id).claim_holder_id, holder_id));
    client_ids_by_claim_holder_id_[holder_id] = client_id;
  }
  session.is_registered = true;
  registry_.add_session(client_id, partition_id_, session.get_registration_id(),
                        session.get_connection_id());
  return session;
}

void ClientSessionTable::reset_registration(uint64_t client_id) {
  ClientSession& session = *entries_.at(client_id).session;
  session.renewal_time = get_renewal_time(client_id);
  registry_.remove_session(client_id, partition_id_);
  if (!session.watched_files.empty()) revocations_.add_revocation(client_id);
  revocations_.remove_awaited_client(client_id);
  session.reset_registration();
}

bool ClientSessionTable::end_watch_leases(uint64_t client_id, TimePoint check_time,
                                          Duration watch_timeout) {
  Entry& entry = entries_.at(client_id);
  if (entry.session->watched_files.empty()) return true;
  if (!entry.revocation_time) {
    revocations_.add_revocation(client_id);
    entry.revocation_time = runtime_.get_time();
  }
  return check_time >= *entry.revocation_time + watch_timeout;
}

TimePoint ClientSessionTable::get_renewal_time(uint64_t client_id) const {
  const std::shared_ptr<ClientSession> session = find_session(client_id);
  if (!session) return {};
  return std::max(session->renewal_time, registry_.get_renewal_time(client_id, partition_id_));
}

TimePoint ClientSessionTable::get_claim_renewal_time(uint64_t holder_id) const {
  const auto found = client_ids_by_claim_holder_id_.find(holder_id);
  return found == client_ids_by_claim_holder_id_.end() ? TimePoint()
                                                       : get_renewal_time(found->second);
}

Task<void> ClientSessionTable::expire_sessions(std::function<void(uint64_t)> handle_timeout,
                                               Duration watch_timeout, Duration retention) {
  while (true) {
    registry_.confirm_leadership(partition_id_, runtime_.get_time() + kRegistrationTimeout);
    // After a pause of this process, renewals may be waiting in its sockets.
    const TimePoint check_time = runtime_.get_time() + kSessionRenewalInterval;
    co_await runtime_.sleep_until(check_time);
    std::erase_if(entries_, [&](const auto& item) {
      const Duration silence = check_time - get_renewal_time(item.first);
      if (silence <= kRegistrationTimeout - kSessionRenewalInterval ||
          !end_watch_leases(item.first, check_time, watch_timeout) ||
          silence <= kRegistrationTimeout) {
        return false;
      }
      if (item.second.session->is_registered) handle_timeout(item.first);
      if (silence <= retention) return false;
      client_ids_by_claim_holder_id_.erase(item.second.claim_holder_id);
      return true;
    });
  }
}

}  // namespace quorumfs
