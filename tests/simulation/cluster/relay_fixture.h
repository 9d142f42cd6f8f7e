// A cluster with separate relays, a writer, and readers that check their leases.
#pragma once

#include <gmock/gmock.h>

#include "support/lease_holder.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {

inline constexpr Duration kWatchTimeout = MetadataOptions().watch_timeout;

struct Reader {
  SimulatedHost& host;
  std::unique_ptr<Client> client;
  FileWatcher watcher{*client};
  std::vector<std::shared_ptr<LeaseHolder>> holders;

  int count_expiries() const {
    int count = 0;
    for (const auto& holder : holders) count += holder->count_expiries();
    return count;
  }
};

inline SimulatedCluster::Options make_relay_options(uint32_t partition_count = 2,
                                                    FeatureVersion version = kMaxFeatureVersion) {
  SimulatedCluster::Options options{.node_count = kVoterCount + kShardCount,
                                    .metadata_node_count = kVoterCount,
                                    .partition_count = partition_count};
  options.node.replication.is_leader_balancing_enabled = false;
  options.node.max_feature_version = version;
  return options;
}

class RelayFixture : public testing::Test {
 protected:
  explicit RelayFixture(SimulatedCluster::Options options = make_relay_options(),
                        uint64_t seed = get_test_seeds(1).front())
      : simulator(seed), cluster(simulator, std::move(options)) {}

  template <typename T>
  T run_as_writer(Task<T> task) {
    return simulator.run_task(simulator.get_host("writer"), std::move(task));
  }

  Reader& add_reader(const std::vector<FileHandle>& handles) {
    const std::string name = fmt::format("reader.{}", readers.size());
    Reader& reader = readers.emplace_back(simulator.get_host(name), cluster.connect_client(name));
    for (const FileHandle handle : handles) {
      const auto holder = std::make_shared<LeaseHolder>(*reader.client, handle);
      get_value(simulator.run_task(reader.host, reader.watcher.watch_file(handle, holder)));
      reader.holders.push_back(holder);
    }
    return reader;
  }

  void wait_for_leases() {
    simulator.run_for(3s);
    for (const Reader& reader : readers) {
      for (const auto& holder : reader.holders) {
        ASSERT_TRUE(holder->has_lease());
        holder->reset_expiry_count();
      }
    }
  }

  static std::vector<FileHandle> make_handle_per_partition(PartitionId partition_count) {
    std::vector<FileHandle> handles;
    while (handles.size() < partition_count)
      handles.push_back({make_inode_id(handles.size(), 9), 1});
    return handles;
  }

  // Each holder of `file` checks its lease against the new version.
  void record_acknowledged_version(uint64_t version) {
    for (const Reader& reader : readers) {
      for (const auto& holder : reader.holders) {
        if (holder->get_handle() == file) holder->record_acknowledged_version(version);
      }
    }
  }

  // Unlike a write, a truncation needs no storage node.
  Task<Result<void>> change_file() {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await writer->set_attributes(file, {.size = ++file_size}));
    record_acknowledged_version(attributes.version);
    co_return {};
  }

  Task<Result<void>> write_byte(Client& client, uint64_t offset) {
    QFS_CO_ASSIGN_OR_RETURN(const WriteResult result,
                            co_await client.write_file(file, offset, Buffer::copy_from("x")));
    record_acknowledged_version(result.version);
    co_return {};
  }

  static Task<void> expect_success(Task<Result<void>> task) { EXPECT_TRUE(is_ok(co_await task)); }

  Duration measure_change() {
    const TimePoint start_time = simulator.get_time();
    get_value(run_as_writer(change_file()));
    return simulator.get_time() - start_time;
  }

  static std::string get_request_metric(std::string_view method) {
    return fmt::format("rpc_requests_total{{method=\"{}\"}}", method);
  }
  double count_requests(std::string_view method) {
    return cluster.sum_metric(get_request_metric(method));
  }
  double count_requests(int index, std::string_view method) {
    return cluster.get_host(index).get_metrics().get_values()[get_request_metric(method)];
  }

  // Returns the node that gets the most heartbeats in the next 300 ms.
  int find_busiest_relay() {
    std::vector<double> counts(cluster.get_node_count());
    for (int index = 0; index < counts.size(); ++index)
      counts[index] = -count_requests(index, "confirm_sessions");
    simulator.run_for(300ms);
    for (int index = 0; index < counts.size(); ++index)
      counts[index] += count_requests(index, "confirm_sessions");
    return std::ranges::max_element(counts) - counts.begin();
  }

  // Of the partition of `file`.
  int find_leader() {
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      Node* node = cluster.find_node(index);
      if (node == nullptr || node->find_group_host() == nullptr) continue;
      const auto replica = node->find_group_host()->find_replica(kPartitionId);
      if (replica && replica->is_leader()) return index;
    }
    return 0;
  }

  void block_metadata_nodes(const std::string& host_name) {
    for (int index = 0; index < kVoterCount; ++index) {
      simulator.block_both_directions(host_name, cluster.get_host(index).get_name());
    }
  }

  static constexpr PartitionId kPartitionId = get_inode_partition(kRootInodeId);

  Simulator simulator;
  SimulatedCluster cluster;
  std::deque<Reader> readers;
  const std::unique_ptr<Client> writer = cluster.connect_client("writer");
  const FileHandle file =
      get_value(run_as_writer(writer->create_file(kRootInodeId, "file", CreateMode::kExclusive)))
          .handle;
  uint64_t file_size = 0;
};

}  // namespace quorumfs
