#include "client/read_ahead_planner.h"

#include <gtest/gtest.h>

namespace quorumfs {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kMaxWindowBytes = 16 * kMebibyte;
constexpr uint64_t kFileSize = 200 * kMebibyte + 123;
constexpr FileHandle kHandle{make_inode_id(1, 2), 1};

TEST(ReadAheadPlannerTest, SequentialReaderFindsEveryLaterRangeFetchedOnce) {
  constexpr uint64_t kReadLength = 128 << 10;
  ReadAheadPlanner planner(kMaxWindowBytes);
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
  ReadAheadPlanner planner(kMaxWindowBytes);
  for (const uint64_t index : {0, 0, 90, 20, 150, 150, 3, 77}) {
    const Range range{index * kMebibyte, index * kMebibyte + 4096};
    EXPECT_EQ(planner.plan_read_ahead(kHandle, range, kFileSize).get_length(), 0) << index;
  }
}

TEST(ReadAheadPlannerTest, WindowOfZeroDisablesReadAhead) {
  ReadAheadPlanner planner(0);
  for (uint64_t offset = 0; offset < 8 * kMebibyte; offset += kMebibyte) {
    EXPECT_EQ(planner.plan_read_ahead(kHandle, {offset, offset + kMebibyte}, kFileSize), Range{});
  }
}

}  // namespace
}  // namespace quorumfs
