// The writeback of shared mappings during faults. Durations are in virtual time.
#include "fuse/pages/page_writer.h"

#include "client_fixture.h"

namespace quorumfs {
namespace {

class PageWriterTest : public ClientFixture {
 protected:
  PageWriterTest() {
    constexpr uint64_t kFileSize = 64 << 20;
    get_value(run(*second, second->set_attributes(file, {.size = kFileSize})));
    pages.record_contents(0, kFileSize, "");
  }

  // Writes the first page, and calls `interfere` after `delay`.
  Result<void> write_page_beside(const std::string& page, Duration delay, auto interfere) {
    std::optional<Result<void>> result;
    TaskScope scope(first->get_runtime());
    scope.spawn(detail::store_result(writer.write_pages({file, pages}, 0, Buffer::copy_from(page)),
                                     result));
    simulator.run_for(delay);
    interfere();
    QFS_CHECK(simulator.run_until([&] { return result.has_value(); }, 8s));
    return *result;
  }

  // Starts all requests at once, as the kernel does. Returns the number that failed.
  int write_pages(int request_count, size_t request_bytes) {
    const Buffer data = Buffer::copy_from(std::string(request_bytes, 'p'));
    std::vector<Task<Result<void>>> writes;
    writes.reserve(request_count);
    for (int i = 0; i < request_count; ++i) {
      writes.push_back(writer.write_pages({file, pages}, i * request_bytes, data));
    }
    return static_cast<int>(
        std::ranges::count(run(*first, run_all(std::move(writes))), false,
                           [](const auto& result) { return result.has_value(); }));
  }

  uint64_t get_allocated_bytes() {
    return get_value(run(*second, second->get_attributes(file))).allocated_bytes;
  }

  SharedPages pages;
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
  for (int i = 0; i < 2; ++i) ASSERT_EQ(write_pages(1, 4096), 0);
  const Duration write_duration = elapsed;
  for (int step = 0; step < 16; ++step) {
    const std::string text = fmt::format("new{:02}", step);
    EXPECT_TRUE(is_ok(write_page_beside(text, write_duration * step / 16, [&] {
      step % 2 == 0 ? block_requests_to_metadata("first") : block_responses_from_metadata("first");
      simulator.run_for(4s);
      simulator.unblock_all_links();
    })));
    EXPECT_TRUE(read_text(*second).starts_with(text));
  }
}

TEST_F(PageWriterTest, CommitWithALostResponseDoesNotUndoALaterWrite) {
  for (int i = 0; i < 2; ++i) ASSERT_EQ(write_pages(1, 4096), 0);
  const Duration write_duration = elapsed;
  int restored_count = 0;
  for (int step = 0; step < 16; ++step) {
    pages.record_contents(0, getpagesize(), std::string(getpagesize(), 'p'));
    get_value(run(*second, second->write_file(file, 0, Buffer::copy_from("p"))));
    bool is_restored = false;
    EXPECT_TRUE(is_ok(write_page_beside("n", write_duration * step / 16, [&] {
      block_responses_from_metadata("first");
      simulator.run_for(1s);
      is_restored = read_text(*second).starts_with("n");
      if (is_restored) get_value(run(*second, second->write_file(file, 0, Buffer::copy_from("p"))));
      simulator.run_for(3s);
      simulator.unblock_all_links();
    })));
    restored_count += static_cast<int>(is_restored);
    EXPECT_EQ(read_text(*second).front(), is_restored ? 'p' : 'n') << "step=" << step;
  }
  EXPECT_GT(restored_count, 0);
}

TEST_F(PageWriterTest, ChangeBetweenTheComparisonAndTheCommitIsKept) {
  ASSERT_EQ(write_pages(1, 4096), 0);
  const Result<void> result = write_page_beside("new", 0s, [&] {
    set_three_storage_nodes_paused(true);
    simulator.run_for(400ms);
    get_value(run(*second, second->allocate_range(file, 1, 1, {.clears_range = true})));
    set_three_storage_nodes_paused(false);
  });
  EXPECT_TRUE(is_error(result, ErrorCode::kConflict));
  EXPECT_TRUE(read_text(*second).starts_with(std::string_view("p\0p", 3)));
}

TEST_F(PageWriterTest, UnlockDuringThePageWriteOfItsRangeCausesNoConflict) {
  std::string page(getpagesize(), '\0');
  char value = 'a';
  for (const Range range : {Range{0, 100}, Range{100, 200}}) {
    const auto store_to_range = [&] {
      return page.replace(range.begin, range.get_length(), range.get_length(), value++);
    };
    FileLock lock{.owner = 1};
    lock.type = LockType::kExclusive;
    lock.begin = range.begin;
    lock.end = range.end;
    pages.record_lock(lock);
    pages.record_contents(0, page.size(), page);
    EXPECT_TRUE(
        is_ok(write_page_beside(store_to_range(), 1us, [&] { pages.record_lock({.owner = 1}); })));
    EXPECT_TRUE(is_ok(write_page_beside(store_to_range(), 0s, [] {})));
    EXPECT_TRUE(read_text(*second).starts_with(page));
  }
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
