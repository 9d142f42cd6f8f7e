#include "metadata/queries/consistency_queries.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "common/stripe_geometry.h"
#include "metadata/state/inode_update.h"
#include "test_partition.h"

namespace quorumfs {
namespace {

// Files without extents, with few and with many. Some are overwritten, truncated or deleted, and
// their dead extents await removal.
class ConsistencyQueriesTest : public testing::Test {
 protected:
  static constexpr int kFileCount = 3000;
  static constexpr uint32_t kLength = 10;

  ConsistencyQueriesTest() {
    std::mt19937 random_engine(1);
    for (int i = 0; i < kFileCount; ++i) {
      InodeUpdate update = InodeUpdate::create_inode(tables_, {});
      proto::InodeRecord& inode = update.change_internal_state();
      const uint64_t extent_count = random_engine() % (i % 10 == 0 ? 130 : 12);
      for (uint64_t j = 0; j < extent_count; ++j) write_extent(inode, j * kLength);
      const uint64_t choice = random_engine() % 20;
      if (choice == 0) write_extent(inode, 0);
      if (choice == 1 || choice == 2) {
        const uint64_t size = choice == 1 ? inode.attributes().size() / 2 : 0;
        tables_.extent_map.clear_range(inode, {size, UINT64_MAX}, /*removal_limit=*/0);
        inode.mutable_attributes()->set_size(size);
      }
      if (choice == 2) update.delete_inode();
    }
  }

  void write_extent(proto::InodeRecord& inode, uint64_t offset) {
    const SegmentId segment_id = make_segment_id(0, 1, extent_count_ % 3);
    const uint32_t fragment_offset = 100 * extent_count_++;
    const FileExtent extent{offset, kLength, segment_id, fragment_offset, kLength, 0};
    tables_.extent_map.clear_range(inode, extent.get_range(), /*removal_limit=*/0);
    tables_.extent_map.add_extent(inode, extent);
    inode.mutable_attributes()->set_size(std::max(inode.attributes().size(), extent.get_end()));
    references_[segment_id].add({fragment_offset, fragment_offset + get_shard_length(kLength)});
  }

  CountingStore store_;
  PartitionTables tables_{1, store_};
  uint32_t extent_count_ = 0;
  std::map<SegmentId, RangeSet> references_;
};

TEST_F(ConsistencyQueriesTest, InodePagesHaveAllLiveExtentsOfTheFilesThatTheyDoNotOmit) {
  size_t inode_count = 0;
  size_t omitted_count = 0;
  proto::ScanInodesRequest request;
  for (bool has_more = true; has_more;) {
    TimeSlice unlimited;
    const auto page = get_value(scan_inodes(tables_, request, unlimited));
    const std::set<InodeId> omitted_ids(page.omitted_inode_ids().begin(),
                                        page.omitted_inode_ids().end());
    std::vector<std::pair<InodeId, FileExtent>> expected_extents;
    for (const proto::InodeAttributes& attributes : page.inodes()) {
      const InodeId inode_id = attributes.inode_id();
      EXPECT_LT(inode_id, page.inode_id_limit());
      if (omitted_ids.contains(inode_id)) continue;
      proto::InodeRecord buffer;
      tables_.extent_map.scan_range(*tables_.inodes.find_inode(inode_id, buffer), {0, UINT64_MAX},
                                    [&](const FileExtent& extent) {
                                      expected_extents.emplace_back(inode_id, extent);
                                      return true;
                                    });
    }
    std::vector<std::pair<InodeId, FileExtent>> actual_extents;
    for (const proto::FileExtent& extent : page.extents()) {
      actual_extents.emplace_back(extent.inode_id(), FileExtent::from_proto(extent.extent()));
    }
    ASSERT_TRUE(actual_extents == expected_extents);
    inode_count += page.inodes_size();
    omitted_count += omitted_ids.size();
    has_more = page.has_more();
    request.set_start_inode_id(page.inodes().rbegin()->inode_id() + 1);
  }
  EXPECT_EQ(inode_count, tables_.get_statistics().file_count());
  EXPECT_GT(omitted_count, 0);
  EXPECT_LT(omitted_count, kFileCount / 5);
}

TEST_F(ConsistencyQueriesTest, ReferencePagesCoverTheWholeReverseIndex) {
  std::map<SegmentId, RangeSet> actual_references;
  proto::ScanReferencesResponse page;
  int page_count = 0;
  do {
    page = scan_reverse_index(tables_, page.next_position(), TimeSlice());
    for (const proto::SegmentUsage& usage : page.segments()) {
      actual_references[usage.segment_id()].add(get_value(RangeSet::from_proto(usage.ranges())));
    }
    ++page_count;
  } while (page.has_next_position());
  EXPECT_GT(page_count, 1);
  EXPECT_TRUE(actual_references == references_);
}

}  // namespace
}  // namespace quorumfs
