// Checks that handshakes do not delay writes.
#include "client/metadata_session.h"
#include "support/result_assertions.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

// The first check of the segments needs a connection to almost every storage node.
TEST(ConnectionBurstTest, FirstSegmentChecksOfALeaderDelayNoCommit) {
  constexpr int kStorageNodeCount = 200;
  constexpr int kClientCount = 60;
  constexpr Duration kHandshakeCost = 500us;
  Simulator simulator(1);
  SimulatedCluster cluster(simulator, {.node_count = kVoterCount + kStorageNodeCount,
                                       .metadata_node_count = kVoterCount,
                                       .partition_count = 1});
  std::vector<std::unique_ptr<Client>> clients(kClientCount);
  for (int i = 0; i < kClientCount; ++i)
    clients[i] = cluster.connect_client(fmt::format("client.{}", i));
  Client& writer = *clients.front();
  SimulatedHost& host = simulator.get_host("client.0");
  const FileAttributes file = get_value(
      simulator.run_task(host, writer.create_file(kRootInodeId, "log", CreateMode::kExclusive)));
  for (const auto& client : clients) {
    client->prepare_for_writes();
    simulator.run_for(5ms);
  }
  simulator.run_for(100ms);
  for (int i = 0; i < kVoterCount; ++i)
    cluster.get_host(i).get_processor_costs().handshake = kHandshakeCost;

  Duration max_latency{0};
  const TimePoint end_time = simulator.get_time() + MaintenanceOptions().check_interval + 2s;
  while (simulator.get_time() < end_time) {
    const TimePoint start_time = simulator.get_time();
    get_value(simulator.run_task(
        host, writer.write_file(file.handle, kAppendOffset, Buffer::copy_from("line\n"))));
    max_latency = std::max(max_latency, simulator.get_time() - start_time);
  }

  Duration handshake_time{0};
  for (int i = 0; i < kVoterCount; ++i) handshake_time += cluster.get_host(i).get_processor_time();
  EXPECT_GT(handshake_time / kHandshakeCost, kStorageNodeCount / 2);
  EXPECT_LT(max_latency / 1ms, 20);
}

class LeaderConnectorTest : public testing::Test {
 protected:
  static constexpr uint32_t kPartitionCount = 8;

  static SimulatedCluster::Options get_cluster_options() {
    SimulatedCluster::Options options{.partition_count = kPartitionCount};
    options.node.replication.is_leader_balancing_enabled = false;
    return options;
  }

  LeaderConnectorTest() {
    simulator_.run_for(3s);
    client_ = cluster_.create_client("client");
  }

  uint32_t count_connected_leaders() {
    uint32_t leader_count = 0;
    for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
      leader_count += client_->get_metadata_session().find_connected_leader(
                          partition_id, client_->get_rpc_client()) != 0;
    }
    return leader_count;
  }

  Simulator simulator_{1};
  SimulatedCluster cluster_{simulator_, get_cluster_options()};
  std::unique_ptr<Client> client_;
};

TEST_F(LeaderConnectorTest, ConnectionsOpenGraduallyAndCloseWhenIdle) {
  client_->start_leader_connections(LeaderConnector::IdleConnections::kClose);
  simulator_.run_for(30ms);
  EXPECT_LE(count_connected_leaders(), 3);
  simulator_.run_for(1s);
  EXPECT_EQ(count_connected_leaders(), kPartitionCount);
  simulator_.run_for(2min);
  // The source of the cluster map can be a leader.
  EXPECT_LT(count_connected_leaders(), kPartitionCount / 2);
}

TEST_F(LeaderConnectorTest, ConnectionsOpenAfterALateFirstMapAndAreKeptOpen) {
  for (int i = 0; i < cluster_.get_node_count(); ++i)
    simulator_.block_link("client", cluster_.get_host(i).get_name());
  client_->start_leader_connections(LeaderConnector::IdleConnections::kKeepOpen);
  simulator_.run_for(30s);
  EXPECT_EQ(count_connected_leaders(), 0);
  simulator_.unblock_all_links();
  simulator_.run_for(2min);
  EXPECT_EQ(count_connected_leaders(), kPartitionCount);
}

}  // namespace
}  // namespace quorumfs
