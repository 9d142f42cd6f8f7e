#include "client/data/node_health.h"

#include <gtest/gtest.h>

#include "simulation/data_path/fake_cluster.h"

namespace quorumfs {
namespace {

TEST(NodeHealthTest, ResponseOpensOnlyTheConnectionOfItsLane) {
  constexpr std::array kLanes{Lane::kSmallData, Lane::kBulk, Lane::kLatency};
  FakeCluster cluster(kShardCount);
  cluster.simulator.run_for(1min);
  DataPathContext context{cluster.client_host, cluster.rpc_client, cluster.view, cluster.directory,
                          cluster.options};
  for (const Lane used_lane : kLanes) {
    NodeHealthTable health(context);
    NodeHealth& node = health.get_node(cluster.nodes[0]->node_id);
    health.record_response(node, used_lane);
    for (const Lane lane : kLanes) {
      EXPECT_EQ(health.has_open_connection(node, lane), lane == used_lane);
    }
  }
}

}  // namespace
}  // namespace quorumfs
