#include <gmock/gmock.h>

#include "client/snapshots/snapshots.h"
#include "common/key_encoding.h"
#include "io/runtime/concurrent_loop.h"
#include "metadata/state/inode_table.h"
#include "metadata/state/keys.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ConsistencyCheckTest : public MaintenanceFixture {
 protected:
  void SetUp() override {
    start_cluster(14);
    append_to_file("file", 5000);
    ASSERT_THAT(find_problem_kinds(), IsEmpty());
    // Followers apply commands lazily.
    simulator_.run_for(2s);
  }

  // Damages the partition in the same way on every replica.
  void erase_records(PartitionId partition_id, const std::string& prefix) {
    for (int i = 0; i < kMetadataNodeCount; ++i) {
      const auto replica = cluster_->find_node(i)->find_group_host()->find_replica(partition_id);
      replica->get_state_machine().flush_to_store();
      std::vector<std::string> keys;
      replica->get_store().scan(prefix, get_prefix_end(prefix),
                                [&](std::string_view key, std::string_view) {
                                  keys.emplace_back(key);
                                  return true;
                                });
      ASSERT_FALSE(keys.empty());
      for (const std::string& key : keys) replica->get_store().erase(key);
      replica->get_state_machine().handle_snapshot_installed();
    }
  }

  std::vector<std::string> find_problem_kinds() {
    std::vector<std::string> kinds;
    for (const auto& [identity, problem] : check_consistency().problems)
      kinds.push_back(problem.kind);
    return kinds;
  }

  InodeId get_inode_id() { return files_.at("file").handle.inode_id; }
  PartitionId get_partition_id() { return get_inode_partition(get_inode_id()); }
};

TEST_F(ConsistencyCheckTest, EveryFileAndExtentIsCountedOnce) {
  append_to_file("log", 100, 70);
  // More inodes than one range of the scan has.
  constexpr int kEmptyFileCount = 2500;
  const InodeId directory_id = files_.at("log").directory_id;
  run_as_writer(run_with_concurrency(kEmptyFileCount, 32, [&](size_t index) -> Task<void> {
    EXPECT_TRUE(is_ok(co_await writer_->create_file(directory_id, std::to_string(index),
                                                    CreateMode::kExclusive)));
  }));
  const ConsistencyReport report = check_consistency();
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.directory_count, 3);
  EXPECT_EQ(report.file_count, kEmptyFileCount + 2);
  EXPECT_EQ(report.extent_count, 71);
  EXPECT_EQ(report.extent_bytes, 12'000);
}

class SnapshotCheckTest : public ConsistencyCheckTest {
 protected:
  // Each of three snapshots has another version of the file's inode.
  void SetUp() override {
    ConsistencyCheckTest::SetUp();
    for (const char* name : {"1", "2", "3"}) {
      get_value(run_as_administrator(create_snapshot(*administrator_, kRootVolumeId, name)));
      append_to_file("file", 10);
    }
    ASSERT_THAT(find_problem_kinds(), IsEmpty());
    ASSERT_EQ(check_consistency().snapshot_count, 3);
    simulator_.run_for(2s);
  }
};

TEST_F(SnapshotCheckTest, EntryWithoutAnInodeInOneSnapshotIsFound) {
  erase_records(get_partition_id(),
                encode_key(keys::kPreservedRowTag, keys::get_tag_begin(keys::kInodeTag),
                           get_inode_id(), SnapshotId{2}));
  EXPECT_THAT(find_problem_kinds(),
              ElementsAre("dangling_snapshot_entry", "snapshot_index_mismatch"));
}

TEST_F(SnapshotCheckTest, PreservedRowWithoutAnIndexRowIsFound) {
  erase_records(get_partition_id(),
                encode_key(keys::kPreservedIndexTag, kRootVolumeId, SnapshotId{2}));
  EXPECT_THAT(find_problem_kinds(), ElementsAre("snapshot_index_mismatch"));
}

TEST_F(SnapshotCheckTest, PreservedRowWithoutASnapshotIsFound) {
  erase_records(get_partition_id(), keys::get_tag_begin(keys::kSnapshotStateTag));
  const auto kinds = find_problem_kinds();
  EXPECT_THAT(kinds, testing::Contains("leaked_snapshot_row").Times(3));
  EXPECT_THAT(kinds, testing::Contains("unreadable_snapshot"));
}

TEST_F(ConsistencyCheckTest, InodeWithoutAnEntryIsFound) {
  erase_records(get_partition_id(), encode_key(keys::kEntryTag, files_.at("file").directory_id));
  EXPECT_THAT(find_problem_kinds(), ElementsAre("orphan_inode"));
}

TEST_F(ConsistencyCheckTest, EntryWithoutAnInodeAndItsLeakedExtentAreFound) {
  erase_records(get_partition_id(), encode_key(keys::kInodeTag, get_inode_id()));
  EXPECT_THAT(find_problem_kinds(),
              ElementsAre("dangling_entry", "leaked_reference", "usage_mismatch"));
}

TEST_F(ConsistencyCheckTest, ExtentWithoutAReverseIndexEntryIsFound) {
  erase_records(get_partition_id(), encode_key(keys::kReferenceTag));
  EXPECT_THAT(find_problem_kinds(), ElementsAre("missing_reference"));
}

TEST_F(ConsistencyCheckTest, ExtentWithoutASegmentIsFound) {
  const SegmentId segment_id = get_inspection("file").extents.at(0).segment_id();
  erase_records(get_segment_owner(segment_id), encode_key('s', segment_id));
  EXPECT_THAT(find_problem_kinds(), ElementsAre("missing_segment", "unreadable_file"));
}

TEST_F(ConsistencyCheckTest, InodeFarAboveTheIdCounterIsFound) {
  const InodeId orphan_id = make_inode_id(get_partition_id(), uint64_t{1} << 40);
  for (int i = 0; i < kMetadataNodeCount; ++i) {
    const auto replica =
        cluster_->find_node(i)->find_group_host()->find_replica(get_partition_id());
    replica->get_state_machine().flush_to_store();
    GroupStore& store = replica->get_store();
    proto::InodeRecord inode;
    ASSERT_TRUE(store.get_record(encode_key(keys::kInodeTag, get_inode_id()), inode));
    inode.mutable_attributes()->set_inode_id(orphan_id);
    store.put_record(encode_key(keys::kInodeTag, orphan_id), inode);
    replica->get_state_machine().handle_snapshot_installed();
  }
  EXPECT_THAT(find_problem_kinds(), testing::Contains("orphan_inode"));
}

}  // namespace
}  // namespace quorumfs
