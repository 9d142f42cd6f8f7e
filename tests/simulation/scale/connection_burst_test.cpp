// Checks that handshakes do not delay writes.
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
  // Each change of the cluster map after the bootstrap would start a part of the checks early.
  simulator.run_for(12s);
  std::vector<std::unique_ptr<Client>> clients(kClientCount);
  for (int i = 0; i < kClientCount; ++i)
    clients[i] = cluster.connect_client(fmt::format("client.{}", i));
  Client& writer = *clients.front();
  SimulatedHost& host = simulator.get_host("client.0");
  const FileAttributes file = get_value(
      simulator.run_task(host, writer.create_file(kRootInodeId, "log", CreateMode::kExclusive)));
  for (const auto& client : clients) client->prepare_for_writes();
  simulator.run_for(30ms);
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

}  // namespace
}  // namespace quorumfs
