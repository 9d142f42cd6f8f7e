#include "test_partition.h"

namespace quorumfs {
namespace {

proto::NamespaceRepairState make_repair_state(uint64_t repair_id, uint64_t completed_repair_id) {
  proto::NamespaceRepairState state;
  state.set_repair_id(repair_id);
  state.set_completed_repair_id(completed_repair_id);
  return state;
}

class RepairTest : public PartitionTest {
 protected:
  Result<proto::CorrectNamespaceResponse> set_link_count(uint64_t repair_id, uint32_t link_count) {
    proto::PartitionCommand command;
    proto::CorrectNamespaceRequest& request = *command.mutable_correct_namespace();
    *request.mutable_state() = make_repair_state(repair_id, 0);
    request.set_inode_id(file.inode_id());
    request.set_link_count(link_count);
    return apply<proto::CorrectNamespaceResponse>(command);
  }

  Result<proto::MutationResponse> remove_file(const proto::NamespaceRepairState& proposer_state,
                                              uint64_t sequence = 1) {
    proto::PartitionCommand command;
    *command.mutable_namespace_repair() = proposer_state;
    proto::MutationRequest& request = *command.mutable_mutation();
    request.mutable_session()->set_client_id(kClientId + 1);
    request.mutable_session()->set_sequence(sequence);
    request.mutable_remove_entry()->set_directory_id(kRootInodeId);
    request.mutable_remove_entry()->set_name("file");
    return apply<proto::MutationResponse>(command);
  }

  // Returns the removal of a name of `file` in partition 1, whose entry step is prepared.
  proto::Transaction make_remote_removal() const {
    proto::Transaction transaction;
    transaction.mutable_request()->mutable_remove_entry()->set_directory_id(make_inode_id(1, 2));
    proto::TransactionStep& step = *transaction.add_steps();
    step.set_partition_id(1);
    step.mutable_old_entry()->set_inode_id(file.inode_id());
    step.mutable_old_entry()->set_file_type(S_IFREG);
    return transaction;
  }
};

TEST_F(RepairTest, RemovalFromALeaderWithAnOldMapIsRefusedUntilTheRepairCompletes) {
  ASSERT_TRUE(is_ok(set_link_count(20, 1)));
  restart();
  EXPECT_TRUE(has_error(remove_file(make_repair_state(10, 10)), ErrorCode::kBusy));
  EXPECT_TRUE(is_ok(look_up(kRootInodeId, "file")));
  EXPECT_TRUE(is_ok(remove_file(make_repair_state(20, 20), /*sequence=*/2)));
}

TEST_F(RepairTest, LateAttemptOfARefusedRemovalIsRefusedAfterTheRepair) {
  EXPECT_TRUE(has_error(remove_file(make_repair_state(20, 0)), ErrorCode::kBusy));
  EXPECT_TRUE(has_error(remove_file(make_repair_state(20, 20)), ErrorCode::kBusy));
}

TEST_F(RepairTest, RefusalInAnOldLogEntryStoresNoResult) {
  command_format = kLegacyPartitionCommandFormat;
  EXPECT_FALSE(remove_file(make_repair_state(20, 0)));
  EXPECT_TRUE(is_ok(remove_file(make_repair_state(20, 20))));
}

TEST_F(RepairTest, RecoveredPartitionRefusesTheBranchOfARemovalUntilTheRepairCompletes) {
  get_partition().apply_command(encode_fence_command(3, make_repair_state(20, 0)), {});
  restart();
  proto::PartitionCommand command;
  proto::PrepareBranchRequest& request = *command.mutable_prepare_branch();
  request.mutable_header()->set_coordinator_id(1);
  request.mutable_header()->set_branch_id(1);
  *request.mutable_transaction() = make_remote_removal();
  EXPECT_TRUE(has_error(apply<proto::BranchResponse>(command), ErrorCode::kBusy));
  *command.mutable_namespace_repair() = make_repair_state(20, 20);
  request.mutable_header()->set_branch_id(2);
  EXPECT_TRUE(is_ok(apply<proto::BranchResponse>(command)));
}

TEST_F(RepairTest, CommitOfARemovalWhosePreparationWasUndoneKeepsTheFile) {
  proto::PartitionCommand command;
  proto::FinishBranchRequest& request = *command.mutable_finish_branch();
  request.mutable_header()->set_coordinator_id(1);
  request.mutable_header()->set_branch_id(1);
  request.set_is_committed(true);
  *request.mutable_transaction()->mutable_request() = make_remote_removal().request();
  proto::TransactionStep& step = *request.mutable_transaction()->add_steps();
  step.set_kind(proto::TransactionStep::DROP_LINK);
  step.set_inode_id(file.inode_id());
  EXPECT_EQ(get_value(apply<proto::BranchResponse>(command)).steps_size(), 1);
  EXPECT_FALSE(get_tables().inodes.is_known_gone({file.inode_id(), 1}));
}

TEST_F(RepairTest, OrphanedBranchKeepsItsNewInodeAfterARecovery) {
  proto::PartitionCommand command;
  proto::PrepareBranchRequest& request = *command.mutable_prepare_branch();
  request.mutable_header()->set_coordinator_id(1);
  request.mutable_header()->set_branch_id(1);
  *request.mutable_transaction()->mutable_request() = make_create(make_inode_id(1, 2), "new");
  request.mutable_transaction()->add_steps()->set_partition_id(1);
  const InodeId inode_id = get_value(apply<proto::BranchResponse>(command)).steps(0).inode_id();
  get_partition().apply_command(encode_fence_command(3), {});
  restart();
  proto::BranchHeader& header = *command.mutable_finish_branch()->mutable_header();
  header.set_coordinator_id(1);
  header.set_lowest_active_branch_id(2);
  ASSERT_TRUE(is_ok(apply<proto::BranchResponse>(command)));
  EXPECT_FALSE(get_tables().inodes.is_known_gone({inode_id, 1}));
}

TEST_F(RepairTest, RepeatedRemovalGetsItsResultDuringARepair) {
  ASSERT_TRUE(is_ok(remove_file({})));
  EXPECT_TRUE(is_ok(remove_file(make_repair_state(20, 0))));
}

TEST_F(RepairTest, CorrectionOfASupersededOrCompletedRepairIsRefused) {
  ASSERT_TRUE(is_ok(set_link_count(20, 2)));
  EXPECT_TRUE(has_error(set_link_count(10, 3), ErrorCode::kConflict));
  ASSERT_TRUE(is_ok(remove_file(make_repair_state(20, 20))));
  EXPECT_TRUE(has_error(set_link_count(20, 2), ErrorCode::kConflict));
  EXPECT_EQ(get_inode(file.inode_id()).link_count(), 1);
}

}  // namespace
}  // namespace quorumfs
