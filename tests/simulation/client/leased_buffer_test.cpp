// Appends that a mount without -o writeback buffers under a write lease.
#include "client_fixture.h"
#include "fuse/writes/write_buffer.h"
#include "protocol/write_lease_methods.h"

namespace quorumfs {
namespace {

class LeasedBufferTest : public ClientFixture {
 protected:
  FileHandle create_frame() {
    return file = get_value(run(*holder,
                                holder->create_file(kRootInodeId, "frame", CreateMode::kExclusive)))
                      .handle;
  }

  // Returns whether the write was buffered.
  bool add_write(uint64_t offset, std::string_view text) {
    return get_value(
        run(*holder, buffer.add_write(offset, Buffer::copy_from(text), SetIdBits::kKeep)));
  }

  void buffer_mebibytes(uint64_t count, double link_bits_per_second) {
    simulator.get_host("holder").get_outbound_link().set_limits(
        {.bytes_per_second = link_bits_per_second / 8});
    for (uint64_t i = 0; i < count; ++i) ASSERT_TRUE(add_write(i << 20, std::string(1 << 20, 'a')));
  }

  uint64_t get_size() { return get_value(run(*second, second->get_attributes(file))).size; }

  std::unique_ptr<Client> holder = cluster.connect_client("holder", {.use_write_leases = true});
  Semaphore memory{64 << 20};
  const MountOptions options;
  WriteBuffer buffer{*holder, options, memory, create_frame(), [](const Error&) {}};
};

TEST_F(LeasedBufferTest, RecallWaitsForAFlushThatOutlastsTheRecallTimeout) {
  buffer_mebibytes(4, 130e6);
  EXPECT_EQ(get_size(), 4 << 20);
  EXPECT_GT(elapsed, kWriteLeaseRecallTimeout * 3 / 2);
  EXPECT_FALSE(add_write(4 << 20, "after the recall"));
}

TEST_F(LeasedBufferTest, AppendOfAnotherClientFollowsTheBufferedWrites) {
  buffer_mebibytes(8, 1e9);
  EXPECT_EQ(get_value(append_text(*second, "b")).offset, 8 << 20);
}

TEST_F(LeasedBufferTest, WriterThatNeverPausesDoesNotProlongARecall) {
  buffer_mebibytes(8, 1e9);
  std::optional<Result<FileAttributes>> attributes;
  TaskScope scope(second->get_runtime());
  scope.spawn(detail::store_result(second->get_attributes(file), attributes));
  uint64_t size = 8 << 20;
  while (size < (256 << 20) && add_write(size, std::string(1 << 20, 'a'))) size += 1 << 20;
  ASSERT_TRUE(simulator.run_until([&] { return attributes.has_value(); }, 1s));
  EXPECT_EQ(get_value(*attributes).size, size);
}

// A read below the committed size recalls no lease.
TEST_F(LeasedBufferTest, OverwriteIsNotBufferedAndWaitsForTheAppends) {
  buffer_mebibytes(8, 1e9);
  EXPECT_FALSE(add_write(0, "header"));
  EXPECT_EQ(memory.get_available_units(), 64 << 20);
}

TEST_F(LeasedBufferTest, SlowHolderDelaysAReaderByLessThanASecondAndLosesNothing) {
  buffer_mebibytes(8, 25e6);
  EXPECT_LT(get_size(), 8 << 20);
  EXPECT_LT(elapsed, 1s);
  EXPECT_TRUE(is_ok(run(*holder, buffer.flush_writes())));
  EXPECT_EQ(get_size(), 8 << 20);
}

TEST_F(LeasedBufferTest, HoldThatNeverEndsDelaysAReaderByLessThanASecond) {
  const std::unique_ptr<WriteLeaseHold> hold = holder->hold_write_lease(file, 0);
  ASSERT_NE(hold, nullptr);
  EXPECT_EQ(get_size(), 0);
  EXPECT_GE(elapsed, kMaxWriteLeaseRecallDuration);
  EXPECT_LT(elapsed, 1s);
}

TEST_F(LeasedBufferTest, AppendsOfAPausedHolderApplyOnceAfterTheRevocation) {
  ASSERT_TRUE(add_write(kAppendOffset, "a"));
  ASSERT_TRUE(is_ok(run(*holder, buffer.flush_writes())));
  ASSERT_TRUE(add_write(kAppendOffset, "c"));
  simulator.get_host("holder").set_paused(true);
  ASSERT_TRUE(is_ok(append_text(*second, "b")));
  simulator.get_host("holder").set_paused(false);
  EXPECT_TRUE(is_ok(run(*holder, buffer.flush_writes())));
  const std::string text = read_text(*second);
  EXPECT_TRUE(text == "abc" || text == "acb") << text;
}

}  // namespace
}  // namespace quorumfs
