#include "client/data/node_health.h"

#include <gtest/gtest.h>

#include "simulation/data_path/fake_cluster.h"

namespace quorumfs {
namespace {

TEST(NodeHealthTest, EachLaneHasItsOwnConnection) {
  constexpr std::array kLanes{Lane::kSmallData, Lane::kBulk, Lane::kLatency};
  FakeCluster cluster(kShardCount);
  cluster.simulator.run_for(1min);
  DataPathContext context{cluster.client_host, cluster.rpc_client, cluster.view, cluster.directory,
                          cluster.options};
  for (const Lane used_lane : kLanes) {
    NodeHealthTable health(context);
    NodeHealth& node = health.get_node(cluster.nodes[static_cast<int>(used_lane)]->node_id);
    const auto connection = cluster.rpc_client.hold_connection(node.peer, used_lane);
    cluster.simulator.run_for(10ms);
    for (const Lane lane : kLanes) {
      EXPECT_EQ(health.has_open_connection(node, lane), lane == used_lane);
    }
  }
}

}  // namespace
}  // namespace quorumfs
