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
  simulator.get_host("first").set_paused(true);
  simulator.run_for(2 * lock_timeout);
  simulator.get_host("first").set_paused(false);
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kShared, 2)));
  EXPECT_TRUE(is_error(append_text(*first, "refused"), ErrorCode::kUnavailable));
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kUnlocked)));
  EXPECT_TRUE(is_ok(append_text(*first, "a")));
  EXPECT_EQ(read_text(*second), "a");
}

TEST_F(ClientLockTest, WriteUnderTheLockOfADeletedFileGivesFileGone) {
  ASSERT_TRUE(is_ok(set_lock(*first, LockType::kExclusive)));
  ASSERT_TRUE(is_ok(run(*second, second->remove_file(kRootInodeId, "file"))));
  simulator.run_for(lock_timeout);
  EXPECT_TRUE(is_error(append_text(*first, "a"), ErrorCode::kFileGone));
}

}  // namespace
}  // namespace quorumfs
