#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "io/runtime/task_scope.h"
#include "metadata/sessions/client_session_table.h"
#include "metadata/state/partition.h"
#include "replication/replica.h"

namespace quorumfs {

// A directory in the response to a read, whose state allows a lease.
struct LeaseCandidate {
  InodeId inode_id = 0;
  // hash_entry_name() of the entry that the read looked up, or 0.
  uint64_t entry_hash = 0;
};

uint64_t hash_entry_name(InodeId directory_id, std::string_view name);

// Grants and recalls the read leases of one partition, for one term of its leader. It leases only
// inodes of the ReadLeaseTable, and removes an inode from the table once its leases have ended.
class ReadLeaseGrantor {
 public:
  ReadLeaseGrantor(Replica& replica, Partition& partition, ClientSessionTable& sessions,
                   Duration directory_lease_duration);
  ~ReadLeaseGrantor();

  // Recalls the leases of contended and unused inodes, until it is cancelled.
  Task<void> run_background_work();

  // Adds those of `candidates` to the table that it lacks. Returns true if it has quickly
  // replicated a new log entry for that, which is equivalent to a read barrier. The task may
  // outlive the grantor.
  Task<bool> add_to_table(const std::vector<LeaseCandidate>& candidates);
  // Call it after a read barrier that started at `start_time`.
  void record_barrier(TimePoint start_time);
  // Returns whether no leader can have changed any of `candidates`, because they are in the table
  // and a barrier has just passed.
  bool are_current(const std::vector<LeaseCandidate>& candidates) const;
  // Renews the client's leases, and grants those of `candidates` that are in the table. Requires
  // are_current() or a read barrier since the arrival of `request`. Returns nullopt if the client
  // has no session.
  std::optional<proto::ReadLeaseStatus> grant_leases(const proto::ReadLeaseRequest& request,
                                                     const std::vector<LeaseCandidate>& candidates,
                                                     uint64_t connection_id);

  // Returns the leased inode that the entry probably names, or 0.
  InodeId find_entry_inode(InodeId directory_id, std::string_view name) const;
  // Starts to end the inode's leases, if it has any. Returns true if a command that is proposed now
  // follows their end. Partition::get_read_lease_queue() is notified when that may have changed.
  bool recall_leases(InodeId inode_id);
  // Returns whether the inode is in the table, and no other client can have a lease on it.
  bool is_only_holder(InodeId inode_id, uint64_t client_id) const;
  // Like Replica::propose(), for a command with `keeps_read_leases`. Requires is_only_holder().
  // The inode gets no lease while the command may still apply. The task may outlive the grantor.
  Task<Result<std::string>> propose_holder_change(InodeId inode_id, std::string command,
                                                  Deadline deadline);

 private:
  struct LeasedInode {
    enum class State { kGranting, kRecalling, kRemoving };

    State state = State::kGranting;
    TimePoint grant_time;
    uint64_t entry_hash = 0;
    absl::btree_set<uint64_t> client_ids;
  };
  struct Addition {
    absl::flat_hash_set<InodeId> inode_ids;
    proto::PartitionCommand command;
    bool is_applied = false;
    Event finished;
  };

  struct HolderChange {
    Result<std::string> result = make_error(ErrorCode::kOutcomeUnknown, "the term has ended");
    Event finished;
  };
  using HolderChanges = std::multimap<InodeId, std::shared_ptr<HolderChange>>;

  const ReadLeaseTable& get_table() const { return partition_.get_tables().read_leases; }
  // Returns the fraction of the memory limits that is in use.
  double get_utilization() const;
  // Returns whether the table makes the next leader wait for a lease of this leader.
  bool is_recorded(const LeaseCandidate& candidate) const;
  bool may_grant(const LeaseCandidate& candidate) const;
  bool is_grantable(const LeaseCandidate& candidate) const;
  // The inode must be in the table.
  LeasedInode& get_leased_inode(InodeId inode_id);
  void add_lease(const LeaseCandidate& candidate, uint64_t client_id);

  static Task<bool> wait_for_addition(std::shared_ptr<Addition> addition, Deadline deadline);
  Task<void> propose_additions();
  Task<void> run_holder_change(HolderChanges::iterator position, std::string command,
                               Deadline deadline);
  Task<void> wait_for_holders(InodeId inode_id, Duration lease_duration);
  Task<void> propose_removals();
  Task<void> expire_unused_state();

  Runtime& runtime_;
  Replica& replica_;
  Partition& partition_;
  ClientSessionTable& sessions_;
  const Duration directory_lease_duration_;
  const uint64_t term_;
  // Every renewal by an earlier leader counts from before this time.
  const TimePoint start_time_;
  // No later leader had started by then.
  TimePoint barrier_time_;
  prometheus::Counter& grant_counter_;
  prometheus::Counter& recall_counter_;
  prometheus::Counter& timeout_counter_;

  absl::flat_hash_map<InodeId, LeasedInode> inodes_;
  // The sum of the sizes of LeasedInode::client_ids.
  size_t lease_count_ = 0;
  absl::flat_hash_map<uint64_t, InodeId> inode_ids_by_entry_hash_;
  absl::flat_hash_map<InodeId, TimePoint> backoff_end_times_;
  HolderChanges holder_changes_;
  // One addition is in the log at a time, so that batches grow with the load.
  std::shared_ptr<Addition> proposed_addition_;
  std::shared_ptr<Addition> next_addition_;
  std::vector<InodeId> released_inode_ids_;
  TaskScope tasks_;
};

}  // namespace quorumfs
