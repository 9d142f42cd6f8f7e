#pragma once

#include <map>
#include <set>

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// The replicated half of the two-phase commits that a partition coordinates. A transaction that
// needs no other partition and no lease commits within its first command, and leaves no record.
// For the others, the leader's TransactionDriver sends the messages and reports the outcomes with
// further commands, each of which may be repeated or late.
class TransactionCoordinator {
 public:
  using Records = std::map<uint64_t, proto::CoordinatorRecord>;

  // Unfinished transactions whose last branch is at one participant, and in all.
  static constexpr size_t kMaxBranchCount = 1024;
  static constexpr size_t kMaxTransactionCount = 16384;

  explicit TransactionCoordinator(PartitionTables& tables);

  // A mutation's session result while its transaction is unfinished.
  static const std::string& get_pending_result();

  // The caller has reserved the request's session result. It is erased after a conflict, so that
  // the mutation can start again. Returns the encoded result: final, pending or kConflict.
  std::string begin_transaction(proto::Transaction transaction);
  void advance_transaction(const proto::AdvanceTransaction& command);
  void commit_after_leases(uint64_t transaction_id);
  void complete_transaction(const proto::CompleteTransaction& command);
  // Makes kAborted the result of the header's transaction, unless it is committing.
  void abort_mutation(const proto::SessionHeader& header);

  const Records& get_records() const { return records_; }
  // `branch` must belong to one of the records.
  proto::BranchHeader make_branch_header(const proto::Branch& branch) const;

 private:
  // These return the session's encoded result, or kConflict.
  std::string continue_preparing(proto::CoordinatorRecord& record);
  std::string decide_commit(proto::CoordinatorRecord& record);
  std::string decide_abort(proto::CoordinatorRecord& record, const Error& error);
  std::string publish_result(proto::CoordinatorRecord& record, std::string result);

  bool has_branch_capacity(const proto::CoordinatorRecord& record, PartitionId partition_id);
  Result<void> add_branch(proto::CoordinatorRecord& record, PartitionId partition_id);
  proto::CoordinatorRecord* find_record(uint64_t transaction_id,
                                        proto::CoordinatorRecord::State state);
  uint64_t allocate_id();
  void lock_local_steps(const proto::CoordinatorRecord& record);
  // Stores one of `records_`, or erases it if nothing is left to do.
  void save_record(const proto::CoordinatorRecord& record);

  PartitionTables& tables_;
  Records records_;
  std::map<PartitionId, std::set<uint64_t>> active_branch_ids_;
};

}  // namespace quorumfs
