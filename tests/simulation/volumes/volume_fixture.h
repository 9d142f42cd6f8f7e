#pragma once

#include <gmock/gmock.h>

#include "client/path_resolution.h"
#include "client/volumes/volume_conversion.h"
#include "client/volumes/volumes.h"
#include "maintenance/operations/consistency_check.h"
#include "support/result_assertions.h"
#include "support/simulated_cluster.h"

namespace quorumfs {

inline void PrintTo(const UsageCounters& counters, std::ostream* stream) {
  *stream << counters.byte_count << " bytes in " << counters.inode_count << " inodes";
}

// A cluster of four partitions, and one client with the node key.
class VolumeFixture : public testing::Test {
 protected:
  // A change of the usage or of a limit reaches every partition within this time.
  static constexpr Duration kQuotaDelay = 2200ms;

  explicit VolumeFixture(uint64_t seed = 1, SimulatedCluster::Options options = {})
      : simulator(seed), cluster(simulator, std::move(options)) {}

  template <typename T>
  T run_task(Task<T> task) {
    return simulator.run_task(simulator.get_host("client"), std::move(task));
  }

  FileAttributes get_attributes(const std::string& path) {
    return get_value(run_task(resolve_path(*client, path)));
  }
  void add_volume(const std::string& path) {
    get_value(run_task(create_volume(*client, path, {.mode = 0755})));
  }
  void add_directories(const std::string& path) {
    get_value(run_task(create_directories(*client, path)));
  }

  Result<FileAttributes> try_create_file(const std::string& path, uint32_t uid = 0) {
    const EntryLocation entry = get_value(run_task(resolve_parent(*client, path)));
    return run_task(client->create_file(entry.directory_id, entry.name, CreateMode::kOpenExisting,
                                        {.uid = uid}));
  }
  FileHandle add_file(const std::string& path, size_t length = 0, uint32_t uid = 0) {
    const FileHandle handle = get_value(try_create_file(path, uid)).handle;
    get_value(append_bytes(handle, length));
    return handle;
  }
  Result<WriteResult> append_bytes(FileHandle handle, size_t length = 512) {
    return run_task(
        client->write_file(handle, kAppendOffset, Buffer::copy_from(std::string(length, 'x'))));
  }
  Result<FileAttributes> link_file(FileHandle handle, const std::string& path) {
    const EntryLocation entry = get_value(run_task(resolve_parent(*client, path)));
    return run_task(client->create_hard_link(handle.inode_id, entry.directory_id, entry.name));
  }
  Result<void> move_path(const std::string& old_path, const std::string& new_path) {
    return run_task(rename_path(*client, old_path, new_path, RenameMode::kReplace));
  }
  void remove_file(const std::string& path) {
    const EntryLocation entry = get_value(run_task(resolve_parent(*client, path)));
    get_value(run_task(client->remove_file(entry.directory_id, entry.name)));
  }

  Task<Result<void>> start_conversion(std::string path, size_t file_concurrency = 4) {
    TreeWalk walk(client->get_runtime(), file_concurrency);
    co_return co_await convert_to_volume(*client, walk, path);
  }
  UsageCounters get_usage(const std::string& path) {
    return get_value(run_task(get_volume_usage(*client, path, /*includes_users=*/false))).total;
  }
  // Returns once the limits are in effect.
  void set_limits(const std::string& path, std::optional<uint32_t> uid,
                  std::optional<uint64_t> byte_limit, std::optional<uint64_t> inode_limit) {
    get_value(run_task(set_volume_limits(*client, path, uid, byte_limit, inode_limit)));
    simulator.run_for(kQuotaDelay);
  }
  std::vector<std::string> list_volume_paths() {
    std::vector<std::string> paths;
    for (auto& volume : get_value(run_task(list_volumes(*client)))) paths.push_back(volume.path);
    return paths;
  }

  // Runs fsck, and compares its recount with the usage of each volume.
  void expect_consistent() {
    const ConsistencyReport report = get_value(run_task(check_consistency(
        client->get_rpc_client(), client->get_group_client(), client->get_cluster_view())));
    for (const auto& [identity, problem] : report.problems) {
      ADD_FAILURE() << problem.kind << ": " << problem.description;
    }
    std::map<VolumeId, UsageCounters> usage;
    for (const VolumeDescription& volume : get_value(run_task(list_volumes(*client)))) {
      usage[volume.record.volume_id()] = get_usage(volume.path);
    }
    EXPECT_EQ(usage, report.volume_usage);
  }

  Simulator simulator;
  SimulatedCluster cluster;
  std::unique_ptr<Client> client = cluster.connect_client("client");
};

}  // namespace quorumfs
