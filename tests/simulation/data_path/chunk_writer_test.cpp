// The writes of `put`, against storage nodes with a limited rate. Durations are in virtual time.
#include "client/copy/chunk_writer.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "io/runtime/concurrent_loop.h"
#include "simulation/data_path/fake_cluster.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr uint64_t kChunkBytes = 4 << 20;
constexpr size_t kChunkConcurrency = 8;

class ChunkWriterTest : public testing::Test {
 protected:
  void set_chunk_duration(Duration duration) {
    for (const auto& node : cluster.nodes) {
      node->write_time_per_byte = duration / get_shard_length(kChunkBytes);
    }
  }

  Task<Result<void>> write_bytes(uint64_t offset, Buffer bytes) {
    if (error) co_return make_error(*error, "injected");
    ++write_count;
    max_running_write_count = std::max(max_running_write_count, ++running_write_count);
    const absl::Cleanup finish_write = [this] { --running_write_count; };
    QFS_CO_RETURN_IF_ERROR(co_await cluster.write_through_window(window, bytes));
    EXPECT_TRUE(bytes.get_view() == chunk.get_view().substr(offset % kChunkBytes, bytes.size()));
    written_ranges.add({offset, offset + bytes.size()});
    last_write_length = bytes.size();
    co_return Result<void>{};
  }

  Result<void> write_chunks(size_t chunk_count) {
    const auto write = [this](uint64_t offset, Buffer bytes) {
      return write_bytes(offset, std::move(bytes));
    };
    Result<void> result;
    const auto write_chunk = [&](size_t index) -> Task<void> {
      const Result<void> written = co_await writer.write_chunk(write, index * kChunkBytes, chunk);
      if (!written) result = written;
    };
    const TimePoint start_time = cluster.simulator.get_time();
    cluster.simulator.run_task(cluster.client_host,
                               run_with_concurrency(chunk_count, kChunkConcurrency, write_chunk));
    elapsed = cluster.simulator.get_time() - start_time;
    return result;
  }

  FakeCluster cluster{kShardCount};
  WriteWindow window{cluster.client_host, DataPathOptions().congestion_latency,
                     DataPathOptions().write_buffer_bytes, /*max_backoff=*/2s};
  ChunkWriter writer{cluster.client_host};
  const Buffer chunk = Buffer::copy_from(cluster.generate_data(kChunkBytes));
  std::optional<ErrorCode> error;
  RangeSet written_ranges;
  uint64_t last_write_length = 0;
  size_t write_count = 0;
  size_t running_write_count = 0;
  size_t max_running_write_count = 0;
  Duration elapsed{0};
};

TEST_F(ChunkWriterTest, ChunksAboveTheLatencyTargetAreSplitUntilTheNodesAreFastAgain) {
  set_chunk_duration(700ms);
  ASSERT_TRUE(is_ok(write_chunks(16)));
  EXPECT_EQ(written_ranges, RangeSet({0, 16 * kChunkBytes}));
  EXPECT_LT(last_write_length, kChunkBytes);

  set_chunk_duration(5ms);
  ASSERT_TRUE(is_ok(write_chunks(16)));
  EXPECT_EQ(last_write_length, kChunkBytes);
}

// On a link of 20 Mbit/s, the shards of eight chunks would outlast the retries.
TEST_F(ChunkWriterTest, FirstChunksDoNotFillASlowLinkBeyondTheRetryTimeout) {
  set_chunk_duration(2400ms);
  ASSERT_TRUE(is_ok(write_chunks(12)));
  EXPECT_EQ(written_ranges, RangeSet({0, 12 * kChunkBytes}));
}

TEST_F(ChunkWriterTest, ChunksAreWholeAndConcurrentAfterTheFirstOnAFastLink) {
  for (const auto& node : cluster.nodes) node->disk_delay = 200ms;
  ASSERT_TRUE(is_ok(write_chunks(1 + kChunkConcurrency)));
  EXPECT_EQ(write_count, 1 + kChunkConcurrency);
  EXPECT_EQ(max_running_write_count, kChunkConcurrency);
}

TEST_F(ChunkWriterTest, OnlyTransientErrorsAreRepeatedAndForTenSeconds) {
  error = ErrorCode::kFileGone;
  EXPECT_TRUE(is_error(write_chunks(1), ErrorCode::kFileGone));
  EXPECT_LT(elapsed, 1ms);
  error = ErrorCode::kOutcomeUnknown;
  EXPECT_TRUE(is_error(write_chunks(1), ErrorCode::kOutcomeUnknown));
  EXPECT_GE(elapsed, 10s);
  EXPECT_LT(elapsed, 11s);
}

}  // namespace
}  // namespace quorumfs
