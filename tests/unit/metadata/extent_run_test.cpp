#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "metadata/operations/reclamation_operations.h"
#include "test_partition.h"

namespace quorumfs {
namespace {

class ExtentRunTest : public PartitionTest {
 protected:
  ExtentRunTest() {
    proto::PartitionCommand command;
    command.set_raise_format_version(kExtentRunsFeature.version);
    get_value(apply(command));
  }

  void append_stripes(uint32_t length, uint64_t count) {
    for (; count > 0; --count) {
      get_value(mutate(make_append(file, make_extent(length, next_fragment_offset))));
      next_fragment_offset += get_shard_length(length);
    }
  }

  proto::SegmentUsage get_usage() const {
    proto::GetLiveRangesRequest request;
    request.add_segment_ids(kTestSegmentId);
    return get_live_ranges(get_tables(), request).segments(0);
  }

  uint64_t next_fragment_offset = 0;
};

TEST_F(ExtentRunTest, AppendsShareRowsAndAreReferencedFromTheirCommit) {
  for (uint64_t count = 1; count <= 100; ++count) {
    append_stripes(600, 1);
    const uint64_t row_count = 1 + (count - 1) / ExtentRun::kMaxExtentCount;
    ASSERT_EQ(store.count_keys(keys::kExtentTag), row_count);
    ASSERT_EQ(store.count_keys(keys::kReferenceTag), row_count);
    ASSERT_EQ(get_usage().live_bytes(), 600 * count);
    ASSERT_EQ(get_value(RangeSet::from_proto(get_usage().ranges())),
              RangeSet(Range{0, next_fragment_offset}));
  }
}

TEST_F(ExtentRunTest, FirstByteOfLongAppendsIsFound) {
  append_stripes(1 << 20, 9);
  EXPECT_EQ(store.count_keys(keys::kExtentTag), 3);
  for (uint64_t index = 0; index < 9; ++index) {
    const proto::ExtentPage page = get_value(read_page(make_extent_query(file, index << 20, 1)));
    ASSERT_EQ(page.extents_size(), 1);
    EXPECT_EQ(page.extents(0).fragment_offset(), index * get_shard_length(1 << 20));
  }
}

TEST_F(ExtentRunTest, AppendAtTheStartOfARegionDoesNotExtendADeadRun) {
  constexpr uint64_t kCount = 4 * ExtentMap::kRemovalLimit + 1;
  append_stripes(1, 2 * kCount);
  // The first half of the file moves to another layer, and its end keeps the first one.
  get_value(mutate(make_write(file, 0, make_extent(kCount, next_fragment_offset))));
  for (uint64_t size = 2 * kCount - 1; size >= kCount; --size)
    get_value(mutate(make_truncate(file.inode_id(), size)));
  append_stripes(7, 1);
  while (get_statistics().garbage_range_count() > 0) collect_garbage_batch();
  EXPECT_EQ(get_usage().live_bytes(), kCount + 7);
  EXPECT_EQ(get_value(read_page(make_extent_query(file))).extents_size(), 2);
}

TEST(ExtentRunFormatTest, StoredValueIsStable) {
  const ExtentRun run{{{1000, 600, make_segment_id(2, 3, 4), 70, 600, 0},
                       {1600, 5, make_segment_id(2, 3, 4), 134, 20, 9}},
                      /*birth_id=*/6};
  const std::string value = absl::HexStringToBytes(
      "0002dd04020304464006"
      "b00900"
      "0b400f09");
  EXPECT_EQ(encode_extent_value(run), value);
  EXPECT_EQ(encode_reference_value(run), value);
  std::string extended_value;
  EXPECT_EQ(extend_encoded_run(encode_extent_value({{run.extents[0]}, 6}), run.extents[1], 6,
                               extended_value),
            70);
  EXPECT_EQ(extended_value, value);
  ExtentRun decoded;
  decode_extent_value(value, 1605, decoded);
  EXPECT_EQ(decoded.extents, run.extents);
  EXPECT_EQ(decoded.birth_id, 6);
}

}  // namespace
}  // namespace quorumfs
