// Snapshots of a volume whose writers depend on each other, with failovers in each step of a round.
#include "client/snapshots/snapshot_reader.h"
#include "client/snapshots/snapshots.h"
#include "io/runtime/concurrent_loop.h"
#include "metadata/state/partition.h"
#include "simulation/volumes/volume_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kPartitionCount = 4;
constexpr size_t kWorkerCount = 3;

struct VolumeImage {
  bool operator==(const VolumeImage&) const = default;

  // By name, and then in the order of the partitions.
  std::map<std::string, std::vector<uint64_t>> file_sizes;
};

class SnapshotFaultsTest : public testing::WithParamInterface<uint64_t>, public VolumeFixture {
 protected:
  SnapshotFaultsTest() : VolumeFixture(GetParam()) {
    add_volume("/show");
    volume_id = get_attributes("/show").volume_id;
    for (int index = 0; std::ranges::count(directory_ids, 0) > 0; ++index) {
      const std::string path = fmt::format("/show/{}", index);
      add_directories(path);
      const InodeId directory_id = get_attributes(path).handle.inode_id;
      directory_ids[get_inode_partition(directory_id)] = directory_id;
    }
    for (size_t index = 0; index < kWorkerCount; ++index) {
      worker_tasks.spawn(append_in_turn(fmt::format("log{}", index)));
      worker_tasks.spawn(move_in_turn(fmt::format("token{}", index)));
    }
    simulator.run_for(500ms);
  }

  uint64_t draw_below(uint64_t bound) { return simulator.get_random_engine()() % bound; }

  // Each write begins after the acknowledgement of one in the preceding partition.
  Task<void> append_in_turn(std::string name) {
    std::vector<FileHandle> files;
    files.reserve(kPartitionCount);
    for (const InodeId directory_id : directory_ids) {
      files.push_back(
          get_value(co_await worker->create_file(directory_id, name, CreateMode::kExclusive))
              .handle);
    }
    for (uint64_t offset = 0;; ++offset) {
      for (const FileHandle file : files) {
        while (!co_await worker->write_file(file, offset, Buffer::copy_from("x"))) {
          ++failed_write_count;
          co_await worker->get_runtime().sleep_for(20ms);
        }
      }
      co_await limit_rate();
    }
  }

  Task<void> move_in_turn(std::string name) {
    get_value(co_await worker->create_file(directory_ids[0], name, CreateMode::kExclusive));
    for (size_t index = 0;;) {
      const size_t next_index = (index + 1) % kPartitionCount;
      const Result<void> moved = co_await worker->rename_entry(directory_ids[index], name,
                                                               directory_ids[next_index], name);
      if (moved || has_error(moved, ErrorCode::kNotFound)) index = next_index;
      co_await limit_rate();
    }
  }

  Task<void> limit_rate() { co_await worker->get_runtime().sleep_for(draw_below(20'000) * 1us); }

  VolumeImage read_snapshot(const std::string& name) {
    const SnapshotReader reader(*client);
    const SnapshotKey key{
        volume_id, get_value(run_task(find_snapshot(*client, volume_id, name))).snapshot_id()};
    VolumeImage image;
    for (const InodeId directory_id : directory_ids) {
      const SnapshotInode directory{key, directory_id};
      for (const DirectoryEntry& entry :
           get_value(run_task(reader.read_directory(directory, "")))) {
        const Buffer data =
            get_value(run_task(reader.read_file(directory.get_child(entry), 0, 1 << 20)));
        EXPECT_EQ(std::string(data.data(), data.size()), std::string(data.size(), 'x'));
        image.file_sizes[entry.name].push_back(data.size());
      }
    }
    return image;
  }

  void check_new_snapshot(const std::string& name) {
    const VolumeImage& image = images[name] = read_snapshot(name);
    EXPECT_EQ(image.file_sizes.size(), 2 * kWorkerCount);
    for (const auto& [file_name, sizes] : image.file_sizes) {
      SCOPED_TRACE(
          fmt::format("{} in snapshot {}: {}", file_name, name, testing::PrintToString(sizes)));
      EXPECT_EQ(sizes.size(), file_name.starts_with("token") ? 1 : kPartitionCount);
      EXPECT_TRUE(std::ranges::is_sorted(sizes, std::greater()));
      EXPECT_LE(sizes.front(), sizes.back() + 1);
    }
  }

  // Returns -1 unless the partition has a leader whose state satisfies `predicate`.
  int find_leader_index(PartitionId partition_id,
                        const std::function<bool(const PartitionTables&)>& predicate) {
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      Node* node = cluster.find_node(index);
      const auto replica =
          node != nullptr ? node->find_group_host()->find_replica(partition_id) : nullptr;
      if (replica && replica->is_leader() &&
          predicate(dynamic_cast<Partition&>(replica->get_state_machine()).get_tables())) {
        return index;
      }
    }
    return -1;
  }

  Task<void> take_snapshot(std::string name) {
    EXPECT_TRUE(is_ok(co_await create_snapshot(*client, volume_id, name)));
  }

  void check_final_state() {
    worker_tasks.cancel_all();
    simulator.run_for(3s);
    for (const auto& [name, image] : images)
      EXPECT_EQ(read_snapshot(name).file_sizes, image.file_sizes) << name;
    expect_consistent();
    for (const auto& [name, image] : images)
      get_value(run_task(delete_snapshot(*client, volume_id, name)));
    for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
      const auto has_no_snapshot_state = [](const PartitionTables& tables) {
        return tables.snapshots.get_volumes().empty() &&
               tables.snapshot_catalog.get_lists().empty();
      };
      EXPECT_TRUE(simulator.run_until(
          [&] { return find_leader_index(partition_id, has_no_snapshot_state) >= 0; }, 1min));
    }
  }

  const std::unique_ptr<Client> worker = cluster.connect_client("worker");
  VolumeId volume_id = kRootVolumeId;
  std::array<InodeId, kPartitionCount> directory_ids{};
  std::map<std::string, VolumeImage> images;
  int failed_write_count = 0;
  TaskScope worker_tasks{worker->get_runtime()};
};

INSTANTIATE_TEST_SUITE_P(Seed, SnapshotFaultsTest, testing::ValuesIn(get_test_seeds(2)),
                         testing::PrintToStringParamName());

TEST_P(SnapshotFaultsTest, SnapshotsWithoutFaultsAreConsistentAndFailNoWrite) {
  for (int index = 0; index < 20; ++index) {
    run_task(take_snapshot(std::to_string(index)));
    check_new_snapshot(std::to_string(index));
  }
  EXPECT_EQ(failed_write_count, 0);
  check_final_state();
}

TEST_P(SnapshotFaultsTest, MovedDirectoryHasTheParentThatListsIt) {
  worker_tasks.cancel_all();
  const auto move_directory = [&](std::string name) -> Task<void> {
    get_value(co_await worker->create_directory(directory_ids[0], name, {.mode = 0755}));
    for (size_t index = 0;; index = (index + 1) % kPartitionCount) {
      get_value(co_await worker->rename_entry(directory_ids[index], name,
                                              directory_ids[(index + 1) % kPartitionCount], name));
    }
  };
  TaskScope move_task(worker->get_runtime());
  move_task.spawn(move_directory("shot"));
  simulator.run_for(500ms);
  const SnapshotReader reader(*client);
  for (int index = 0; index < 100; ++index) {
    const std::string name = std::to_string(index);
    run_task(take_snapshot(name));
    const SnapshotKey key{
        volume_id, get_value(run_task(find_snapshot(*client, volume_id, name))).snapshot_id()};
    std::vector<InodeId> listing_ids, parent_ids;
    for (const InodeId directory_id : directory_ids) {
      const auto entry = run_task(reader.look_up_entry({key, directory_id}, "shot"));
      if (!entry) continue;
      listing_ids.push_back(directory_id);
      parent_ids.push_back(entry->attributes.value_or(FileAttributes()).parent_id);
    }
    EXPECT_EQ(listing_ids.size(), 1);
    EXPECT_EQ(parent_ids, listing_ids) << "snapshot " << name;
    if (index > 0)
      get_value(run_task(delete_snapshot(*client, volume_id, std::to_string(index - 1))));
  }
}

// A restore or a mirror looks for other names of a file only up to its link count.
TEST_P(SnapshotFaultsTest, LinkCountCoversAllNamesOfAFile) {
  worker_tasks.cancel_all();
  const InodeId file_id =
      get_value(run_task(client->create_file(directory_ids[0], "frame", CreateMode::kExclusive)))
          .handle.inode_id;
  const auto link_repeatedly = [&]() -> Task<void> {
    for (size_t index = 0;; ++index) {
      const InodeId directory_id = directory_ids[index % kPartitionCount];
      get_value(co_await worker->create_hard_link(file_id, directory_id, "link"));
      get_value(co_await worker->remove_file(directory_id, "link"));
    }
  };
  TaskScope link_task(worker->get_runtime());
  link_task.spawn(link_repeatedly());
  const SnapshotReader reader(*client);
  for (int index = 0; index < 100; ++index) {
    const std::string name = std::to_string(index);
    run_task(take_snapshot(name));
    const SnapshotKey key{
        volume_id, get_value(run_task(find_snapshot(*client, volume_id, name))).snapshot_id()};
    uint32_t name_count = 1;
    for (const InodeId directory_id : directory_ids)
      name_count += run_task(reader.look_up_entry({key, directory_id}, "link")).has_value();
    EXPECT_GE(get_value(run_task(reader.get_attributes({key, file_id}))).link_count, name_count)
        << "snapshot " << name;
    if (index > 0)
      get_value(run_task(delete_snapshot(*client, volume_id, std::to_string(index - 1))));
  }
  link_task.cancel_all();
  simulator.run_for(5s);
  expect_consistent();
}

TEST_P(SnapshotFaultsTest, SnapshotSucceedsWhileEveryCheckOfTheCutIsSlow) {
  for (int index = 0; index < cluster.get_node_count(); ++index)
    cluster.get_host(index).set_network_delay(30ms);
  worker_tasks.spawn(run_concurrently(8, [this](size_t index) -> Task<void> {
    while (true) {
      std::ignore = co_await worker->set_extended_attribute(
          {directory_ids[index % kPartitionCount], 0}, "user.state", "busy");
    }
  }));
  simulator.run_for(2s);
  get_value(run_task(create_snapshot(*client, volume_id, "slow", 30s)));
  check_new_snapshot("slow");
}

TEST_P(SnapshotFaultsTest, SnapshotsAreConsistentAfterAFailoverInEachStep) {
  for (const bool is_catalog : {true, false}) {
    for (const bool is_cut : {false, true}) {
      const PartitionId partition_id = is_catalog ? 0 : 1 + draw_below(kPartitionCount - 1);
      const auto list = get_value(run_task(list_snapshots(*client, volume_id)));
      const SnapshotId last_id = images.empty() ? 0 : list.snapshots().rbegin()->snapshot_id();
      const auto has_reached_step = [&](const PartitionTables& tables) {
        return (is_cut ? tables.header.cut_id() : tables.header.snapshot_round().round_id()) >
               last_id;
      };
      const std::string name =
          fmt::format("partition{}-{}", partition_id, is_cut ? "cut" : "prepared");
      TaskScope creation(client->get_runtime());
      creation.spawn(take_snapshot(name));
      int node_index = -1;
      ASSERT_TRUE(simulator.run_until(
          [&] { return (node_index = find_leader_index(partition_id, has_reached_step)) >= 0; },
          1min));
      // The next entry of the round may reach some voters.
      simulator.run_for(draw_below(1000) * 1us);
      cluster.crash_node(node_index);
      ASSERT_TRUE(simulator.run_until([&] { return creation.get_task_count() == 0; }, 2min));
      check_new_snapshot(name);
      get_value(cluster.start_node(node_index));
    }
  }
  check_final_state();
}

using SnapshotScheduleTest = VolumeFixture;

TEST_F(SnapshotScheduleTest, RetentionKeepsTheNewestAndTheHeldSnapshotsAndFreesTheOthers) {
  const FileHandle file = add_file("/file", 1000);
  get_value(run_task(set_snapshot_schedule(*client, kRootVolumeId, 2, std::nullopt)));
  const auto list_names = [&] {
    const proto::SnapshotList list = get_value(run_task(list_snapshots(*client, kRootVolumeId)));
    std::vector<std::string> listed_names;
    for (const auto& record : list.snapshots()) listed_names.push_back(record.name());
    return listed_names;
  };
  std::vector<std::string> names;
  for (int hour = 0; hour < 5; ++hour) {
    simulator.run_for(8s);
    ASSERT_FALSE(list_names().empty());
    names.push_back(list_names().back());
    if (hour == 1) get_value(run_task(hold_snapshot(*client, kRootVolumeId, names[1], "legal")));
    get_value(run_task(client->write_file(file, 0, Buffer::copy_from(std::string(1000, 'y')))));
    for (int index = 0; index < cluster.get_node_count() && hour < 4; ++index)
      cluster.get_host(index).shift_wall_clock(1h);
  }
  EXPECT_THAT(list_names(), testing::ElementsAre(names[1], names[3], names[4]));
  EXPECT_EQ(get_value(run_task(get_volume_usage(*client, "/", false))).preserved_bytes, 3000);
}

class SnapshotOutageTest : public VolumeFixture {
 protected:
  // The controller and the two partitions have separate voters.
  SnapshotOutageTest() : VolumeFixture(/*seed=*/1, {.node_count = 27, .partition_count = 2}) {}
};

TEST_F(SnapshotOutageTest, UnavailablePartitionFailsTheSnapshotButNoWrite) {
  const FileHandle file = add_file("/file");
  std::vector<int> crashed_indexes;
  for (int index = 0; crashed_indexes.size() <= kVoterCount / 2; ++index) {
    if (!cluster.find_node(index)->find_group_host()->find_replica(1)) continue;
    cluster.crash_node(crashed_indexes.emplace_back(index));
  }
  std::optional<Result<void>> result;
  TaskScope creation(client->get_runtime());
  creation.spawn(
      detail::store_result(create_snapshot(*client, kRootVolumeId, "monday", 15s), result));
  while (!result) {
    EXPECT_TRUE(is_ok(run_task(client->set_attributes(file, {.size = 0}))));
    simulator.run_for(500ms);
  }
  ASSERT_TRUE(is_error(*result, ErrorCode::kDeadlineExceeded));
  EXPECT_EQ(result->error().message, "no answer from partitions 1");
  EXPECT_TRUE(is_ok(append_bytes(file)));

  for (const int index : crashed_indexes) get_value(cluster.start_node(index));
  EXPECT_TRUE(is_ok(run_task(create_snapshot(*client, kRootVolumeId, "tuesday"))));
}

}  // namespace
}  // namespace quorumfs
