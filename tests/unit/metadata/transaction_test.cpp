// Delivers the messages of one transaction by hand, to test repeated and late ones.
#include "test_partition.h"

namespace quorumfs {
namespace {

// Partition 0 coordinates, and partition 1 participates.
class TransactionTest : public PartitionTest {
 protected:
  // Begins `request`, and returns the preparation of its first branch.
  proto::PartitionCommand begin(const proto::MutationRequest& request) {
    ++sequence;
    pending_request = add_session(request, 1, sequence, sequence);
    EXPECT_TRUE(is_error(apply_mutation(pending_request), ErrorCode::kOutcomeUnknown));
    proto::PartitionCommand command;
    *command.mutable_prepare_branch()->mutable_header() = make_header();
    *command.mutable_prepare_branch()->mutable_transaction() = get_record().transaction();
    return command;
  }

  void deliver_prepare(const proto::PartitionCommand& prepare) {
    proto::PartitionCommand command;
    proto::AdvanceTransaction& advance = *command.mutable_advance_transaction();
    advance.set_transaction_id(get_record().transaction_id());
    advance.set_branch_id(prepare.prepare_branch().header().branch_id());
    *advance.mutable_steps() = get_value(participant.apply<proto::BranchResponse>(prepare)).steps();
    get_value(apply(command));
    get_value(apply(command));
  }

  proto::PartitionCommand make_finish() {
    proto::PartitionCommand command;
    proto::FinishBranchRequest& finish = *command.mutable_finish_branch();
    *finish.mutable_header() = make_header();
    finish.set_is_committed(get_record().state() == proto::CoordinatorRecord::COMMITTING);
    *finish.mutable_transaction() = get_record().transaction();
    auto& steps = *finish.mutable_transaction()->mutable_steps();
    steps.erase(std::remove_if(steps.begin(), steps.end(),
                               [](const auto& step) { return step.branch_id() == 0; }),
                steps.end());
    return command;
  }

  // Returns the result of the mutation.
  Result<proto::MutationResponse> deliver_finish() {
    proto::PartitionCommand command;
    proto::CompleteTransaction& complete = *command.mutable_complete_transaction();
    complete.set_transaction_id(get_record().transaction_id());
    *complete.mutable_steps() =
        get_value(participant.apply<proto::BranchResponse>(make_finish())).steps();
    get_value(apply(command));
    return apply_mutation(pending_request);
  }

  proto::InodeAttributes run_transaction(const proto::MutationRequest& request) {
    deliver_prepare(begin(request));
    return get_value(deliver_finish()).attributes();
  }

  const proto::CoordinatorRecord& get_record() {
    return get_partition().get_coordinator().get_records().begin()->second;
  }
  proto::BranchHeader make_header() {
    return get_partition().get_coordinator().make_branch_header(get_record().branches(0));
  }
  size_t count_blocking_locks() const {
    return get_tables().key_locks.list_blocking_locks("A", "Z").size();
  }
  Result<proto::MutationResponse> abort_mutation() {
    return apply_mutation(add_session(make_abort(), 1, sequence, sequence));
  }

  void SetUp() override { inode_partition_id = 1; }

  TestPartition participant{1};
  uint64_t sequence = 0;
  proto::MutationRequest pending_request;
};

TEST_F(TransactionTest, RemoteCreateHasItsResultAtTheDecision) {
  const proto::PartitionCommand prepare = begin(make_create(kRootInodeId, "remote"));
  get_value(participant.apply<proto::BranchResponse>(prepare));
  deliver_prepare(prepare);
  const InodeId inode_id = get_value(apply_mutation(pending_request)).attributes().inode_id();
  EXPECT_EQ(get_value(look_up(kRootInodeId, "remote")).inode_id(), inode_id);
  EXPECT_EQ(participant.get_inode(inode_id).link_count(), 1);
  EXPECT_EQ(participant.get_statistics().file_count(), 1);
}

TEST_F(TransactionTest, RemoteUnlinkHasNoResultAndBlocksReadersUntilTheInodeIsDead) {
  const proto::InodeAttributes remote = run_transaction(make_create(kRootInodeId, "remote"));
  const proto::PartitionCommand prepare = begin(make_remove(kRootInodeId, "remote"));
  EXPECT_EQ(count_blocking_locks(), 0);
  deliver_prepare(prepare);
  restart();
  participant.restart();
  EXPECT_EQ(count_blocking_locks(), 1);
  EXPECT_TRUE(is_error(abort_mutation(), ErrorCode::kOutcomeUnknown));
  EXPECT_TRUE(is_error(mutate(make_remove(kRootInodeId, "remote")), ErrorCode::kConflict));
  EXPECT_TRUE(is_ok(participant.mutate(make_append(remote, make_extent(1)))));

  EXPECT_EQ(get_value(deliver_finish()).attributes().inode_id(), remote.inode_id());
  EXPECT_TRUE(
      is_error(participant.mutate(make_append(remote, make_extent(1))), ErrorCode::kFileGone));
  EXPECT_TRUE(is_error(look_up(kRootInodeId, "remote"), ErrorCode::kNotFound));
  EXPECT_EQ(count_blocking_locks(), 0);
}

TEST_F(TransactionTest, RepeatedPrepareAndFinishApplyOnce) {
  const InodeId inode_id = run_transaction(make_create(kRootInodeId, "remote")).inode_id();
  const proto::PartitionCommand prepare = begin(make_link(kRootInodeId, "link", inode_id));
  deliver_prepare(prepare);
  const proto::PartitionCommand finish = make_finish();
  const auto repeat_messages = [&] {
    get_value(participant.apply<proto::BranchResponse>(finish));
    participant.restart();
    EXPECT_TRUE(is_error(participant.apply<proto::BranchResponse>(prepare), ErrorCode::kConflict));
    get_value(participant.apply<proto::BranchResponse>(finish));
    EXPECT_EQ(participant.get_inode(inode_id).link_count(), 2);
  };
  repeat_messages();
  EXPECT_EQ(get_value(deliver_finish()).attributes().link_count(), 2);
  // This lets the participant forget the earlier branches.
  run_transaction(make_create(kRootInodeId, "other"));
  EXPECT_EQ(participant.store.count_keys(keys::kBranchTag), 1);
  repeat_messages();
}

TEST_F(TransactionTest, DirectorySizeIsExactAfterARecoveryUndoesThePreparation) {
  const InodeId directory_id = run_transaction(make_mkdir(kRootInodeId, "remote")).inode_id();
  participant.mutate_inode(make_create(directory_id, "target"));
  participant.restart();
  const MemoryGroupStore::Records surviving_records = participant.store.contents.get_records();
  participant.mutate_inode(make_remove(directory_id, "target"));
  deliver_prepare(begin(make_rename(kRootInodeId, "file", directory_id, "target")));

  TestPartition recovered(1);
  for (const auto& [key, value] : surviving_records) recovered.store.put(key, value);
  recovered.restart();
  get_value(recovered.apply<proto::BranchResponse>(make_finish()));
  EXPECT_EQ(get_value(recovered.look_up(directory_id, "target")).inode_id(), file.inode_id());
  EXPECT_EQ(recovered.get_inode(directory_id).size(), 1);
}

TEST_F(TransactionTest, AbortDeletesAPreparedInode) {
  get_value(participant.apply<proto::BranchResponse>(begin(make_mkdir(kRootInodeId, "remote"))));
  EXPECT_TRUE(is_error(abort_mutation(), ErrorCode::kAborted));
  EXPECT_TRUE(is_error(deliver_finish(), ErrorCode::kAborted));
  EXPECT_EQ(participant.store.count_keys(keys::kInodeTag), 0);
  EXPECT_EQ(store.count_keys(keys::kCoordinatorTag), 0);
}

TEST_F(TransactionTest, PrepareThatArrivesAfterItsAbortIsRefused) {
  const proto::PartitionCommand prepare = begin(make_mkdir(kRootInodeId, "remote"));
  EXPECT_TRUE(is_error(abort_mutation(), ErrorCode::kAborted));
  EXPECT_TRUE(is_error(deliver_finish(), ErrorCode::kAborted));
  EXPECT_TRUE(is_error(participant.apply<proto::BranchResponse>(prepare), ErrorCode::kConflict));
  EXPECT_EQ(participant.store.count_keys(keys::kInodeTag), 0);
}

TEST_F(TransactionTest, DirectoryRemovalAndAnEntryInItExcludeEachOther) {
  const InodeId directory_id = run_transaction(make_mkdir(kRootInodeId, "remote")).inode_id();
  get_value(
      participant.apply<proto::BranchResponse>(begin(make_remove(kRootInodeId, "remote", true))));
  EXPECT_TRUE(is_error(participant.mutate(make_create(directory_id, "a")), ErrorCode::kConflict));
  EXPECT_TRUE(is_error(abort_mutation(), ErrorCode::kAborted));
  EXPECT_TRUE(is_error(deliver_finish(), ErrorCode::kAborted));

  participant.inode_partition_id = 2;
  EXPECT_TRUE(
      is_error(participant.apply_mutation(add_session(make_mkdir(directory_id, "a"), 2, 1, 1)),
               ErrorCode::kOutcomeUnknown));
  const proto::PartitionCommand prepare = begin(make_remove(kRootInodeId, "remote", true));
  EXPECT_TRUE(is_error(participant.apply<proto::BranchResponse>(prepare), ErrorCode::kConflict));
}

}  // namespace
}  // namespace quorumfs
