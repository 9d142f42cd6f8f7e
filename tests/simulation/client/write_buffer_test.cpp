// The buffered writes of -o writeback during faults. Durations are in virtual time.
#include "fuse/write_buffer.h"

#include "client/lock_manager.h"
#include "client_fixture.h"

namespace quorumfs {
namespace {

class WriteBufferTest : public ClientFixture {
 protected:
  void add_append(std::string_view text) {
    get_value(
        run(*first, buffer.add_write(kAppendOffset, Buffer::copy_from(text), SetIdBits::kKeep)));
  }

  Result<void> flush_writes() { return run(*first, buffer.flush_writes()); }

  // Leaves 11 nodes, which is one less than a quorum.
  void set_three_storage_nodes_paused(bool is_paused) {
    for (int i = 0; i < 3; ++i) cluster.get_host(kMetadataNodeCount + i).set_paused(is_paused);
  }

  Semaphore memory{1 << 20};
  WriteBuffer buffer{*first, memory, file};
};

TEST_F(WriteBufferTest, AppendsApplyOnceAndInOrderAfterAShortOutage) {
  set_three_storage_nodes_paused(true);
  add_append("a");
  simulator.run_for(3s);
  add_append("b");
  simulator.run_for(3s);
  set_three_storage_nodes_paused(false);
  EXPECT_TRUE(is_ok(flush_writes()));
  EXPECT_EQ(read_text(*second), "ab");
}

TEST_F(WriteBufferTest, LongOutageFailsAllQueuedWritesAfterOneRetryTimeout) {
  set_three_storage_nodes_paused(true);
  for (int i = 0; i < 5; ++i) {
    get_value(run(*first, buffer.add_write(0, Buffer::copy_from("a"), SetIdBits::kKeep)));
  }
  EXPECT_TRUE(is_error(flush_writes(), ErrorCode::kUnavailable));
  EXPECT_GE(elapsed, 9s);
  EXPECT_LT(elapsed, 13s);
  set_three_storage_nodes_paused(false);
  simulator.run_for(15s);
  EXPECT_EQ(read_text(*second), "");
}

TEST_F(WriteBufferTest, AppendWithAnUnknownOutcomeIsNotRepeated) {
  add_append("a");
  ASSERT_TRUE(is_ok(flush_writes()));
  block_responses_from_metadata("first");
  add_append("b");
  EXPECT_TRUE(is_error(flush_writes(), ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(read_text(*second), "ab");
}

TEST_F(WriteBufferTest, WriteUnderALostLockIsNotRepeated) {
  LockManager& locks = first->get_lock_manager();
  get_value(run(*first, locks.set_lock(file.inode_id, {.type = LockType::kExclusive})));
  simulator.run_for(1s);
  simulator.get_host("first").set_paused(true);
  simulator.run_for(2 * MetadataOptions().lock_timeout);
  simulator.get_host("first").set_paused(false);
  add_append("a");
  simulator.run_for(3s);
  get_value(run(*first, locks.set_lock(file.inode_id, {.type = LockType::kUnlocked})));
  EXPECT_TRUE(is_error(flush_writes(), ErrorCode::kLockLost));
  EXPECT_EQ(read_text(*second), "");
}

}  // namespace
}  // namespace quorumfs
