#pragma once

#include <map>

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// The branches that a partition runs for other partitions' transactions. Requests may be repeated
// or arrive late, so a finished branch is remembered until its coordinator reports it complete.
class TransactionParticipant {
 public:
  explicit TransactionParticipant(PartitionTables& tables);

  // Errors: kConflict, or the result of the mutation.
  Result<proto::BranchResponse> prepare_branch(const proto::PrepareBranchRequest& request);
  // Aborting an unknown branch prevents its preparation. Committing one, whose preparation a
  // recovery has undone, removes no link.
  proto::BranchResponse finish_branch(const proto::FinishBranchRequest& request);

 private:
  // Forgets the branches that `header` reports complete. Returns false if its own is one of them.
  bool raise_watermark(const proto::BranchHeader& header);
  void save_record(LockOwner owner, const proto::BranchRecord& record);

  PartitionTables& tables_;
  std::map<LockOwner, proto::BranchRecord> records_;
  // By coordinator: all of its lower branches are complete.
  std::map<PartitionId, uint64_t> watermarks_;
};

}  // namespace quorumfs
