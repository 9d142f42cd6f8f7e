// A partition without a majority blocks only the entries and files that involve it.
#include "client/lock_manager.h"
#include "partition_outage_fixture.h"

namespace quorumfs {
namespace {

using PartitionOutageTest = PartitionOutageFixture;

class CommittingTransactionTest : public PartitionOutageFixture,
                                  public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(WaitsForSettlement, CommittingTransactionTest, testing::Bool());

TEST_P(CommittingTransactionTest, ItsClientKeepsItsLocksAndUsesOtherFiles) {
  const FileHandle linked_file =
      write_new_file(*first, create_directory_in(kFailingPartitionId), "linked", "text");
  const std::unique_ptr<Client> client =
      cluster.connect_client("client", {.waits_for_settlement = GetParam()});
  const FileLock lock{.type = LockType::kExclusive};
  ASSERT_TRUE(is_ok(run(*client, client->get_lock_manager().set_lock(file.inode_id, lock))));
  simulator.run_for(1s);
  std::optional<Result<FileAttributes>> result;
  TaskScope scope(client->get_runtime());
  scope.spawn(detail::store_result(
      client->create_hard_link(linked_file.inode_id, kRootInodeId, "link"), result));
  run_until_decided(kHealthyPartitionId);
  pause_failing_partition(/*includes_leader=*/true);
  simulator.run_for(25s);

  EXPECT_TRUE(is_error(run(*second, second->get_lock_manager().set_lock(file.inode_id, lock)),
                       ErrorCode::kWouldBlock));
  ASSERT_TRUE(is_ok(append_text(*client, "a")));
  EXPECT_EQ(read_text(*client), "a");
  EXPECT_TRUE(
      is_error(run(*client, client->look_up_entry(kRootInodeId, "link")), ErrorCode::kUnavailable));
  resume_failing_partition();
  ASSERT_TRUE(result.has_value());
  EXPECT_TRUE(GetParam() ? is_ok(*result) : is_error(*result, ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(get_value(run(*client, client->look_up_entry(kRootInodeId, "link"))).link_count, 2);
}

TEST_F(PartitionOutageTest, AbortedBranchesDoNotExhaustTheLimitOfAHealthyParticipant) {
  const InodeId failing_id = create_directory_in(kFailingPartitionId);
  const InodeId target_id = create_directory_in(2);
  // Each attempt of these prepares the target's entry, and then fails at the inode.
  std::vector<Task<Result<void>>> renames;
  for (size_t index = 0; index < TransactionCoordinator::kMaxBranchCount / 4; ++index) {
    const std::string name = std::to_string(index);
    get_value(run(*first, first->create_file(failing_id, name, CreateMode::kExclusive)));
    ASSERT_TRUE(is_ok(run(*first, first->rename_entry(failing_id, name, kRootInodeId, name))));
    renames.push_back(first->rename_entry(kRootInodeId, name, target_id, name));
  }
  pause_failing_partition(/*includes_leader=*/true);
  run(*first, run_all(std::move(renames)));
  EXPECT_TRUE(is_ok(run(*second, second->rename_entry(kRootInodeId, "file", target_id, "file"))));
}

}  // namespace
}  // namespace quorumfs
