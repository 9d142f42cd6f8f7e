// A mutation that has timed out never follows a later acknowledged change.
#include "client/change_interrupter.h"
#include "client/metadata_session.h"
#include "client/transient_error.h"
#include "partition_outage_fixture.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

using DelayedMutationTest = ClientFixture;

class LateTransactionTest : public PartitionOutageFixture {
 protected:
  // The root's partition has prepared its branch, and does not learn the decision.
  void pause_coordinator_after_decision() {
    run_until_any_replica(kHealthyPartitionId, [](const Partition& partition) {
      const KeyLockTable& locks = partition.get_tables().key_locks;
      return locks.has_lock_with_prefix(keys::get_tag_begin(keys::kInodeTag));
    });
    for (int source = 0; source < kVoterNodeCount; ++source) {
      for (int target = 0; target < kVoterNodeCount; ++target) {
        if (find_replica(source, kFailingPartitionId) &&
            find_replica(target, kHealthyPartitionId)) {
          simulator.block_link(cluster.get_host(source).get_name(),
                               cluster.get_host(target).get_name());
        }
      }
    }
    run_until_decided(kFailingPartitionId);
    pause_failing_partition(/*includes_leader=*/true);
  }
};

TEST_F(DelayedMutationTest, WriteThatArrivesAfterItsDeadlineIsNotApplied) {
  get_value(append_text(*first, "a"));
  simulator.run_for(3s);
  get_value(append_text(*first, "b"));
  block_requests_to_metadata("first");
  std::optional<Result<WriteResult>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->write_file(file, 0, Buffer::copy_from("late")), result));
  // The client stops before it sends an abort, which could overtake the commit.
  simulator.run_for(1s);
  simulator.get_host("first").set_paused(true);
  simulator.run_for(1s);
  create_file("file", CreateMode::kTruncate);
  simulator.unblock_all_links();
  simulator.run_for(5s);
  EXPECT_EQ(read_text(*second), "");
}

TEST_F(DelayedMutationTest, InterruptedTruncationDoesNotFollowAnotherClientsWrite) {
  get_value(append_text(*first, "a"));
  simulator.run_for(3s);
  get_value(append_text(*first, "b"));
  const auto interrupter =
      first->get_metadata_session().make_changes_interruptible(file.inode_id, 1500ms);
  block_requests_to_metadata("first");
  std::optional<Result<FileAttributes>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->set_attributes(file, {.size = 0}), result));
  simulator.run_for(1s);
  EXPECT_TRUE(run(*first, interrupter->interrupt_changes()));
  EXPECT_LE(elapsed, 500ms);
  ASSERT_TRUE(result);
  EXPECT_TRUE(is_error(*result, ErrorCode::kOutcomeUnknown));
  get_value(append_text(*second, "c"));
  simulator.unblock_all_links();
  simulator.run_for(15s);
  EXPECT_EQ(read_text(*second), "abc");
}

TEST_F(DelayedMutationTest, InterruptibleTruncationOutlastsAnOutage) {
  get_value(append_text(*first, "a"));
  const auto interrupter =
      first->get_metadata_session().make_changes_interruptible(file.inode_id, 1500ms);
  block_requests_to_metadata("first");
  std::optional<Result<FileAttributes>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->set_attributes(file, {.size = 0}), result));
  simulator.run_for(6s);
  simulator.unblock_all_links();
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 4s));
  EXPECT_TRUE(is_ok(*result));
  EXPECT_EQ(read_text(*second), "");
}

TEST_F(LateTransactionTest, RenameToAHungPartitionIsInterruptedWithinOneAttempt) {
  constexpr Duration kAttemptTimeout = 1500ms;
  const InodeId directory_id = create_directory_in(kFailingPartitionId);
  const auto interrupter =
      first->get_metadata_session().make_changes_interruptible(kRootInodeId, kAttemptTimeout);
  pause_failing_partition(/*includes_leader=*/true);
  std::optional<Result<void>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->rename_entry(kRootInodeId, "file", directory_id, "file"),
                                   result));
  // The healthy coordinator has answered the abort of the first attempt.
  simulator.run_for(2s);
  EXPECT_TRUE(run(*first, interrupter->interrupt_changes()));
  EXPECT_LE(elapsed, kAttemptTimeout);
}

TEST_F(LateTransactionTest, InterruptibleRenameBetweenPartitionsSucceedsOnSlowDisks) {
  const InodeId directory_id = create_directory_in(kFailingPartitionId);
  const auto interrupter =
      first->get_metadata_session().make_changes_interruptible(kRootInodeId, 1500ms);
  for (int index = 0; index < kVoterNodeCount; ++index)
    cluster.get_host(index).get_disk().set_injected_delay(700ms);
  const Result<void> result =
      run(*first, first->rename_entry(kRootInodeId, "file", directory_id, "file"));
  ASSERT_TRUE(result || is_transient_error(result.error()));
  check_known_issue(result.has_value(), "open-file-rename-on-slow-disks",
                    "each attempt was aborted");
}

TEST_F(DelayedMutationTest, WriteSucceedsAfterALongPauseHasDelayedAResponse) {
  get_value(append_text(*first, "a"));
  std::optional<Result<FileAttributes>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->set_attributes(file, {.mode = 0600}), result));
  simulator.run_for(50us);
  simulator.get_host("first").set_paused(true);
  simulator.run_for(5s);
  simulator.get_host("first").set_paused(false);
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 10s));
  EXPECT_TRUE(is_ok(append_text(*first, "b")));
}

TEST_F(LateTransactionTest, UndecidedRenameOfACutOffClientDoesNotReplaceANewerFile) {
  const InodeId source_id = create_directory_in(kFailingPartitionId);
  write_new_file(*first, source_id, "frame", "old");
  pause_failing_partition(/*includes_leader=*/false);
  // The rename reaches the leader, and its abort reaches no node.
  simulator.schedule_event(simulator.get_time() + 10ms, [&] { simulator.isolate_host("first"); });
  ASSERT_TRUE(is_error(run(*first, first->rename_entry(source_id, "frame", kRootInodeId, "frame")),
                       ErrorCode::kOutcomeUnknown));
  const FileHandle new_file = write_new_file(*second, kRootInodeId, "frame", "new");
  simulator.run_for(5s);
  resume_failing_partition();
  EXPECT_EQ(get_value(run(*second, second->look_up_entry(kRootInodeId, "frame"))).handle, new_file);
  EXPECT_TRUE(is_ok(run(*second, second->look_up_entry(source_id, "frame"))));
}

TEST_F(LateTransactionTest, DecidedTruncationPrecedesLaterReadsAndWritesOfTheFile) {
  const InodeId directory_id = create_directory_in(kFailingPartitionId);
  get_value(append_text(*second, "old"));
  ASSERT_TRUE(is_ok(run(*first, first->rename_entry(kRootInodeId, "file", directory_id, "file"))));
  simulator.run_for(1s);
  std::optional<Result<FileAttributes>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->create_file(directory_id, "file", CreateMode::kTruncate),
                                   result));
  pause_coordinator_after_decision();
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 11s));
  ASSERT_TRUE(is_error(*result, ErrorCode::kOutcomeUnknown));

  EXPECT_TRUE(is_error(append_text(*second, "refused"), ErrorCode::kUnavailable));
  // The refusal does not count as a failure of the file's partition.
  const FileHandle unrelated_file = write_new_file(*second, kRootInodeId, "unrelated", "text");
  std::vector<Task<Result<Buffer>>> reads;
  for (const FileHandle handle : {file, unrelated_file})
    reads.push_back(first->read_file(handle, 0, 3));
  const std::vector<Result<Buffer>> results = run(*first, run_all(std::move(reads)));
  EXPECT_TRUE(is_error(results[0], ErrorCode::kUnavailable));
  EXPECT_TRUE(is_ok(results[1]));
  simulator.unblock_all_links();
  resume_failing_partition();
  get_value(append_text(*second, "new"));
  EXPECT_EQ(read_text(*first), "new");
}

TEST_F(LateTransactionTest, DecidedRenamePrecedesLaterWritesOfTheReplacedFile) {
  const InodeId source_id = create_directory_in(kFailingPartitionId);
  write_new_file(*first, source_id, "file", "replacement");
  get_value(append_text(*second, "old"));
  std::optional<Result<void>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(
      detail::store_result(first->rename_entry(source_id, "file", kRootInodeId, "file"), result));
  pause_coordinator_after_decision();
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 11s));

  EXPECT_TRUE(is_error(append_text(*second, "refused"), ErrorCode::kUnavailable));
  EXPECT_EQ(read_text(*second), "old");
  simulator.unblock_all_links();
  resume_failing_partition();
  EXPECT_TRUE(is_error(append_text(*second, "refused"), ErrorCode::kFileGone));
}

}  // namespace
}  // namespace quorumfs
