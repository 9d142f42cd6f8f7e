// Runs queries on RocksDB with time slices that end at once, so that every gap interrupts them.
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "io/runtime/event_loop.h"
#include "metadata/operations/reclamation_operations.h"
#include "metadata/queries/partition_queries.h"
#include "replication/buffered_group_store.h"
#include "support/metadata_requests.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

// Of 20,000 entries and extents, a few in RocksDB and a few in the write buffer are left.
class TimeSliceTest : public testing::Test {
 protected:
  static constexpr uint32_t kKeyCount = 20'000;

  TimeSliceTest() {
    tables.emplace(0, store);
    for (uint32_t i = 0; i < kKeyCount; ++i) insert_keys(i);
    flush_buffer();
    get_value(storage.get_store().flush());
    for (uint32_t i = 0; i < kKeyCount; ++i) {
      if (i != 5000 && i != 5001 && i != 12'000) erase_keys(i);
    }
    flush_buffer();
    erase_keys(5001);
    for (const uint32_t i : {1024, 1025, 9000, 19'999}) insert_keys(i);
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  static std::string get_name(uint32_t index) { return fmt::format("{:05}", index); }
  static FileExtent get_extent(uint32_t index) {
    return {index, 1, kTestSegmentId, 10 * index, 1, 0};
  }

  void insert_keys(uint32_t index) {
    store.put(keys::make_entry_key(kRootInodeId, get_name(index)), {});
    tables->extents.insert_extent({}, get_extent(index));
    expected_indexes.insert(index);
  }
  void erase_keys(uint32_t index) {
    store.erase(keys::make_entry_key(kRootInodeId, get_name(index)));
    tables->extents.remove_run_part({}, {{get_extent(index)}}, get_extent(index).get_range());
    expected_indexes.erase(index);
  }
  void flush_buffer() {
    get_value(storage.get_store().write(store.begin_flush()()));
    store.end_flush();
  }

  const std::string directory = fmt::format("{}/time_slice_test.{}", testing::TempDir(), getpid());
  EventLoop loop;
  std::unique_ptr<Disk> disk = get_value(loop.open_disk(directory));
  ReplicaStorage storage{loop, *disk, [] {}};
  std::vector<StoredReplica> stored_replicas =
      get_value(storage.open({.journal_bytes = 256 << 10, .restart_reserve_bytes = 0}));
  BufferedGroupStore store{storage, 1};
  std::optional<PartitionTables> tables;
  std::multiset<uint32_t> expected_indexes;
};

TEST_F(TimeSliceTest, InterruptedListingReturnsEveryEntryOnce) {
  proto::ReadDirectoryRequest request;
  request.set_directory_id(kRootInodeId);
  TimeSlice time_slice(loop, 0s);
  std::multiset<uint32_t> indexes;
  int empty_page_count = 0;
  for (bool has_more = true; has_more;) {
    const auto page = get_value(read_directory(*tables, request, time_slice));
    for (const auto& entry : page.entries()) indexes.insert(std::stoul(entry.name()));
    empty_page_count += page.entries().empty();
    has_more = page.has_more();
  }
  EXPECT_EQ(indexes, expected_indexes);
  EXPECT_GT(empty_page_count, 10);
}

TEST_F(TimeSliceTest, InterruptedLiveRangeQueryReturnsEveryExtentOnce) {
  proto::GetLiveRangesRequest request;
  request.add_segment_ids(kTestSegmentId);
  request.set_includes_extents(true);
  std::multiset<uint32_t> indexes;
  int empty_page_count = 0;
  for (bool has_more = true; has_more;) {
    const auto page = get_live_ranges(*tables, request, TimeSlice(loop, 0s));
    for (const auto& item : page.segments(0).extents()) indexes.insert(item.extent().file_offset());
    empty_page_count += page.segments(0).extents().empty();
    has_more = page.has_next_fragment_offset();
    request.set_start_fragment_offset(page.next_fragment_offset());
  }
  EXPECT_EQ(indexes, expected_indexes);
  EXPECT_GT(empty_page_count, 10);
}

}  // namespace
}  // namespace quorumfs
