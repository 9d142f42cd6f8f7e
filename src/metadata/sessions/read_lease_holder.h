#pragma once

#include <vector>

#include "io/runtime/sync.h"
#include "proto/read_lease.pb.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// A leader's side of one client's lease session: its last renewal and its recalls.
class ReadLeaseHolder {
 public:
  ReadLeaseHolder(Runtime& runtime, RpcServer& rpc_server, PartitionId partition_id);

  // The caller must answer with make_status(). Later recalls go to `connection_id`.
  void renew_leases(uint64_t connection_id);
  TimePoint get_renewal_time() const { return renewal_time_; }
  proto::ReadLeaseStatus make_status() const;

  // Excludes the inode from later renewals, and returns the number of recalls so far. The client is
  // notified only if its lease lasts beyond now, until `expiry_time`.
  uint64_t add_recall(InodeId inode_id, TimePoint expiry_time);
  // Ignores a request of another session.
  void record_release(const proto::ReadLeaseRequest& request);
  Task<bool> wait_for_release(uint64_t recall_count, Deadline deadline);
  size_t get_unreleased_count() const { return unreleased_inode_ids_.size(); }
  bool has_ended() const;

 private:
  Runtime& runtime_;
  const PartitionId partition_id_;
  const uint64_t session_id_;
  uint64_t connection_id_ = 0;
  TimePoint renewal_time_;
  uint64_t recall_count_ = 0;
  uint64_t released_count_ = 0;
  // Of the last recalls.
  std::vector<InodeId> unreleased_inode_ids_;
  WaitQueue released_;
  Callback notification_callback_;
};

}  // namespace quorumfs
