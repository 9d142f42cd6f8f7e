// Diffs and mirrors of a volume that changes at random during its snapshots. The oracle is a
// complete listing of each snapshot.
#include "client/mirror/mirror.h"

#include <deque>

#include "client/mirror/volume_target.h"
#include "client/snapshots/diff_search.h"
#include "client/snapshots/snapshot_reader.h"
#include "client/snapshots/snapshots.h"
#include "io/runtime/concurrent_loop.h"
#include "simulation/volumes/volume_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

struct ImageEntry {
  InodeId directory_id = 0;
  std::string name;
  InodeId inode_id = 0;
  // The attributes, extended attributes and contents.
  std::string description;
};
// By path.
using Image = std::map<std::string, ImageEntry>;

// Replaces inode ids with the first path of each inode.
std::map<std::string, std::string> describe_paths(const Image& image) {
  std::map<InodeId, std::string> first_paths;
  std::map<std::string, std::string> descriptions;
  for (const auto& [path, entry] : image) {
    descriptions[path] =
        entry.description + " inode=" + first_paths.try_emplace(entry.inode_id, path).first->second;
  }
  return descriptions;
}

std::multiset<std::string> list_exclusive_paths(const Image& image, const Image& other_image) {
  std::set<std::tuple<InodeId, std::string, InodeId>> other_links;
  for (const auto& [path, entry] : other_image)
    other_links.emplace(entry.directory_id, entry.name, entry.inode_id);
  std::multiset<std::string> paths;
  for (const auto& [path, entry] : image) {
    if (!other_links.contains({entry.directory_id, entry.name, entry.inode_id})) paths.insert(path);
  }
  return paths;
}

class SnapshotDiffTest : public VolumeFixture {
 protected:
  explicit SnapshotDiffTest(uint64_t seed = 1) : VolumeFixture(seed) {
    add_volume("/show");
    volume_id = get_attributes("/show").volume_id;
  }

  void take_snapshot(const std::string& name) {
    get_value(run_task(create_snapshot(*client, volume_id, name)));
  }
  std::vector<PathChange> list_changes(const std::string& old_name, const std::string& new_name) {
    return get_value(run_task(list_snapshot_changes(*client, volume_id, old_name, new_name)));
  }
  double get_walk_count() {
    return client->get_runtime().get_metrics().get_values()["client_snapshot_walks_total"];
  }

  VolumeId volume_id = kRootVolumeId;
};

TEST_F(SnapshotDiffTest, VolumeIsWalkedOnlyForAFileThatLacksDirectoryIds) {
  const FileHandle file = add_file("/show/file");
  size_t link_count = 1;
  for (const size_t expected_count : {3, 40}) {
    for (; link_count < expected_count; ++link_count) {
      add_directories(fmt::format("/show/{}/frames", link_count));
      get_value(link_file(file, "/show/new"));
      get_value(move_path("/show/new", fmt::format("/show/{}/frames/link", link_count)));
      get_value(link_file(file, fmt::format("/show/{}/removed", link_count)));
      remove_file(fmt::format("/show/{}/removed", link_count));
    }
    take_snapshot(fmt::format("old{}", link_count));
    get_value(append_bytes(file));
    take_snapshot(fmt::format("new{}", link_count));
    EXPECT_EQ(
        list_changes(fmt::format("old{}", link_count), fmt::format("new{}", link_count)).size(),
        link_count);
    EXPECT_EQ(get_walk_count(), link_count == 40 ? 1 : 0);
  }
}

TEST_F(SnapshotDiffTest, ChangesOnSeveralPagesOfADirectoryAreListedOnce) {
  constexpr size_t kFileCount = 4500;
  const auto change_files = [&](auto change_file) {
    run_task(run_with_concurrency(kFileCount, 128, [&](size_t index) -> Task<void> {
      get_value(co_await change_file(std::to_string(index)));
    }));
  };
  take_snapshot("empty");
  change_files([&](const std::string& name) {
    return client->create_file(volume_id, name, CreateMode::kExclusive);
  });
  take_snapshot("created");
  change_files([&](const std::string& name) {
    return client->rename_entry(volume_id, name, volume_id, name + "x");
  });
  take_snapshot("moved");
  EXPECT_EQ(
      std::ranges::count(list_changes("empty", "created"), PathChange::kCreated, &PathChange::kind),
      kFileCount);
  const std::vector<PathChange> changes = list_changes("created", "moved");
  EXPECT_EQ(std::ranges::count(changes, PathChange::kMoved, &PathChange::kind), kFileCount);
  EXPECT_EQ(changes.size(), kFileCount + 1);
}

// The inode of an unlinked file is visible in a later snapshot until its retention ends.
TEST_F(SnapshotDiffTest, DiffSucceedsWhileAnUnlinkedFileIsDeleted) {
  const FileHandle file = add_file("/show/file", 10);
  for (const bool is_old : {true, false}) {
    get_value(run_task(client->write_file(file, 0, Buffer::copy_from("y"))));
    get_value(run_task(client->set_attributes(file, {.mtime_ns = 1})));
    if (!is_old) remove_file("/show/file");
    take_snapshot(is_old ? "old" : "new");
  }
  // At the deletion, each of the diffs has reached another request.
  simulator.get_host("client").set_network_delay(20ms);
  run_task(run_concurrently(16, [&](size_t index) -> Task<void> {
    co_await client->get_runtime().sleep_for(index * 20ms);
    while (co_await client->get_attributes(file))
      EXPECT_TRUE(is_ok(co_await list_snapshot_changes(*client, volume_id, "old", "new")));
  }));
}

class RandomMirrorTest : public testing::WithParamInterface<uint64_t>, public SnapshotDiffTest {
 protected:
  // One process of `quorumfs mirror`.
  struct MirrorRun {
    SimulatedHost& host;
    std::unique_ptr<Client> client;
    std::unique_ptr<MirrorTarget> target;
    TreeWalk walk{host, /*file_concurrency=*/4};
    std::optional<Result<std::string>> result;
    TaskScope scope{host};
  };

  RandomMirrorTest() : SnapshotDiffTest(GetParam()) {
    add_volume("/copy");
    target_volume_id = get_attributes("/copy").volume_id;
    apply_changes(200);
  }

  uint64_t draw_below(uint64_t bound) { return simulator.get_random_engine()() % bound; }

  // The few names make most changes meet an existing entry.
  Task<EntryLocation> draw_entry() {
    EntryLocation entry{volume_id};
    while (true) {
      entry.name = std::to_string(draw_below(4));
      const auto inode = co_await client->look_up_entry(entry.directory_id, entry.name);
      if (!inode || !inode->is_directory() || draw_below(4) == 0) co_return entry;
      entry.directory_id = inode->handle.inode_id;
    }
  }

  Task<void> change_inode(FileHandle inode) {
    const std::string value = std::to_string(draw_below(UINT32_MAX));
    switch (draw_below(6)) {
      case 0:
        std::ignore = co_await client->set_attributes(inode, {.size = draw_below(100)});
        break;
      case 1:
        std::ignore = co_await client->allocate_range(inode, draw_below(100), 30,
                                                      {.keeps_size = true, .clears_range = true});
        break;
      case 2:
        std::ignore = co_await client->set_extended_attribute(
            inode, fmt::format("user.{}", draw_below(2)),
            draw_below(2) == 0 ? std::optional(value) : std::nullopt);
        break;
      case 3:
        std::ignore = co_await client->set_attributes(
            inode, {.mode = draw_below(07777), .uid = draw_below(9)});
        break;
      default:
        std::ignore = co_await client->write_file(inode, draw_below(100), Buffer::copy_from(value));
        // Neither the size nor the mtime then shows an overwrite.
        std::ignore = co_await client->set_attributes(inode, {.mtime_ns = 1});
    }
  }

  Task<void> change_entry() {
    const EntryLocation entry = co_await draw_entry();
    const EntryLocation other = co_await draw_entry();
    const auto inode = co_await client->look_up_entry(entry.directory_id, entry.name);
    const uint64_t choice = draw_below(10);
    if (!inode && choice < 4) {
      std::ignore = co_await client->create_directory(entry.directory_id, entry.name);
    } else if (!inode && choice == 4) {
      std::ignore = co_await client->create_symlink(entry.directory_id, entry.name, other.name);
    } else if (!inode) {
      const auto file =
          co_await client->create_file(entry.directory_id, entry.name, CreateMode::kRecreate);
      if (file)
        std::ignore =
            co_await client->write_file(file->handle, 0, Buffer::copy_from(std::string(120, 'x')));
    } else if (choice < 3) {
      std::ignore = co_await client->rename_entry(entry.directory_id, entry.name,
                                                  other.directory_id, other.name);
    } else if (choice == 3) {
      std::ignore =
          co_await client->create_hard_link(inode->handle.inode_id, other.directory_id, other.name);
    } else if (choice == 4) {
      std::ignore =
          co_await (inode->is_directory() ? client->remove_directory(entry.directory_id, entry.name)
                                          : client->remove_file(entry.directory_id, entry.name));
    } else if (choice == 5 && draw_below(3) == 0) {
      std::ignore =
          co_await client->create_file(entry.directory_id, entry.name, CreateMode::kRecreate);
    } else {
      co_await change_inode(inode->handle);
    }
  }

  void start_changes(size_t change_count) {
    changes.spawn(run_with_concurrency(change_count, 6, [this](size_t) { return change_entry(); }));
  }
  void apply_changes(size_t change_count) {
    start_changes(change_count);
    ASSERT_TRUE(simulator.run_until([&] { return changes.get_task_count() == 0; }, 10min));
  }

  Task<void> add_to_image(Image& image, SnapshotKey snapshot, std::string path, ImageEntry entry) {
    const SnapshotReader reader(*client);
    const SnapshotInode inode{snapshot, entry.inode_id};
    const FileAttributes attributes = get_value(co_await reader.get_attributes(inode));
    entry.description = fmt::format("mode={:o} uid={} mtime={} {}", attributes.mode, attributes.uid,
                                    attributes.mtime_ns, attributes.symlink_target);
    for (const auto& [name, value] : get_value(co_await reader.read_extended_attributes(inode)))
      entry.description += fmt::format("{}={} ", name, value);
    if (attributes.is_regular_file())
      entry.description += get_value(co_await reader.read_file(inode, 0, 1000)).get_view();
    image[path] = entry;
    if (!attributes.is_directory()) co_return;
    for (const DirectoryEntry& child : get_value(co_await reader.read_directory(inode, ""))) {
      if (child.name == kMirrorDirectoryName) continue;
      co_await add_to_image(image, snapshot, path == "." ? child.name : join_path(path, child.name),
                            {entry.inode_id, child.name, child.inode_id});
    }
  }

  Image read_image(VolumeId read_volume_id, const std::string& name) {
    Image image;
    const SnapshotId snapshot_id =
        get_value(run_task(find_intact_snapshot(*client, read_volume_id, name)));
    run_task(add_to_image(image, {read_volume_id, snapshot_id}, ".", {.inode_id = read_volume_id}));
    return image;
  }

  void check_diff(const std::string& old_name, const std::string& new_name) {
    SCOPED_TRACE(fmt::format("from {} to {}", old_name, new_name));
    const Image old_image = read_image(volume_id, old_name);
    const Image new_image = read_image(volume_id, new_name);
    std::map<PathChange::Kind, std::multiset<std::string>> paths;
    for (const PathChange& change : list_changes(old_name, new_name)) {
      const bool is_moved = change.kind == PathChange::kMoved;
      paths[is_moved ? PathChange::kCreated : change.kind].insert(change.path);
      if (is_moved) paths[PathChange::kDeleted].insert(change.old_path);
    }
    EXPECT_EQ(paths[PathChange::kDeleted], list_exclusive_paths(old_image, new_image));
    EXPECT_EQ(paths[PathChange::kCreated], list_exclusive_paths(new_image, old_image));
    std::map<InodeId, std::string> old_descriptions;
    for (const auto& [path, entry] : old_image)
      old_descriptions[entry.inode_id] = entry.description;
    for (const auto& [path, entry] : new_image) {
      EXPECT_TRUE(old_descriptions[entry.inode_id] == entry.description ||
                  paths[PathChange::kCreated].contains(path) ||
                  paths[PathChange::kChanged].contains(path))
          << path;
    }
  }

  MirrorRun& start_run() {
    const std::string host_name = fmt::format("mirror.{}", runs.size());
    MirrorRun& run =
        runs.emplace_back(simulator.get_host(host_name), cluster.connect_client(host_name));
    run.target = make_volume_target(*run.client, target_volume_id);
    run.scope.spawn(detail::store_result(
        update_mirror(*run.client, *run.target, run.walk, {volume_id, "offsite"}), run.result));
    return run;
  }

  Result<std::string> wait_for_run(MirrorRun& run) {
    run.host.set_paused(false);
    EXPECT_TRUE(simulator.run_until([&] { return run.result.has_value(); }, 10min));
    return run.result.value();
  }

  void expect_equal_target(const std::string& name, const std::string& target_name) {
    EXPECT_THAT(describe_paths(read_image(target_volume_id, target_name)),
                testing::ContainerEq(describe_paths(read_image(volume_id, name))));
  }

  VolumeId target_volume_id = kRootVolumeId;
  std::deque<MirrorRun> runs;
  TaskScope changes{client->get_runtime()};
};

INSTANTIATE_TEST_SUITE_P(Seed, RandomMirrorTest, testing::ValuesIn(get_test_seeds(2)),
                         testing::PrintToStringParamName());

TEST_P(RandomMirrorTest, DiffEqualsTheComparisonOfCompleteListings) {
  constexpr int kSnapshotCount = 12;
  for (int index = 0; index < kSnapshotCount; ++index) {
    start_changes(40);
    simulator.run_for(draw_below(10'000) * 1us);
    take_snapshot(std::to_string(index));
    apply_changes(0);
    if (index > 0) check_diff(std::to_string(index - 1), std::to_string(index));
  }
  for (const char* name : {"1", "5", "6"})
    get_value(run_task(delete_snapshot(*client, volume_id, name)));
  simulator.run_for(3s);
  for (const char* name : {"0", "4"}) check_diff(name, "7");
  expect_consistent();
}

// Each directory changes once, so no other change makes the diff examine it.
TEST_P(RandomMirrorTest, DiffHasTheEntriesOfTransactionsThatSpanTheCut) {
  constexpr size_t kMoveCount = 150;
  const auto add_directory = [&](std::string name) -> Task<InodeId> {
    co_return get_value(co_await client->create_directory(volume_id, name)).handle.inode_id;
  };
  std::vector<std::pair<InodeId, InodeId>> moves(kMoveCount);
  run_task(run_with_concurrency(kMoveCount, 16, [&](size_t index) -> Task<void> {
    moves[index].first = co_await add_directory(fmt::format("source{}", index));
    moves[index].second = co_await add_directory(fmt::format("target{}", index));
    // The file's inode then changes in the same log entry as the target directory.
    get_value(co_await client->create_file(moves[index].second, "file", CreateMode::kExclusive));
    get_value(
        co_await client->rename_entry(moves[index].second, "file", moves[index].first, "file"));
  }));
  take_snapshot("before");
  changes.spawn(run_concurrently(kMoveCount, [&](size_t index) -> Task<void> {
    co_await client->get_runtime().sleep_for(index * 100us);
    get_value(
        co_await client->rename_entry(moves[index].first, "file", moves[index].second, "file"));
  }));
  take_snapshot("during");
  apply_changes(0);
  take_snapshot("after");
  check_diff("before", "during");
  check_diff("during", "after");
}

// A paused run is like a killed one, until it continues during or after its successor.
TEST_P(RandomMirrorTest, RunThatIsPausedAtAnyRequestIsFinishedByTheNext) {
  std::string name;
  for (int index = 0; index < 5; ++index) {
    MirrorRun& paused_run = start_run();
    // The first run relies on link counts, which can lack a concurrent link.
    if (index > 0) start_changes(40);
    const uint64_t send_count = draw_below(1500);
    simulator.run_until(
        [&] { return paused_run.host.get_send_count() >= send_count || paused_run.result; }, 1min);
    paused_run.host.set_paused(true);
    apply_changes(30);
    MirrorRun& run = start_run();
    simulator.run_until([&] { return run.walk.get_entry_count() > 0 || run.result; }, 1min);
    simulator.run_for(draw_below(300) * 1ms);
    const Result<std::string> paused_name = wait_for_run(paused_run);
    name = get_value(wait_for_run(run));
    // A run that was paused before it had the lock can be the later one.
    if (paused_name && !run_task(find_snapshot(*client, volume_id, name))) name = *paused_name;
    expect_equal_target(name, name);
    apply_changes(30);
  }
  get_value(run_task(create_snapshot(*client, target_volume_id, "final")));
  expect_equal_target(name, "final");
  expect_consistent();
}

TEST_P(RandomMirrorTest, RunsDuringFailoversEndWithAnEqualTargetAndOneSnapshot) {
  get_value(wait_for_run(start_run()));
  for (int index = 0; index < 3; ++index) {
    apply_changes(30);
    MirrorRun& run = start_run();
    start_changes(60);
    simulator.run_for(draw_below(200) * 1ms);
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    const int node_index = leader_indexes.at(draw_below(leader_indexes.size()));
    cluster.crash_node(node_index);
    Result<std::string> name = wait_for_run(run);
    get_value(cluster.start_node(node_index));
    if (!name) name = wait_for_run(start_run());
    expect_equal_target(get_value(name), get_value(name));
  }
  for (const VolumeId listed_id : {volume_id, target_volume_id})
    EXPECT_EQ(get_value(run_task(list_snapshots(*client, listed_id))).snapshots_size(), 1);
}

}  // namespace
}  // namespace quorumfs
