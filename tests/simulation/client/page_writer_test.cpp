// The writeback of shared mappings during faults. Durations are in virtual time.
#include "fuse/pages/page_writer.h"

#include "client_fixture.h"

namespace quorumfs {
namespace {

class PageWriterTest : public ClientFixture {
 protected:
  // Starts all requests at once, as the kernel does. Returns the number that failed.
  int write_pages(int request_count, size_t request_bytes) {
    const Buffer data = Buffer::copy_from(std::string(request_bytes, 'p'));
    std::vector<Task<Result<void>>> writes;
    writes.reserve(request_count);
    for (int i = 0; i < request_count; ++i) {
      writes.push_back(writer.write_pages(file, i * request_bytes, data));
    }
    return static_cast<int>(
        std::ranges::count(run(*first, run_all(std::move(writes))), false,
                           [](const auto& result) { return result.has_value(); }));
  }

  uint64_t get_allocated_bytes() {
    return get_value(run(*second, second->get_attributes(file))).allocated_bytes;
  }

  MountOptions options;
  PageWriter writer{*first, options};
};

TEST_F(PageWriterTest, WritebackThatTakesLongerThanTheRetryTimeoutLosesNoPage) {
  simulator.get_host("first").get_outbound_link().set_limits({.bytes_per_second = 50e6 / 8});
  EXPECT_EQ(write_pages(64, 1 << 20), 0);
  EXPECT_GT(elapsed, 12s);
  EXPECT_EQ(get_allocated_bytes(), 64 << 20);
}

TEST_F(PageWriterTest, RequestsOfOneStripeSucceedOnALinkThatIsTooSlowForAStripe) {
  simulator.get_host("first").get_outbound_link().set_limits({.bytes_per_second = 25e6 / 8});
  EXPECT_EQ(write_pages(4, kMaxStripeLength), 0);
  EXPECT_EQ(get_allocated_bytes(), 4 * kMaxStripeLength);
}

TEST_F(PageWriterTest, UnknownOutcomeIsRepeated) {
  ASSERT_EQ(write_pages(1, 4096), 0);
  block_requests_to_metadata("first");
  std::optional<Result<void>> result;
  TaskScope scope(first->get_runtime());
  scope.spawn(detail::store_result(writer.write_pages(file, 0, Buffer::copy_from("new")), result));
  simulator.run_for(4s);
  simulator.unblock_all_links();
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }, 8s));
  EXPECT_TRUE(is_ok(*result));
  EXPECT_TRUE(read_text(*second).starts_with("new"));
}

TEST_F(PageWriterTest, LongOutageFailsAllQueuedWritesAfterOneRetryTimeout) {
  set_three_storage_nodes_paused(true);
  EXPECT_EQ(write_pages(64, 1 << 20), 64);
  EXPECT_GE(elapsed, 10s);
  EXPECT_LT(elapsed, 14s);
  set_three_storage_nodes_paused(false);
  EXPECT_EQ(write_pages(8, 4096), 0);
}

}  // namespace
}  // namespace quorumfs
