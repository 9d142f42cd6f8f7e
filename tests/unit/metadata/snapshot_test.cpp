#include <gmock/gmock.h>

#include <random>

#include "metadata/snapshots/snapshot_queries.h"
#include "metadata/snapshots/snapshot_schedule.h"
#include "support/seeds.h"
#include "unit/metadata/test_partition.h"

namespace quorumfs {
namespace {

// A byte in a stripe: the fragment offset and the data offset.
using BytePosition = std::pair<uint64_t, uint32_t>;

struct FileImage {
  bool operator==(const FileImage&) const = default;

  uint64_t size = 0;
  int64_t ctime_ns = 0;
  std::map<std::string, std::string> extended_attributes;
  // By file offset, where each byte was first written.
  std::map<uint64_t, BytePosition> bytes;
};
using TreeImage = std::map<std::string, FileImage>;

class SnapshotPartitionTest : public testing::Test, public TestPartition {
 protected:
  SnapshotPartitionTest() {
    proto::PartitionCommand command;
    command.set_raise_format_version(kVolumesFeature.version);
    get_value(apply(command));
  }

  void update_state(const proto::UpdateSnapshotStateRequest& request) {
    proto::PartitionCommand command;
    *command.mutable_snapshot_command()->mutable_update_state() = request;
    get_value(apply(command));
  }
  SnapshotId take_snapshot() {
    proto::UpdateSnapshotStateRequest request;
    request.mutable_prepared_round()->set_round_id(get_tables().header.cut_id() + 1);
    request.mutable_prepared_round()->add_volume_ids(kRootVolumeId);
    update_state(request);
    request.set_cut_id(request.prepared_round().round_id());
    update_state(request);
    return request.cut_id();
  }
  void delete_snapshot(SnapshotId snapshot_id) {
    proto::UpdateSnapshotStateRequest request;
    request.add_deleted_snapshots()->set_snapshot_id(snapshot_id);
    update_state(request);
  }
  void erase_row_batch() {
    proto::PartitionCommand command;
    command.mutable_snapshot_command()->mutable_erase_unused_rows();
    get_value(apply(command));
  }

  Result<proto::QuerySnapshotResponse> send_query(SnapshotId snapshot_id, InodeId inode_id,
                                                  proto::QuerySnapshotRequest request = {}) const {
    request.mutable_snapshot()->set_snapshot_id(snapshot_id);
    request.set_inode_id(inode_id);
    return query_snapshot(get_tables(), request);
  }

  BytePosition find_origin(BytePosition position) const {
    const auto found = origins.find(position);
    return found == origins.end() ? position : found->second;
  }
  void add_bytes(const FileExtent& extent, FileImage& image) const {
    for (uint32_t index = 0; index < extent.length; ++index) {
      const BytePosition origin =
          find_origin({extent.fragment_offset, extent.stripe_data_offset + index});
      ASSERT_TRUE(image.bytes.emplace(extent.file_offset + index, origin).second);
    }
  }

  FileImage read_snapshot_file(SnapshotId snapshot_id, const proto::InodeAttributes& file) const {
    FileImage image{file.size(), file.ctime_ns()};
    proto::QuerySnapshotRequest request;
    request.mutable_extended_attributes();
    const auto response = get_value(send_query(snapshot_id, file.inode_id(), request));
    for (const auto& attribute : response.extended_attributes()) {
      EXPECT_TRUE(image.extended_attributes.emplace(attribute.name(), attribute.value()).second);
    }
    while (request.extents().offset() < file.size()) {
      // The short first page ends within an extent.
      request.mutable_extents()->set_length(request.extents().offset() == 0 ? 7 : UINT64_MAX);
      const auto page = get_value(send_query(snapshot_id, file.inode_id(), request));
      for (const auto& extent : page.extents()) add_bytes(FileExtent::from_proto(extent), image);
      request.mutable_extents()->set_offset(page.end_offset());
    }
    return image;
  }

  TreeImage read_snapshot_tree(SnapshotId snapshot_id) const {
    TreeImage tree;
    proto::QuerySnapshotRequest request;
    request.set_start_after_name("");
    while (true) {
      const auto page = get_value(send_query(snapshot_id, kRootInodeId, request));
      for (const proto::DirectoryEntry& entry : page.entries()) {
        EXPECT_TRUE(
            tree.emplace(entry.name(), read_snapshot_file(snapshot_id, entry.attributes())).second);
        request.set_entry_name(entry.name());
        EXPECT_EQ(get_value(send_query(snapshot_id, kRootInodeId, request)).entries(0).inode_id(),
                  entry.inode_id());
      }
      if (!page.has_resume_name()) return tree;
      request.set_start_after_name(page.resume_name());
    }
  }

  // The files are named by the numbers below `name_count`.
  TreeImage read_live_tree(int name_count) const {
    TreeImage tree;
    for (int index = 0; index < name_count; ++index) {
      const auto entry = look_up(kRootInodeId, std::to_string(index));
      if (!entry) continue;
      proto::InodeRecord buffer;
      const proto::InodeRecord& inode = *get_tables().inodes.find_inode(entry->inode_id(), buffer);
      FileImage& image =
          tree[entry->name()] = {inode.attributes().size(), inode.attributes().ctime_ns()};
      for (const std::string& name : list_extended_attribute_names(store, inode)) {
        image.extended_attributes[name] =
            *store.get(keys::make_extended_attribute_key(entry->inode_id(), name));
      }
      get_tables().extent_map.scan_range(inode, {0, UINT64_MAX}, [&](const FileExtent& extent) {
        add_bytes(extent, image);
        return true;
      });
    }
    return tree;
  }

  void write_bytes(const proto::InodeAttributes& file, uint64_t offset, uint32_t length) {
    get_value(mutate(make_write(file, offset, make_extent(length, next_fragment_offset += 64))));
  }

  // The byte from which a swap has copied each byte.
  std::map<BytePosition, BytePosition> origins;
  uint64_t next_fragment_offset = 0;
};

class RandomSnapshotTest : public testing::WithParamInterface<uint64_t>,
                           public SnapshotPartitionTest {
 protected:
  static constexpr int kNameCount = 12;

  uint64_t draw_below(uint64_t bound) { return engine() % bound; }
  std::string draw_name() { return std::to_string(draw_below(kNameCount)); }

  void change_random_file() {
    const std::string name = draw_name();
    const proto::InodeAttributes file = mutate_inode(make_create(
        kRootInodeId, name, S_IFREG | 0644,
        draw_below(15) == 0 ? proto::EXISTING_FILE_RECREATE : proto::EXISTING_FILE_OPEN));
    proto::MutationRequest attribute_change;
    attribute_change.mutable_set_extended_attribute()->set_inode_id(file.inode_id());
    attribute_change.mutable_set_extended_attribute()->set_name(
        std::string(1 + draw_below(3), 'a'));
    if (draw_below(3) > 0)
      attribute_change.mutable_set_extended_attribute()->set_value(draw_name());
    const std::array changes{attribute_change, make_remove(kRootInodeId, name),
                             make_rename(kRootInodeId, name, kRootInodeId, draw_name()),
                             make_link(kRootInodeId, draw_name(), file.inode_id()),
                             make_truncate(file.inode_id(), draw_below(100))};
    if (const uint64_t index = draw_below(3 * changes.size()); index < changes.size()) {
      std::ignore = mutate(changes[index]);
    } else if (draw_below(10) > 0) {
      write_bytes(file, draw_below(100), 1 + draw_below(draw_below(4) == 0 ? 600 : 30));
    } else {
      for (size_t offset = 0; offset < ExtentMap::kRemovalLimit + 100; ++offset)
        write_bytes(file, offset, 1);
    }
  }

  // Like compaction, it takes live, dead and preserved extents from the reverse index.
  void swap_random_extents() {
    std::map<InodeId, std::vector<FileExtent>> extents_by_inode;
    get_tables().extents.scan_references(
        {}, UINT64_MAX,
        [&](InodeId inode_id, const FileExtent& extent) {
          extents_by_inode[inode_id].push_back(extent);
          return true;
        },
        [](ReferencePosition) { return true; });
    if (extents_by_inode.empty()) return;
    auto& [inode_id, extents] =
        *std::next(extents_by_inode.begin(), draw_below(extents_by_inode.size()));
    std::ranges::shuffle(extents, engine);
    std::ranges::sort(extents, {}, &FileExtent::file_offset);

    proto::PartitionCommand command;
    proto::SwapExtentsRequest& swap = *command.mutable_swap_extents();
    swap.set_inode_id(inode_id);
    Range range{draw_below(50), 50 + draw_below(400)};
    *swap.add_replacement_extents() = make_extent(range.end, next_fragment_offset += 64);
    for (const FileExtent& extent : extents) {
      const FileExtent slice = extent.get_slice(range);
      if (slice.length == 0) continue;
      slice.copy_to_proto(*swap.add_expected_extents());
      range.begin = slice.get_end();
      for (uint32_t index = 0; index < slice.length; ++index) {
        origins[{next_fragment_offset, slice.file_offset + index}] =
            find_origin({slice.fragment_offset, slice.stripe_data_offset + index});
      }
    }
    const uint64_t preserved_bytes = get_tables().snapshots.get_preserved_bytes(kRootVolumeId);
    get_value(apply<proto::SwapExtentsResponse>(command));
    EXPECT_EQ(get_tables().snapshots.get_preserved_bytes(kRootVolumeId), preserved_bytes);
  }

  void run_background_step() {
    if (draw_below(10) == 0) swap_random_extents();
    if (draw_below(20) == 0) collect_garbage_batch();
    if (draw_below(20) == 0) delete_unclaimed_files();
    if (draw_below(10) == 0) erase_row_batch();
    if (draw_below(30) == 0) restart();
  }

  std::mt19937_64 engine{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seed, RandomSnapshotTest, testing::ValuesIn(get_test_seeds(6)),
                         testing::PrintToStringParamName());

TEST_P(RandomSnapshotTest, SnapshotsNeverChangeAndTheirDeletionErasesAllRows) {
  std::map<SnapshotId, TreeImage> expected_trees;
  for (int step = 0; step < 1000; ++step) {
    change_random_file();
    run_background_step();
    if (draw_below(15) > 0) continue;
    expected_trees[take_snapshot()] = read_live_tree(kNameCount);
    for (const auto& [snapshot_id, tree] : expected_trees) {
      ASSERT_TRUE(read_snapshot_tree(snapshot_id) == tree)
          << "snapshot_id=" << snapshot_id << " step=" << step;
    }
    while (!expected_trees.empty() && draw_below(10) < expected_trees.size()) {
      const SnapshotId deleted_id =
          std::next(expected_trees.begin(), draw_below(expected_trees.size()))->first;
      delete_snapshot(deleted_id);
      expected_trees.erase(deleted_id);
      EXPECT_TRUE(is_error(send_query(deleted_id, kRootInodeId), ErrorCode::kFileGone));
    }
  }

  for (const auto& [snapshot_id, tree] : expected_trees) delete_snapshot(snapshot_id);
  while (get_tables().snapshots.find_deletion_volume()) erase_row_batch();
  restart();
  for (const char tag :
       {keys::kPreservedRowTag, keys::kPreservedIndexTag, keys::kSnapshotStateTag}) {
    EXPECT_EQ(store.count_keys(tag), 0) << tag;
  }
  EXPECT_EQ(store.count_keys(keys::kReferenceTag), get_statistics().extent_count());
  EXPECT_EQ(get_tables().header.preserved_extent_count(), 0);
}

TEST_F(SnapshotPartitionTest, PagesCoverManyVisibleAndInvisibleRows) {
  constexpr int kCount = 3000;
  const proto::InodeAttributes file = mutate_inode(make_create(kRootInodeId, "0"));
  std::map<SnapshotId, TreeImage> expected_trees;
  for (const int stride : {kCount, 1, 3, 1, 2}) {
    for (int index = 1; index < kCount; index += stride) {
      write_bytes(file, index, stride == kCount ? kCount : 1);
      std::ignore = mutate(make_remove(kRootInodeId, std::to_string(index)));
      mutate_inode(make_create(kRootInodeId, std::to_string(index)));
    }
    expected_trees[take_snapshot()] = read_live_tree(kCount);
  }
  for (const auto& [snapshot_id, tree] : expected_trees) {
    EXPECT_TRUE(read_snapshot_tree(snapshot_id) == tree) << "snapshot_id=" << snapshot_id;
  }
}

TEST_F(SnapshotPartitionTest, FileThatWasDeletedBeforeTheSnapshotIsNotPreserved) {
  write_bytes(mutate_inode(make_create(kRootInodeId, "0")), 0, 100);
  get_value(mutate(make_remove(kRootInodeId, "0")));
  take_snapshot();
  delete_unclaimed_files();
  EXPECT_EQ(store.count_keys(keys::kPreservedRowTag), 0);
}

TEST_F(SnapshotPartitionTest, SwapMovesThePreservedExtentOfADeletedFile) {
  const proto::InodeAttributes file = mutate_inode(make_create(kRootInodeId, "0"));
  get_value(mutate(make_write(file, 0, make_extent(100))));
  const SnapshotId snapshot_id = take_snapshot();
  get_value(mutate(make_remove(kRootInodeId, "0")));
  delete_unclaimed_files();

  proto::PartitionCommand command;
  command.mutable_swap_extents()->set_inode_id(file.inode_id());
  *command.mutable_swap_extents()->add_expected_extents() = make_extent(100);
  *command.mutable_swap_extents()->add_replacement_extents() = make_extent(100, 640);
  EXPECT_EQ(get_value(apply<proto::SwapExtentsResponse>(command)).swapped_bytes(), 100);
  proto::QuerySnapshotRequest request;
  request.mutable_extents()->set_length(100);
  EXPECT_EQ(
      get_value(send_query(snapshot_id, file.inode_id(), request)).extents(0).fragment_offset(),
      640);
  EXPECT_EQ(store.count_keys(keys::kReferenceTag), 1);
}

TEST(SnapshotScheduleTest, KeepsTheNewestListedAndAllHeldOrManualSnapshots) {
  proto::SnapshotList list;
  list.mutable_schedule()->set_hourly_count(2);
  for (int hour = 0; hour < 6; ++hour) {
    proto::SnapshotRecord& record = *list.add_snapshots();
    record.set_name(fmt::format("hourly-19700101T0{}", hour));
    record.set_state(hour == 5 ? proto::SnapshotRecord::FAILED : proto::SnapshotRecord::LISTED);
    record.set_is_scheduled(hour != 0);
    if (hour == 1) record.add_holders("holder");
  }
  std::vector<std::string> changes;
  for (const auto& change : plan_scheduled_changes(list, Duration(5h).count())) {
    changes.push_back((change.has_create_snapshot() ? "create " : "delete ") + change.name());
  }
  EXPECT_THAT(changes,
              testing::ElementsAre("delete hourly-19700101T02", "create hourly-19700101T05"));
}

}  // namespace
}  // namespace quorumfs
