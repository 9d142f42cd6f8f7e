// Random namespace changes and volume operations during failovers. `fsck` is the oracle.
#include "simulation/volumes/volume_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr int kNameCount = 6;
constexpr int kWorkerCount = 6;

SimulatedCluster::Options make_options(uint64_t seed) {
  SimulatedCluster::Options options;
  if (seed % 2 == 0) options.node.metadata.spill_commit_rate = 1;
  return options;
}

class VolumeFaultsTest : public testing::WithParamInterface<uint64_t>, public VolumeFixture {
 protected:
  VolumeFaultsTest() : VolumeFixture(GetParam(), make_options(GetParam())) {
    for (int index = 0; index < 36; ++index) {
      const std::string path = fmt::format("/tree{}/{}/{}", index / 9, index / 3 % 3, index % 3);
      add_directories(path);
      directory_ids.push_back(get_attributes(path).handle.inode_id);
      directory_ids.push_back(get_attributes(path).parent_id);
      for (int name = 0; name < 3; ++name) add_file(fmt::format("{}/{}", path, name), 600, name);
    }
  }

  uint64_t draw_below(uint64_t bound) { return simulator.get_random_engine()() % bound; }
  EntryLocation draw_entry() {
    return {directory_ids[draw_below(directory_ids.size())],
            std::to_string(draw_below(kNameCount))};
  }

  Task<Result<void>> apply_random_change() {
    const EntryLocation source = draw_entry();
    const EntryLocation target = draw_entry();
    const uint64_t kind = draw_below(10);
    if (kind < 4) {
      co_return co_await worker->rename_entry(source.directory_id, source.name, target.directory_id,
                                              target.name);
    }
    if (kind == 4) co_return co_await worker->remove_file(source.directory_id, source.name);
    if (kind == 5) {
      QFS_CO_ASSIGN_OR_RETURN(const FileAttributes directory,
                              co_await worker->create_directory(source.directory_id, source.name));
      directory_ids.push_back(directory.handle.inode_id);
      co_return {};
    }
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file,
                            co_await worker->create_file(
                                source.directory_id, source.name,
                                kind == 6 ? CreateMode::kRecreate : CreateMode::kOpenExisting));
    if (kind == 7) {
      // The link is temporary, because one that leaves a tree prevents its conversion.
      const std::string name = fmt::format("link{}", ++link_count);
      std::ignore =
          co_await worker->create_hard_link(file.handle.inode_id, target.directory_id, name);
      while (
          !has_error(co_await worker->remove_file(target.directory_id, name), ErrorCode::kNotFound))
        continue;
      co_return {};
    }
    QFS_CO_RETURN_IF_ERROR(co_await worker->set_attributes(file.handle, {.uid = draw_below(3)}));
    QFS_CO_RETURN_IF_ERROR(co_await worker->write_file(file.handle, draw_below(2000),
                                                       Buffer::copy_from(std::string(700, 'x'))));
    co_return {};
  }

  Task<void> run_worker() {
    while (!is_finished) {
      applied_change_count += (co_await apply_random_change()).has_value();
      co_await worker->get_runtime().sleep_for(draw_below(20) * 1ms);
    }
  }

  // Each operation is cancelled at random times, and repeated until its effect is certain.
  Task<void> repeat_until_done(std::function<Task<Result<void>>()> operation, ErrorCode done_code) {
    for (Duration timeout = 1ms;; timeout = std::min<Duration>(timeout * 3 / 2, 20s)) {
      const auto result = co_await run_with_deadline(operation(), simulator.get_time() + timeout);
      if (result && (*result || has_error(*result, done_code))) co_return;
    }
  }

  Task<void> administer_volumes() {
    for (const std::string path : {"/tree0", "/tree1", "/tree2"}) {
      const std::string nested_path = path + "/nested";
      co_await repeat_until_done([&] { return create_volume(*client, nested_path, {}); },
                                 ErrorCode::kAlreadyExists);
      co_await repeat_until_done([&] { return start_conversion(path, 1); },
                                 ErrorCode::kAlreadyExists);
      if (path == "/tree0") continue;
      co_await repeat_until_done([&] { return delete_volume(*client, nested_path, nullptr); },
                                 ErrorCode::kNotFound);
    }
    is_finished = true;
  }

  const std::unique_ptr<Client> worker = cluster.connect_client("worker");
  std::vector<InodeId> directory_ids;
  int link_count = 0;
  int applied_change_count = 0;
  bool is_finished = false;
};

INSTANTIATE_TEST_SUITE_P(Seed, VolumeFaultsTest, testing::ValuesIn(get_test_seeds(4)),
                         testing::PrintToStringParamName());

TEST_P(VolumeFaultsTest, InterruptedOperationsLeaveConsistentVolumes) {
  TaskScope worker_tasks(worker->get_runtime());
  for (int index = 0; index < kWorkerCount; ++index) worker_tasks.spawn(run_worker());
  TaskScope administrator_task(client->get_runtime());
  administrator_task.spawn(administer_volumes());
  const Deadline deadline = simulator.get_time() + 10min;
  while (worker_tasks.get_task_count() > 0) {
    ASSERT_LT(simulator.get_time(), deadline);
    simulator.run_for(draw_below(400) * 1ms);
    const std::vector<int> leader_indexes = cluster.get_leader_indexes();
    if (leader_indexes.empty()) continue;
    const int node_index = leader_indexes[draw_below(leader_indexes.size())];
    cluster.crash_node(node_index);
    simulator.run_for(draw_below(1500) * 1ms);
    get_value(cluster.start_node(node_index));
  }
  simulator.run_for(5s);

  EXPECT_GT(applied_change_count, 0);
  EXPECT_THAT(list_volume_paths(),
              testing::ElementsAre("/", "/tree0", "/tree0/nested", "/tree1", "/tree2"));
  for (const VolumeDescription& volume : get_value(run_task(list_volumes(*client)))) {
    EXPECT_FALSE(volume.record.is_converting()) << volume.path;
    const FileSystemUsage usage =
        get_value(run_task(client->get_usage(get_volume_root_id(volume.record.volume_id()))));
    if (volume.path == "/") continue;
    EXPECT_EQ(usage.inode_capacity - usage.available_inode_count,
              get_usage(volume.path).inode_count);
  }
  expect_consistent();
}

}  // namespace
}  // namespace quorumfs
