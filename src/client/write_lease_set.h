#pragma once

#include <functional>
#include <map>

#include "client/claim_reporter.h"
#include "client/write_lease.h"
#include "client/write_lease_hold.h"
#include "io/runtime/task_scope.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

// The write leases of one client, and the choice of the mutations that request one.
class WriteLeaseSet {
 public:
  using MutationSender =
      std::function<Task<Result<proto::MutationResponse>>(proto::MutationRequest)>;

  // Without `is_enabled`, it requests no lease.
  WriteLeaseSet(RpcClient& rpc_client, GroupClient& group_client, DataPath& data_path,
                const ClaimReporter& claims, bool is_enabled);

  // `offset` may be kAppendOffset.
  bool can_append(FileHandle handle, uint64_t offset, uint64_t length) const;
  // The same, and the write is unlikely to wait for the partition.
  bool can_append_in_one_round(FileHandle handle, uint64_t offset, uint64_t length) const;
  // Returns null unless can_append().
  std::unique_ptr<WriteLease::Append> start_append(FileHandle handle, uint64_t offset,
                                                   uint64_t length);
  // See Client::hold_write_lease().
  std::unique_ptr<WriteLeaseHold> hold_lease(FileHandle handle, uint64_t offset);
  // Waits while a commit that requests a lease on the file is in flight.
  Task<void> wait_for_grant(InodeId inode_id, Deadline deadline);

  // Calls `send` once this client's lease on the inode that `request` changes has ended. A creation
  // or a commit may request a lease.
  // Errors: those of `send`; kUnavailable if the lease has not ended at `send_deadline`;
  // kCorruption for the first commit after a lease that has lost writes.
  Task<Result<proto::MutationResponse>> send_mutation(proto::MutationRequest request,
                                                      Deadline send_deadline, MutationSender send);

  bool has_lease_in_partition(PartitionId partition_id) const;
  // Returns the lease with InodeAttributes::write_lease_id if it is active here, or null.
  std::shared_ptr<WriteLease> find_active_lease(const proto::InodeAttributes& attributes) const;
  // Adds this client's acknowledged writes. Returns false if `attributes` may lack other writes.
  bool complete_attributes(proto::InodeAttributes& attributes) const;

  // See Client::claim_file() and Client::close_file().
  void record_claim(const FileClaim& claim);
  void close_file(InodeId inode_id);
  // Returns false if a lease has not ended at `deadline`. Its partition then recovers it.
  Task<bool> release_leases(Deadline deadline);

 private:
  // A file that this client has created or written recently.
  struct File {
    uint64_t generation = 0;
    // After this client's latest write without a lease, or at the end of its latest lease.
    uint64_t size = 0;
    // The latest write began at the previous `size`, so there is probably no other writer.
    bool is_sequential = false;
    TimePoint last_use_time;
    TimePoint backoff_end_time;
    // It doubles while the file's leases are recalled soon after their grants.
    Duration recall_backoff{0};
    // The commits in flight.
    size_t commit_count = 0;
    bool is_grant_pending = false;
    WaitQueue grant_finished;
    // Granted, and not known to have ended. One that has lost writes stays until the next commit.
    std::shared_ptr<WriteLease> lease;
  };

  std::shared_ptr<File> find_file(InodeId inode_id) const;
  std::shared_ptr<File> add_file(InodeId inode_id);
  std::shared_ptr<WriteLease> find_lease(InodeId inode_id) const;
  Task<Result<proto::MutationResponse>> send_creation(proto::MutationRequest request,
                                                      const MutationSender& send);
  Task<Result<proto::MutationResponse>> send_commit(proto::MutationRequest request,
                                                    const MutationSender& send);
  Task<Result<proto::MutationResponse>> send_with_lease_request(proto::MutationRequest request,
                                                                const MutationSender& send);
  Task<void> run_lease(std::shared_ptr<File> file, std::shared_ptr<WriteLease> lease);
  void handle_recall(const proto::WriteLeaseId& id);

  Runtime& runtime_;
  const ClaimReporter& claims_;
  const bool is_enabled_;
  std::map<PartitionId, Semaphore> renewal_slots_;
  const WriteLease::Context context_;
  prometheus::Counter& unleased_write_counter_;
  std::map<InodeId, std::shared_ptr<File>> files_;
  // By lease id, from the request to the end.
  std::map<uint64_t, std::shared_ptr<WriteLease>> leases_;
  // False while the files that this client creates stay empty.
  bool expects_writes_to_new_files_ = true;
  TimePoint next_sweep_time_;
  std::shared_ptr<void> recall_subscription_;
  TaskScope tasks_;
};

}  // namespace quorumfs
