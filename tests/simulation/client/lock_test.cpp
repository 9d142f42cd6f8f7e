#include "client/lock_manager.h"
#include "client_fixture.h"

namespace quorumfs {
namespace {

class ClientLockTest : public ClientFixture {
 protected:
  Result<void> set_lock(Client& client, LockType type, uint64_t owner = 1) {
    return run(client,
               client.get_lock_manager().set_lock(file.inode_id, {.owner = owner, .type = type}));
  }

  // Pauses `first` until its locks have expired.
  void expire_first_client() {
    simulator.get_host("first").set_paused(true);
    simulator.run_for(2 * lock_timeout);
    simulator.get_host("first").set_paused(false);
  }

  const Duration lock_timeout = MetadataOptions().lock_timeout;
};

TEST_F(ClientLockTest, LockLastsWhileItsClientLivesAndThenExpires) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  simulator.run_for(2 * lock_timeout);
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kShared), ErrorCode::kWouldBlock));
  first.reset();
  simulator.run_for(2 * lock_timeout);
  EXPECT_TRUE(is_ok(set_lock(*second, LockType::kShared)));
}

TEST_F(ClientLockTest, LockSurvivesALongOutageOfEveryMetadataNode) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  for (int index = 0; index < kMetadataNodeCount; ++index) cluster.crash_node(index);
  simulator.run_for(2 * lock_timeout);
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    ASSERT_TRUE(is_ok(cluster.start_node(index)));
  }
  simulator.run_for(2 * lock_timeout);
  EXPECT_TRUE(is_error(set_lock(*second, LockType::kShared), ErrorCode::kWouldBlock));
  EXPECT_TRUE(is_ok(append_text(*first, "a")));
}

TEST_F(ClientLockTest, UnlockThatFailsDuringAnOutageIsCompletedLater) {
  const FileHandle other_file = create_file("other");
  ASSERT_TRUE(is_ok(run(*first, first->get_lock_manager().set_lock(other_file.inode_id,
                                                                   {.type = LockType::kShared}))));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  for (int index = 0; index < kMetadataNodeCount; ++index) cluster.crash_node(index);
  EXPECT_TRUE(is_error(set_lock(*first, LockType::kUnlocked), ErrorCode::kUnavailable));
  for (int index = 0; index < kMetadataNodeCount; ++index) {
    ASSERT_TRUE(is_ok(cluster.start_node(index)));
  }
  simulator.run_for(5s);
  EXPECT_TRUE(is_ok(set_lock(*second, LockType::kExclusive)));
}

TEST_F(ClientLockTest, NewLockDoesNotHideTheLossOfAnOldOne) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kShared)));
  simulator.run_for(1s);
  expire_first_client();
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kShared, 2)));
  EXPECT_TRUE(is_error(append_text(*first, "refused"), ErrorCode::kLockLost));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kUnlocked)));
  EXPECT_TRUE(is_ok(append_text(*first, "a")));
  EXPECT_EQ(read_text(*second), "a");
}

TEST_F(ClientLockTest, LockRequestThatSpansTheExpiryDoesNotHideIt) {
  // A new leader restarts the timeout, so the nodes first balance their leaderships.
  simulator.run_for(3s);
  const FileHandle other_file = create_file("other");
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  simulator.run_for(100ms);
  block_requests_to_metadata("first");
  simulator.run_for(7s);
  std::optional<Result<void>> other_result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(
      first->get_lock_manager().set_lock(other_file.inode_id, {.type = LockType::kExclusive}),
      other_result));
  simulator.run_for(6s);
  ASSERT_TRUE(is_ok(set_lock(*second, LockType::kExclusive)));
  ASSERT_TRUE(is_ok(append_text(*second, "second")));

  simulator.unblock_all_links();
  ASSERT_TRUE(simulator.run_until([&] { return other_result.has_value(); }, 10s));
  ASSERT_TRUE(is_ok(*other_result));
  EXPECT_TRUE(is_error(append_text(*first, "first"), ErrorCode::kLockLost));
  EXPECT_EQ(read_text(*second), "second");
}

TEST_F(ClientLockTest, LostLockFencesEveryMutationOfItsInode) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  expire_first_client();
  ASSERT_TRUE(is_ok(append_text(*second, "second")));

  constexpr ErrorCode kExpected = ErrorCode::kLockLost;
  EXPECT_TRUE(is_error(run(*first, first->set_attributes(file, {.size = 0})), kExpected));
  EXPECT_TRUE(is_error(run(*first, first->set_attributes(file, {.mode = 0})), kExpected));
  EXPECT_TRUE(
      is_error(run(*first, first->allocate_range(file, 0, 6, {.clears_range = true})), kExpected));
  EXPECT_TRUE(is_error(run(*first, first->set_extended_attribute(file.inode_id, "user.a", "b")),
                       kExpected));
  EXPECT_TRUE(is_error(set_lock(*first, LockType::kExclusive), kExpected));
  EXPECT_TRUE(is_error(append_text(*first, "first"), kExpected));
  EXPECT_EQ(read_text(*second), "second");
}

TEST_F(ClientLockTest, WriteThatIsConcurrentWithAnUnlockIsOrderedAfterIt) {
  ASSERT_TRUE(is_ok(append_text(*first, "a")));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kShared)));
  expire_first_client();
  simulator.run_for(5s);
  block_responses_from_metadata("first");
  std::optional<Result<WriteResult>> write_result;
  std::optional<Result<void>> unlock_result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(first->write_file(file, kAppendOffset, Buffer::copy_from("b")),
                                   write_result));
  simulator.run_for(50ms);
  scope.spawn(detail::store_result(first->get_lock_manager().set_lock(file.inode_id, {.owner = 1}),
                                   unlock_result));
  simulator.run_for(1ms);
  simulator.unblock_all_links();
  ASSERT_TRUE(simulator.run_until([&] { return write_result && unlock_result; }, 10s));
  EXPECT_TRUE(is_ok(*write_result));
  EXPECT_EQ(read_text(*second), "ab");
}

TEST_F(ClientLockTest, WriteUnderALostLockOfARecreatedFileGivesFileGone) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  expire_first_client();
  create_file("file", CreateMode::kRecreate);
  EXPECT_TRUE(
      is_error(run(*first, first->set_attributes(file, {.size = 1})), ErrorCode::kFileGone));
  EXPECT_TRUE(is_error(append_text(*first, "a"), ErrorCode::kFileGone));
}

TEST_F(ClientLockTest, WriteUnderTheLockOfADeletedFileGivesFileGone) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "file"))));
  simulator.run_for(lock_timeout);
  EXPECT_TRUE(is_error(append_text(*first, "a"), ErrorCode::kFileGone));
}

}  // namespace
}  // namespace quorumfs
