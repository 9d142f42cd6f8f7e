#pragma once

#include "metadata/partition_service.h"

namespace quorumfs {

// Finishes the transactions that a partition coordinates, on its leader. It acts only on committed
// records, so a new leader continues wherever the previous one stopped. It aborts an undecided
// transaction whose caller no longer waits, which could otherwise undo later changes in other
// partitions.
class TransactionDriver {
 public:
  explicit TransactionDriver(PartitionService& partition);

  // Runs until it is cancelled.
  Task<void> drive_transactions();

 private:
  Task<void> drive_transaction(uint64_t transaction_id);
  // Retries until `command` is applied. Turns it into an abort once the caller no longer waits.
  Task<void> propose_outcome(proto::SessionHeader session, proto::PartitionCommand command);
  // Each returns the command that reports its outcome.
  Task<proto::PartitionCommand> prepare_last_branch(proto::CoordinatorRecord record);
  Task<proto::PartitionCommand> finish_branches(proto::CoordinatorRecord record);
  // Retries until the participant answers.
  Task<proto::BranchResponse> finish_branch(PartitionId partition_id,
                                            proto::FinishBranchRequest request);

  Replica& replica_;
  Runtime& runtime_;
  PartitionService& partition_;
  GroupClient& group_client_;
};

}  // namespace quorumfs
