#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "metadata/operations/cleanup_operations.h"
#include "metadata/operations/reclamation_operations.h"
#include "test_partition.h"

namespace quorumfs {
namespace {

constexpr uint64_t kModelFileSize = 120;

// The stripe's fragment offset and the offset in its data.
using ByteSource = std::pair<uint32_t, uint32_t>;
using ByteMap = std::map<uint64_t, ByteSource>;

uint64_t draw_below(uint64_t bound) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint64_t>(0, bound));
}

void add_bytes(ByteMap& bytes, const FileExtent& extent) {
  for (uint32_t i = 0; i < extent.length; ++i) {
    const ByteSource source{extent.fragment_offset, extent.stripe_data_offset + i};
    RC_ASSERT(bytes.emplace(extent.file_offset + i, source).second);
  }
}

// An ExtentMap with one file, beside a map of its bytes.
struct ModelledFile {
  void clear_range(Range range, size_t removal_limit) {
    tables.extent_map.clear_range(inode, range, removal_limit);
    expected_bytes.erase(expected_bytes.lower_bound(range.begin),
                         expected_bytes.lower_bound(range.end));
  }

  void write_extent(uint64_t offset, uint32_t length, size_t removal_limit) {
    const FileExtent extent{offset, length, kTestSegmentId, next_fragment_offset++, length, 0};
    clear_range(extent.get_range(), removal_limit);
    tables.extent_map.add_extent(inode, extent);
    add_bytes(expected_bytes, extent);
    inode.mutable_attributes()->set_size(std::max(inode.attributes().size(), extent.get_end()));
  }

  void check_range(Range range) const {
    ByteMap actual_bytes;
    tables.extent_map.scan_range(inode, range, [&](const FileExtent& extent) {
      RC_ASSERT(extent.length > 0U);
      RC_ASSERT(actual_bytes.lower_bound(extent.file_offset) == actual_bytes.end());
      add_bytes(actual_bytes, extent);
      return true;
    });
    RC_ASSERT(actual_bytes == ByteMap(expected_bytes.lower_bound(range.begin),
                                      expected_bytes.lower_bound(range.end)));
  }

  std::set<ByteMap::value_type> read_reverse_index() const {
    std::set<ByteMap::value_type> referenced_bytes;
    tables.extents.scan_references(
        {kTestSegmentId, 0}, kTestSegmentId,
        [&](InodeId, const FileExtent& extent) {
          ByteMap bytes;
          add_bytes(bytes, extent);
          referenced_bytes.insert(bytes.begin(), bytes.end());
          return true;
        },
        [](ReferencePosition) { return true; });
    return referenced_bytes;
  }

  CountingStore store;
  PartitionTables tables{0, store};
  proto::InodeRecord& inode = InodeUpdate::create_inode(tables, {}).change_internal_state();
  ByteMap expected_bytes;
  uint32_t next_fragment_offset = 0;
};

RC_GTEST_PROP(ExtentMapTest, MatchesByteModelAndLeavesNoGarbage, ()) {
  ModelledFile file;
  const size_t removal_limit = draw_below(5);
  for (int i = 0; i < 150; ++i) {
    const uint64_t offset = draw_below(kModelFileSize);
    const uint64_t choice = draw_below(20);
    if (choice < 14) {
      file.write_extent(offset, 1 + draw_below(choice < 11 ? 5 : 60), removal_limit);
    } else if (choice < 16) {
      file.clear_range({offset, offset + 1 + draw_below(40)}, removal_limit);
    } else if (choice < 17) {
      file.clear_range({offset, UINT64_MAX}, removal_limit);
      file.inode.mutable_attributes()->set_size(offset);
    } else {
      collect_garbage(file.tables, 1 + draw_below(12));
    }
    file.check_range({0, UINT64_MAX});
    file.check_range({offset, offset + draw_below(30)});
    RC_ASSERT(std::ranges::includes(file.read_reverse_index(), file.expected_bytes));
  }

  const proto::PartitionStatistics& statistics = file.tables.get_statistics();
  while (statistics.garbage_range_count() > 0) {
    collect_garbage(file.tables, 7);
  }
  file.check_range({0, UINT64_MAX});
  RC_ASSERT(std::ranges::equal(file.read_reverse_index(), file.expected_bytes));
  RC_ASSERT(statistics.extent_bytes() == file.expected_bytes.size());
  RC_ASSERT(file.inode.attributes().allocated_bytes() == file.expected_bytes.size());
  RC_ASSERT(file.store.count_keys(keys::kExtentTag) == statistics.extent_count());
  RC_ASSERT(file.store.count_keys(keys::kReferenceTag) == statistics.extent_count());
  RC_ASSERT(file.store.count_keys(keys::kGarbageTag) == 0U);
}

class LargeExtentMapTest : public PartitionTest {
 protected:
  static constexpr int kExtentCount = 20'000;
  static constexpr uint64_t kMaxOperationCount = 2500;

  void SetUp() override {
    for (int i = 0; i < kExtentCount; ++i)
      get_value(mutate(make_append(file, make_extent(100, i))));
  }

  // Applies `request` and then removes the garbage, with bounded work in each command.
  void expect_bounded_commands(const proto::MutationRequest& request) {
    store.operation_count = 0;
    get_value(mutate(request));
    EXPECT_LT(store.operation_count, kMaxOperationCount);
    store.operation_count = 0;
    delete_unclaimed_files();
    EXPECT_LT(store.operation_count, kMaxOperationCount);
    restart();
    while (get_statistics().garbage_range_count() > 0) {
      store.operation_count = 0;
      collect_garbage_batch();
      ASSERT_LT(store.operation_count, kMaxOperationCount);
    }
    EXPECT_EQ(store.count_keys(keys::kReferenceTag), get_statistics().extent_count());
  }
};

TEST_F(LargeExtentMapTest, AppendTakesTwoStoreOperations) {
  store.operation_count = 0;
  get_value(mutate(make_append(file, make_extent(100, kExtentCount))));
  EXPECT_EQ(store.operation_count, 2);
}

TEST_F(LargeExtentMapTest, TruncateDoesBoundedWorkPerCommand) {
  expect_bounded_commands(make_truncate(file.inode_id(), 250));
  EXPECT_EQ(get_statistics().extent_count(), 3);
  EXPECT_EQ(get_inode(file.inode_id()).allocated_bytes(), 250);
}

TEST_F(LargeExtentMapTest, OverwriteDoesBoundedWorkPerCommand) {
  expect_bounded_commands(make_write(file, 50, make_extent(100 * (kExtentCount - 1))));
  EXPECT_EQ(get_value(read_page(make_extent_query(file))).extents_size(), 3);
  EXPECT_EQ(get_statistics().extent_count(), 3);
}

TEST_F(LargeExtentMapTest, UnlinkDoesBoundedWorkPerCommand) {
  expect_bounded_commands(make_remove(kRootInodeId, "file"));
  EXPECT_EQ(get_statistics().extent_count(), 0);
  EXPECT_EQ(store.count_keys(keys::kFileHintTag), 0);
}

TEST_F(LargeExtentMapTest, SequentialOverwritesDoNotAccumulateRegions) {
  constexpr uint32_t kLength = 100 * (ExtentMap::kRemovalLimit + 1);
  for (int i = 0; i < 50; ++i)
    get_value(mutate(make_write(file, i * kLength, make_extent(kLength))));
  proto::InodeRecord buffer;
  EXPECT_EQ(get_tables().inodes.find_inode(file.inode_id(), buffer)->regions_size(), 2);
}

TEST_F(LargeExtentMapTest, PagesCoverTheRangeAndOnlyRewritesChangeRewriteVersion) {
  const proto::ExtentPage first_page = get_value(read_page(make_extent_query(file, 50)));
  EXPECT_EQ(first_page.extents_size(), kMaxExtentPageLength);
  EXPECT_EQ(first_page.extents(0).stripe_data_offset(), 50);
  EXPECT_EQ(first_page.end_offset(), 100 * kMaxExtentPageLength);

  get_value(mutate(make_append(file, make_extent(100))));
  const proto::ReadExtentsRequest next_query = make_extent_query(file, first_page.end_offset());
  const proto::ExtentPage second_page = get_value(read_page(next_query));
  EXPECT_EQ(second_page.extents(0).fragment_offset(), kMaxExtentPageLength);
  EXPECT_GT(second_page.attributes().version(), first_page.attributes().version());
  EXPECT_EQ(second_page.attributes().rewrite_version(), first_page.attributes().rewrite_version());

  get_value(mutate(make_write(file, 0, make_extent(1))));
  EXPECT_GT(get_value(read_page(next_query)).attributes().rewrite_version(),
            first_page.attributes().rewrite_version());
}

TEST_F(LargeExtentMapTest, LiveRangePagesCountEveryExtentOnce) {
  proto::GetLiveRangesRequest request;
  request.add_segment_ids(kTestSegmentId);
  uint64_t extent_count = 0;
  int page_count = 0;
  for (bool has_more = true; has_more; ++page_count) {
    const proto::GetLiveRangesResponse response = get_live_ranges(get_tables(), request);
    extent_count += response.segments(0).extent_count();
    has_more = response.has_next_fragment_offset();
    request.set_start_fragment_offset(response.next_fragment_offset());
  }
  EXPECT_EQ(extent_count, kExtentCount);
  EXPECT_GT(page_count, 1);
}

}  // namespace
}  // namespace quorumfs
