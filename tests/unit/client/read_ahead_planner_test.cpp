#include "client/read_ahead_planner.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kMaxWindowBytes = 16 * kMebibyte;
constexpr uint64_t kMaxTotalBytes = 32 * kMebibyte;
constexpr uint64_t kFileSize = 200 * kMebibyte + 123;
constexpr FileHandle kHandle{make_inode_id(1, 2), 1};

TEST(ReadAheadPlannerTest, SequentialReaderFindsEveryLaterRangeFetchedOnce) {
  constexpr uint64_t kReadLength = 128 << 10;
  ReadAheadPlanner planner(kMaxWindowBytes, kMaxTotalBytes);
  RangeSet fetched;
  for (uint64_t offset = 0; offset < kFileSize; offset += kReadLength) {
    const Range range{offset, std::min(offset + kReadLength, kFileSize)};
    EXPECT_TRUE(offset < 2 * kReadLength || fetched.contains(range)) << offset;
    const Range planned = planner.plan_read_ahead(kHandle, range, kFileSize);
    EXPECT_TRUE(fetched.get_intersection(planned).empty());
    EXPECT_LE(planned.end, std::min(range.end + kMaxWindowBytes, kFileSize));
    fetched.add(planned);
  }
}

TEST(ReadAheadPlannerTest, RandomAndRepeatedReadsFetchNothing) {
  ReadAheadPlanner planner(kMaxWindowBytes, kMaxTotalBytes);
  for (const uint64_t index : {0, 0, 90, 20, 150, 150, 3, 77}) {
    const Range range{index * kMebibyte, index * kMebibyte + 4096};
    EXPECT_EQ(planner.plan_read_ahead(kHandle, range, kFileSize).get_length(), 0) << index;
  }
}

TEST(ReadAheadPlannerTest, ConcurrentStreamsShareTheTotalUntilTheOthersStop) {
  constexpr uint64_t kStreamCount = 8;
  constexpr uint64_t kReadLength = 128 << 10;
  ReadAheadPlanner planner(kMaxWindowBytes, kMaxTotalBytes);
  uint64_t offset = 0;
  const auto measure_max_window = [&](uint64_t stream_count, uint64_t end_offset) {
    uint64_t max_window_bytes = 0;
    for (; offset < end_offset; offset += kReadLength) {
      for (uint64_t index = 0; index < stream_count; ++index) {
        const Range range{offset, offset + kReadLength};
        const Range planned =
            planner.plan_read_ahead({kHandle.inode_id + index, 1}, range, kFileSize);
        if (planned.end > 0) max_window_bytes = std::max(max_window_bytes, planned.end - range.end);
      }
    }
    return max_window_bytes;
  };
  EXPECT_EQ(measure_max_window(kStreamCount, 50 * kMebibyte), kMaxTotalBytes / kStreamCount);
  EXPECT_EQ(measure_max_window(1, 150 * kMebibyte), kMaxWindowBytes);
}

TEST(ReadAheadPlannerTest, WindowOfZeroDisablesReadAhead) {
  ReadAheadPlanner planner(0, kMaxTotalBytes);
  for (uint64_t offset = 0; offset < 8 * kMebibyte; offset += kMebibyte) {
    EXPECT_EQ(planner.plan_read_ahead(kHandle, {offset, offset + kMebibyte}, kFileSize), Range{});
  }
}

}  // namespace
}  // namespace quorumfs
