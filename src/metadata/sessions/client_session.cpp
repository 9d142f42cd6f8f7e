#include "metadata/sessions/client_session.h"

namespace quorumfs {

ClientSession::ClientSession(Runtime& runtime, RpcServer& rpc_server, PartitionId partition_id)
    : renewal_time(runtime.get_time()),
      runtime_(runtime),
      partition_id_(partition_id),
      session_id_(runtime.get_random() | 1),
      registration_id_(session_id_),
      notification_callback_([this, &rpc_server] {
        proto::SessionStatus status = make_status();
        for (const auto& change : std::exchange(unsent_changes_, {}))
          *status.add_changes() = *change;
        rpc_server.send_notification(connection_id_, kNotifySession, status);
      }) {}

void ClientSession::record_connection(uint64_t connection_id) {
  connection_id_ = std::max(connection_id_, connection_id);
}

proto::ReadLeaseStatus ClientSession::make_lease_status() const {
  proto::ReadLeaseStatus status;
  status.set_partition_id(partition_id_);
  status.set_session_id(session_id_);
  status.set_recall_count(recall_count_);
  status.mutable_recalled_inode_ids()->Add(unreleased_inode_ids_.begin(),
                                           unreleased_inode_ids_.end());
  return status;
}

proto::SessionStatus ClientSession::make_status() const {
  proto::SessionStatus status;
  *status.mutable_leases() = make_lease_status();
  status.set_registration_id(registration_id_);
  return status;
}

proto::SessionStatus ClientSession::report_status() {
  proto::SessionStatus status = make_status();
  for (const auto& [change_id, change] : changes_) *status.add_changes() = *change;
  has_unreported_status_ = false;
  return status;
}

Task<bool> ClientSession::wait_for_unreported_status(Deadline deadline) {
  return progressed_.wait_until([this] { return has_unreported_status_; }, deadline);
}

void ClientSession::schedule_notification() {
  has_unreported_status_ = true;
  progressed_.notify_all();
  runtime_.schedule_when_idle(notification_callback_);
}

uint64_t ClientSession::add_recall(InodeId inode_id, TimePoint expiry_time) {
  if (has_released_all_leases()) return recall_count_;
  unreleased_inode_ids_.push_back(inode_id);
  if (expiry_time > runtime_.get_time()) schedule_notification();
  return ++recall_count_;
}

void ClientSession::record_release(const proto::ReadLeaseRequest& request) {
  const uint64_t count = request.released_count();
  if (request.session_id() != session_id_ || count <= released_count_) return;
  if (count <= recall_count_) {
    unreleased_inode_ids_.erase(unreleased_inode_ids_.begin(),
                                unreleased_inode_ids_.begin() + (count - released_count_));
  } else if (count != kAllRecalls) {
    return;
  }
  released_count_ = count;
  progressed_.notify_all();
}

Task<bool> ClientSession::wait_for_release(uint64_t recall_count, Deadline deadline) {
  return progressed_.wait_until([this, recall_count] { return released_count_ >= recall_count; },
                                deadline);
}

void ClientSession::add_change(const std::shared_ptr<const proto::WatchNotification>& change) {
  changes_.emplace(change->change_id(), change);
  unsent_changes_.push_back(change);
}

void ClientSession::acknowledge_change(uint64_t change_id) {
  if (const auto change = changes_.extract(change_id)) {
    std::erase(unsent_changes_, change.mapped());
    progressed_.notify_all();
  }
}

bool ClientSession::has_other_change(const proto::WatchNotification& change) const {
  return std::ranges::any_of(changes_, [&](const auto& entry) {
    return entry.first != change.change_id() &&
           entry.second->changed_file().inode_id() == change.changed_file().inode_id();
  });
}

void ClientSession::reset_registration() {
  registration_id_ = runtime_.get_random() | 1;
  is_registered = false;
  is_revoked = false;
  changes_.clear();
  unsent_changes_.clear();
  progressed_.notify_all();
  if (!std::exchange(watched_files, {}).empty()) schedule_notification();
}

}  // namespace quorumfs
