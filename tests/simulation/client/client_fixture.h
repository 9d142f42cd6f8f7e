#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "common/stripe_geometry.h"
#include "support/result_assertions.h"
#include "support/simulated_cluster.h"

namespace quorumfs {

// Two clients of a cluster whose metadata and storage nodes are distinct, and an empty file.
class ClientFixture : public testing::Test {
 protected:
  static constexpr int kMetadataNodeCount = kVoterCount;
  static constexpr int kStorageNodeCount = kShardCount;

  static SimulatedCluster::Options get_default_options() {
    return {.node_count = kMetadataNodeCount + kStorageNodeCount,
            .metadata_node_count = kMetadataNodeCount,
            .partition_count = 2};
  }

  static SimulatedCluster::Options get_unfinalized_options() {
    SimulatedCluster::Options options = get_default_options();
    options.node.max_feature_version = 1;
    return options;
  }

  explicit ClientFixture(SimulatedCluster::Options options = get_default_options(),
                         const ClientOptions& client_options = {})
      : cluster(simulator, std::move(options)),
        first(cluster.connect_client("first", client_options)),
        second(cluster.connect_client("second", client_options)),
        file(create_file("file")) {}

  // Runs an operation of `client`, and sets `elapsed` to its duration.
  template <typename T>
  T run(Client& client, Task<T> task) {
    const TimePoint start_time = simulator.get_time();
    T result =
        simulator.run_task(dynamic_cast<SimulatedHost&>(client.get_runtime()), std::move(task));
    elapsed = simulator.get_time() - start_time;
    return result;
  }

  FileHandle create_file(const std::string& name, CreateMode mode = CreateMode::kExclusive) {
    return get_value(run(*second, second->create_file(kRootInodeId, name, mode))).handle;
  }

  // Returns a new file that is not in the partition of `file`.
  FileHandle create_file_in_other_partition() {
    for (int i = 0;; ++i) {
      const InodeId directory_id =
          get_value(run(*second, second->create_directory(kRootInodeId, std::to_string(i))))
              .handle.inode_id;
      if (get_inode_partition(directory_id) == get_inode_partition(file.inode_id)) continue;
      return get_value(
                 run(*second, second->create_file(directory_id, "file", CreateMode::kExclusive)))
          .handle;
    }
  }

  Result<WriteResult> append_text(Client& client, std::string_view text) {
    return run(client, client.write_file(file, kAppendOffset, Buffer::copy_from(text)));
  }

  std::string read_text(Client& client) {
    return std::string(get_value(run(client, client.read_file(file, 0, 1 << 20))).get_view());
  }

  // Leaves 11 nodes, which is one less than a quorum.
  void set_three_storage_nodes_paused(bool is_paused) {
    for (int i = 0; i < 3; ++i) cluster.get_host(kMetadataNodeCount + i).set_paused(is_paused);
  }

  void block_requests_to_metadata(const std::string& host_name) {
    for (int index = 0; index < kMetadataNodeCount; ++index) {
      simulator.block_link(host_name, cluster.get_host(index).get_name());
    }
  }

  void block_responses_from_metadata(const std::string& host_name) {
    for (int index = 0; index < kMetadataNodeCount; ++index) {
      simulator.block_link(cluster.get_host(index).get_name(), host_name);
    }
  }

  Simulator simulator{1};
  SimulatedCluster cluster;
  std::unique_ptr<Client> first;
  std::unique_ptr<Client> second;
  Duration elapsed{0};
  FileHandle file;
};

}  // namespace quorumfs
