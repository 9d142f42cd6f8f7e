// Checks that a node's connections and control traffic do not grow with the cluster.
// QUORUMFS_SCALE multiplies the larger cluster's size: 17 gives 1,020 storage nodes and 3,060
// clients.
#include "common/stripe_geometry.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

constexpr int kStorageNodesPerUnit = 60;
constexpr int kMetadataNodesPerUnit = 9;
constexpr int kClientsPerUnit = 180;
constexpr int kPartitionsPerUnit = 8;
constexpr Duration kMeasuredTime = 5s;
constexpr Duration kWriteInterval = 200ms;

// Per node, for the nodes of one role.
struct RoleLoad {
  double mean_connection_count = 0;
  double max_connection_count = 0;
  double mean_sends_per_second = 0;
  double max_sends_per_second = 0;
};

struct ClusterLoad {
  RoleLoad metadata;
  RoleLoad storage;
};

class Fleet {
 public:
  explicit Fleet(int scale)
      : metadata_node_count_(scale * kMetadataNodesPerUnit),
        cluster_(simulator_,
                 {.node_count = scale * (kStorageNodesPerUnit + kMetadataNodesPerUnit),
                  .metadata_node_count = metadata_node_count_,
                  .partition_count = static_cast<uint32_t>(scale * kPartitionsPerUnit)}) {
    simulator_.run_for(3s);
    for (int i = 0; i < scale * kClientsPerUnit; ++i) {
      clients_.push_back(cluster_.create_client(fmt::format("client.{}", i)));
    }
  }

  // Starts all clients in the same instant. Each creates a directory and appends to a log in it.
  void start_writers() {
    acknowledged_write_counts_.resize(clients_.size());
    for (size_t i = 0; i < clients_.size(); ++i) {
      scopes_.push_back(std::make_unique<TaskScope>(clients_[i]->get_runtime()));
      scopes_.back()->spawn(append_to_log(i));
    }
  }

  void restart_all_nodes() {
    for (int i = 0; i < cluster_.get_node_count(); ++i) cluster_.crash_node(i);
    simulator_.run_for(5s);
    for (int i = 0; i < cluster_.get_node_count(); ++i) get_value(cluster_.start_node(i));
  }

  // Returns the virtual time until every client has had another write acknowledged.
  Duration wait_until_all_write() {
    const TimePoint start_time = simulator_.get_time();
    std::ranges::fill(acknowledged_write_counts_, 0);
    while (std::ranges::min(acknowledged_write_counts_) == 0 &&
           simulator_.get_time() - start_time < 60s) {
      simulator_.run_for(100ms);
    }
    EXPECT_GT(std::ranges::min(acknowledged_write_counts_), 0);
    return simulator_.get_time() - start_time;
  }

  ClusterLoad measure_load(std::string_view label) {
    std::vector<uint64_t> old_send_counts(cluster_.get_node_count());
    for (int i = 0; i < cluster_.get_node_count(); ++i) {
      old_send_counts[i] = cluster_.get_host(i).get_send_count();
    }
    simulator_.run_for(kMeasuredTime);
    const auto summarize_role = [&](std::string_view role, int begin, int end) {
      RoleLoad load;
      for (int i = begin; i < end; ++i) {
        SimulatedHost& host = cluster_.get_host(i);
        const double connection_count = host.get_metrics().get_values().at("rpc_connections");
        const double rate =
            (host.get_send_count() - old_send_counts[i]) / to_seconds(kMeasuredTime);
        load.mean_connection_count += connection_count / (end - begin);
        load.max_connection_count = std::max(load.max_connection_count, connection_count);
        load.mean_sends_per_second += rate / (end - begin);
        load.max_sends_per_second = std::max(load.max_sends_per_second, rate);
      }
      fmt::print(
          "{}, {} {} nodes: inbound connections mean {:.0f} max {:.0f}; sends/s mean {:.1f} max "
          "{:.1f}\n",
          label, end - begin, role, load.mean_connection_count, load.max_connection_count,
          load.mean_sends_per_second, load.max_sends_per_second);
      return load;
    };
    return {summarize_role("metadata", 0, metadata_node_count_),
            summarize_role("storage", metadata_node_count_, cluster_.get_node_count())};
  }

  uint64_t get_failed_write_count() const { return failed_write_count_; }

 private:
  Task<void> append_to_log(size_t index) {
    Client& client = *clients_[index];
    Runtime& runtime = client.get_runtime();
    get_value(co_await client.connect(runtime.get_time() + 10s));
    const FileAttributes directory =
        get_value(co_await client.create_directory(kRootInodeId, std::to_string(index)));
    const FileAttributes log = get_value(
        co_await client.create_file(directory.handle.inode_id, "log", CreateMode::kExclusive));
    const Buffer line = Buffer::copy_from("frame rendered\n");
    while (true) {
      const bool is_acknowledged =
          (co_await client.write_file(log.handle, kAppendOffset, line)).has_value();
      ++(is_acknowledged ? acknowledged_write_counts_[index] : failed_write_count_);
      co_await runtime.sleep_for(runtime.add_jitter(kWriteInterval));
    }
  }

  Simulator simulator_{1};
  int metadata_node_count_;
  SimulatedCluster cluster_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<uint64_t> acknowledged_write_counts_;
  uint64_t failed_write_count_ = 0;
  std::vector<std::unique_ptr<TaskScope>> scopes_;
};

struct FleetLoad {
  ClusterLoad idle;
  ClusterLoad busy;
};

// Each fragment of an open segment costs its node a connection from the client, and at most one
// from the leader of the segment's owner. The result is bounded at any `scale`.
double get_max_storage_connection_count(int scale, double idle_connection_count) {
  // Covers replaced segments and leaders, whose connections stay open for a while.
  constexpr double kMarginFactor = 1.1;
  constexpr int kFragmentsPerNode = kClientsPerUnit * kShardCount / kStorageNodesPerUnit;
  const int leader_count = std::min(kFragmentsPerNode, scale * kPartitionsPerUnit);
  return kMarginFactor * (idle_connection_count + kFragmentsPerNode + leader_count);
}

FleetLoad run_fleet(int scale) {
  Fleet fleet(scale);
  const ClusterLoad idle = fleet.measure_load("idle");
  fleet.start_writers();
  fmt::print("all clients write {:.1f} s after their start\n",
             to_seconds(fleet.wait_until_all_write()));
  const ClusterLoad busy = fleet.measure_load("busy");
  EXPECT_EQ(fleet.get_failed_write_count(), 0);
  EXPECT_LT(busy.storage.mean_connection_count,
            get_max_storage_connection_count(scale, idle.storage.mean_connection_count));
  fleet.restart_all_nodes();
  fmt::print("all clients write {:.1f} s after a cold start\n",
             to_seconds(fleet.wait_until_all_write()));
  return {idle, busy};
}

TEST(ScaleSimulationTest, LoadPerNodeStaysFlatAndColdStartRecovers) {
  const FleetLoad small = run_fleet(1);
  const FleetLoad large = run_fleet(read_test_variable("QUORUMFS_SCALE", 3));
  EXPECT_LT(large.idle.storage.mean_sends_per_second,
            1.5 * small.idle.storage.mean_sends_per_second);
  EXPECT_LT(large.idle.storage.mean_connection_count,
            1.5 * small.idle.storage.mean_connection_count);
  EXPECT_LT(large.busy.storage.mean_sends_per_second,
            1.5 * small.busy.storage.mean_sends_per_second);
  // A node's groups share messages only where they share peers, which all do in the small cluster.
  EXPECT_LT(large.busy.metadata.max_sends_per_second, 4 * small.busy.metadata.max_sends_per_second);
}

}  // namespace
}  // namespace quorumfs
