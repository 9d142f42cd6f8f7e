// Sequential reads on a slow link. Durations are in virtual time.
#include "client_fixture.h"

namespace quorumfs {
namespace {

// The parameter is the link's rate in Mbit/s.
class SlowReaderTest : public ClientFixture, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Links, SlowReaderTest, testing::Values(10, 20, 30, 100));

TEST_P(SlowReaderTest, ReadAheadDoesNotFloodTheLink) {
  constexpr uint64_t kReadLength = 128 << 10;
  const double bytes_per_second = GetParam() * 1e6 / 8;
  const uint64_t file_size = kReadLength * 3 * GetParam();
  const auto read_sequentially = [&](FileHandle handle) -> Task<Result<void>> {
    for (uint64_t offset = 0; offset < file_size; offset += kReadLength)
      QFS_CO_RETURN_IF_ERROR(co_await first->read_file(handle, offset, kReadLength));
    co_return Result<void>{};
  };
  const Buffer data = Buffer::copy_from(std::string(file_size, 'a'));
  std::vector<Task<Result<void>>> reads;
  for (const char* name : {"a", "b", "c", "d"}) {
    const FileHandle handle = create_file(name);
    get_value(run(*second, second->write_file(handle, 0, data)));
    reads.push_back(read_sequentially(handle));
  }
  const double total_bytes = static_cast<double>(reads.size() * file_size);
  simulator.get_host("first").get_inbound_link().set_limits({.bytes_per_second = bytes_per_second});
  for (const Result<void>& result : run(*first, run_all(std::move(reads))))
    EXPECT_TRUE(is_ok(result));
  EXPECT_LE(cluster.sum_metric("storage_read_bytes_total"), 1.25 * total_bytes);
  EXPECT_LT(to_seconds(elapsed), 1.25 * total_bytes / bytes_per_second + 1);
}

// The comparison reads of an fsync are like these.
TEST_P(SlowReaderTest, ConcurrentLargeReadsOutlastTheOperationTimeout) {
  constexpr uint64_t kFileSize = 4 << 20;
  constexpr int kFileCount = 8;
  const Buffer data = Buffer::copy_from(std::string(kFileSize, 'a'));
  std::vector<Task<Result<Buffer>>> reads;
  for (int i = 0; i < kFileCount; ++i) {
    const FileHandle handle = create_file(std::to_string(i));
    get_value(run(*second, second->write_file(handle, 0, data)));
    reads.push_back(first->read_file(handle, 0, kFileSize));
  }
  simulator.get_host("first").get_inbound_link().set_limits(
      {.bytes_per_second = GetParam() * 1e6 / 8});
  for (const Result<Buffer>& result : run(*first, run_all(std::move(reads)))) {
    ASSERT_TRUE(is_ok(result));
    EXPECT_TRUE(result->get_view() == data.get_view());
  }
  EXPECT_LE(cluster.sum_metric("storage_read_bytes_total"), 1.25 * kFileCount * kFileSize);
}

}  // namespace
}  // namespace quorumfs
