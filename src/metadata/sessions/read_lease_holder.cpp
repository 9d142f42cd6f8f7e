#include "metadata/sessions/read_lease_holder.h"

#include "protocol/read_lease_methods.h"

namespace quorumfs {

ReadLeaseHolder::ReadLeaseHolder(Runtime& runtime, RpcServer& rpc_server, PartitionId partition_id)
    : runtime_(runtime),
      partition_id_(partition_id),
      session_id_(runtime.get_random() | 1),
      notification_callback_([this, &rpc_server] {
        rpc_server.send_notification(connection_id_, kRecallReadLeases, make_status());
      }) {}

void ReadLeaseHolder::renew_leases(uint64_t connection_id) {
  connection_id_ = std::max(connection_id_, connection_id);
  renewal_time_ = runtime_.get_time();
}

proto::ReadLeaseStatus ReadLeaseHolder::make_status() const {
  proto::ReadLeaseStatus status;
  status.set_partition_id(partition_id_);
  status.set_session_id(session_id_);
  status.set_recall_count(recall_count_);
  status.mutable_recalled_inode_ids()->Add(unreleased_inode_ids_.begin(),
                                           unreleased_inode_ids_.end());
  return status;
}

uint64_t ReadLeaseHolder::add_recall(InodeId inode_id, TimePoint expiry_time) {
  unreleased_inode_ids_.push_back(inode_id);
  if (expiry_time > runtime_.get_time()) runtime_.schedule_when_idle(notification_callback_);
  return ++recall_count_;
}

void ReadLeaseHolder::record_release(const proto::ReadLeaseRequest& request) {
  const uint64_t count = request.released_count();
  if (request.session_id() != session_id_ || count <= released_count_) return;
  if (count <= recall_count_) {
    unreleased_inode_ids_.erase(unreleased_inode_ids_.begin(),
                                unreleased_inode_ids_.begin() + (count - released_count_));
  } else if (count != kAllRecalls) {
    return;
  }
  released_count_ = count;
  released_.notify_all();
}

Task<bool> ReadLeaseHolder::wait_for_release(uint64_t recall_count, Deadline deadline) {
  return released_.wait_until([this, recall_count] { return released_count_ >= recall_count; },
                              deadline);
}

bool ReadLeaseHolder::has_ended() const { return released_count_ == kAllRecalls; }

}  // namespace quorumfs
