#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <vector>

#include "io/runtime/sync.h"
#include "protocol/session_methods.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// A leader's side of its session with one client: the channel for the recalls of read leases and
// the changes of watched files. See docs/design/sessions.md.
class ClientSession {
 public:
  ClientSession(Runtime& runtime, RpcServer& rpc_server, PartitionId partition_id);

  // Notifications go to the newest of these connections.
  void record_connection(uint64_t connection_id);
  uint64_t get_connection_id() const { return connection_id_; }
  proto::ReadLeaseStatus make_lease_status() const;
  // For a response. It has all unacknowledged changes, because their connection may have closed.
  proto::SessionStatus report_status();
  // Waits until there is something that no response has had.
  Task<bool> wait_for_unreported_status(Deadline deadline);

  // Excludes the inode from later renewals, and returns the number of recalls so far. The client is
  // notified only if its lease lasts beyond now, until `expiry_time`.
  uint64_t add_recall(InodeId inode_id, TimePoint expiry_time);
  // Ignores a request of another session.
  void record_release(const proto::ReadLeaseRequest& request);
  Task<bool> wait_for_release(uint64_t recall_count, Deadline deadline);
  size_t get_unreleased_count() const { return unreleased_inode_ids_.size(); }
  bool has_released_all_leases() const { return released_count_ == kAllRecalls; }

  // The next response or notification has the change.
  void add_change(const std::shared_ptr<const proto::WatchNotification>& change);
  void schedule_notification();
  void acknowledge_change(uint64_t change_id);
  bool is_change_acknowledged(uint64_t change_id) const { return !changes_.contains(change_id); }
  bool has_unacknowledged_changes() const { return !changes_.empty(); }
  // Returns whether another change of the same file is unacknowledged.
  bool has_other_change(const proto::WatchNotification& change) const;
  // Notified after each release and acknowledgement.
  WaitQueue& get_progress_queue() { return progressed_; }

  uint64_t get_registration_id() const { return registration_id_; }
  // Drops the unacknowledged changes, and tells the client to register again.
  void reset_registration();

  TimePoint renewal_time;
  // Of the last read that has renewed the leases.
  TimePoint lease_renewal_time;
  // Of the last response that has started or renewed the leases of watches.
  TimePoint confirmation_time;
  // A change has timed out, and the watches stay only until those leases have ended.
  bool is_revoked = false;
  absl::btree_set<FileHandle> watched_files;
  // The highest UpdateSessionRequest::sequence.
  uint64_t update_sequence = 0;
  // The client has sent an UpdateSessionRequest since the last reset.
  bool is_registered = false;

 private:
  proto::SessionStatus make_status() const;

  Runtime& runtime_;
  const PartitionId partition_id_;
  const uint64_t session_id_;
  uint64_t registration_id_;
  uint64_t connection_id_ = 0;
  uint64_t recall_count_ = 0;
  uint64_t released_count_ = 0;
  // Of the last recalls.
  std::vector<InodeId> unreleased_inode_ids_;
  // The unacknowledged ones, by change id.
  std::map<uint64_t, std::shared_ptr<const proto::WatchNotification>> changes_;
  std::vector<std::shared_ptr<const proto::WatchNotification>> unsent_changes_;
  bool has_unreported_status_ = false;
  WaitQueue progressed_;
  Callback notification_callback_;
};

}  // namespace quorumfs
