// Buffered writes during faults. Durations are in virtual time.
#include "fuse/writes/write_buffer.h"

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

  // Returns the contents that it appends.
  std::string enable_pipelining() {
    std::string text(WriteSizer::kMinPartLength, 'a');
    add_append(text);
    EXPECT_TRUE(is_ok(flush_writes()));
    EXPECT_TRUE(buffer.get_sizer().is_link_fast());
    return text;
  }

  Semaphore memory{64 << 20};
  MountOptions options;
  WriteBuffer buffer{*first, options, memory, file, [](const Result<WriteResult>&) {}};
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

TEST_F(WriteBufferTest, DelayedCommitJoinsSpacedWritesAndEndsAtAFlush) {
  buffer.enable_commit_delay();
  const uint64_t initial_version = get_value(run(*second, second->get_attributes(file))).version;
  for (const std::string_view text : {"a", "b", "c"}) {
    add_append(text);
    simulator.run_for(20ms);
  }
  simulator.run_for(1s);
  EXPECT_EQ(get_value(run(*second, second->get_attributes(file))).version, initial_version + 1);
  add_append("d");
  EXPECT_TRUE(is_ok(flush_writes()));
  EXPECT_LT(elapsed, 50ms);
  EXPECT_EQ(read_text(*second), "abcd");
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

TEST_F(WriteBufferTest, FlushReturnsWithin12SecondsAlthoughEachCommitSucceedsBeforeItsTimeout) {
  set_three_storage_nodes_paused(true);
  for (int i = 0; i < 9; ++i) {
    get_value(run(*first, buffer.add_write(2 * i, Buffer::copy_from("a"), SetIdBits::kKeep)));
  }
  std::optional<Result<void>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(buffer.flush_writes(), result));
  const Deadline deadline = simulator.get_time() + 12s;

  simulator.run_for(7s);
  const uint64_t available_bytes = memory.get_available_units();
  set_three_storage_nodes_paused(false);
  ASSERT_TRUE(
      simulator.run_until([&] { return memory.get_available_units() > available_bytes; }, 3s));
  set_three_storage_nodes_paused(true);
  ASSERT_FALSE(buffer.has_failed());

  simulator.run_for(deadline - simulator.get_time());
  ASSERT_TRUE(result);
  EXPECT_TRUE(is_error(*result, ErrorCode::kUnavailable));
}

TEST_F(WriteBufferTest, SmallRunThatIsStoredFirstIsCommittedAfterItsLargePredecessors) {
  std::string expected = enable_pipelining();
  for (const char byte : {'b', 'c', 'd'}) {
    for (const std::string& text : {std::string(kMaxStripeLength, byte), std::string("-")}) {
      add_append(text);
      expected += text;
    }
  }
  ASSERT_TRUE(is_ok(flush_writes()));
  EXPECT_TRUE(get_value(run(*second, second->read_file(file, 0, kMaxWriteLength))).get_view() ==
              expected);
}

TEST_F(WriteBufferTest, RunsThatWereStoredAheadAreDroppedAfterAFailure) {
  // Opens the segment for small stripes.
  add_append("a");
  enable_pipelining();
  simulator.run_for(10ms);
  block_responses_from_metadata("first");
  for (const uint64_t offset : {1, 3, 5, 7}) {
    get_value(run(*first, buffer.add_write(offset, Buffer::copy_from("b"), SetIdBits::kKeep)));
  }
  EXPECT_TRUE(is_error(flush_writes(), ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(first->get_runtime().get_metrics().get_counter("client_stripes_total", "").Value(), 5);
  simulator.run_for(15s);
  EXPECT_EQ(read_text(*second).substr(0, 8), "abaaaaaa");
}

TEST_F(WriteBufferTest, RunsStayShortOnALinkThatIsTooSlowForAStripe) {
  simulator.get_host("first").get_outbound_link().set_limits({.bytes_per_second = 25e6 / 8});
  for (int i = 0; i < 128; ++i) add_append(std::string(64 << 10, 'a'));
  EXPECT_TRUE(is_ok(flush_writes()));
}

struct SlowLinkCase {
  int megabits_per_second;
  int frame_count;
  uint64_t frame_bytes;
};

class SlowLinkTest : public WriteBufferTest, public testing::WithParamInterface<SlowLinkCase> {};

INSTANTIATE_TEST_SUITE_P(Links, SlowLinkTest,
                         testing::Values(SlowLinkCase{30, 4, 8 << 20},
                                         SlowLinkCase{30, 24, 2 << 20},
                                         SlowLinkCase{10, 4, 4 << 20},
                                         SlowLinkCase{5, 6, 3 << 20}));

TEST_P(SlowLinkTest, ConcurrentFramesAreStoredOnASlowLink) {
  const int frame_count = GetParam().frame_count;
  const uint64_t frame_bytes = GetParam().frame_bytes;
  simulator.get_host("first").get_outbound_link().set_limits(
      {.bytes_per_second = GetParam().megabits_per_second * 1e6 / 8});
  const auto refused_commits = std::make_shared<RefusedCommits>();
  const auto write_frame = [&](uint64_t offset) -> Task<Result<void>> {
    WriteBuffer frame(
        *first, options, memory, file, [](const Result<WriteResult>&) {}, refused_commits);
    const Buffer block = Buffer::copy_from(std::string(128 << 10, 'f'));
    for (uint64_t position = 0; position < frame_bytes; position += block.size()) {
      QFS_CO_RETURN_IF_ERROR(co_await frame.add_write(offset + position, block, SetIdBits::kKeep));
    }
    co_return co_await frame.flush_writes();
  };
  std::vector<Task<Result<void>>> writes;
  writes.reserve(frame_count);
  for (int i = 0; i < frame_count; ++i) writes.push_back(write_frame(i * frame_bytes));
  for (const Result<void>& result : run(*first, run_all(std::move(writes))))
    EXPECT_TRUE(is_ok(result));
}

TEST_F(WriteBufferTest, AppendWithAnUnknownOutcomeIsNotRepeated) {
  add_append("a");
  ASSERT_TRUE(is_ok(flush_writes()));
  block_responses_from_metadata("first");
  add_append("b");
  EXPECT_TRUE(is_error(flush_writes(), ErrorCode::kOutcomeUnknown));
  EXPECT_EQ(read_text(*second), "ab");
}

TEST_F(WriteBufferTest, UnknownOutcomeIsSettledWithoutDroppingLaterWrites) {
  std::string expected;
  for (const bool is_commit_applied : {true, false}) {
    add_append("a");
    ASSERT_TRUE(is_ok(flush_writes()));
    is_commit_applied ? block_responses_from_metadata("first")
                      : block_requests_to_metadata("first");
    add_append("b");
    simulator.run_for(1s);
    add_append("c");
    simulator.run_for(3s);
    simulator.unblock_all_links();
    ASSERT_TRUE(is_ok(flush_writes()));
    EXPECT_EQ(read_text(*second), expected += "abc");
  }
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
