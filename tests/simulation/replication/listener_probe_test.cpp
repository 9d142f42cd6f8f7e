// A firewall drops new connections to a node. Established ones keep Raft running.
#include "replicated_cluster.h"

namespace quorumfs {
namespace {

TEST(ListenerProbeTest, UnreachableLeaderHandsOverAndStaysOutUntilItIsReachable) {
  // With this many groups, balancing moves leaderships to any node that has none.
  ReplicatedCluster cluster(/*seed=*/1, /*group_count=*/2 * kVoterCount);
  cluster.simulator.run_for(10s);
  const NodeId node_id = cluster.find_leader();
  cluster.firewall.blocked_addresses = {cluster.get_peer(node_id).address};
  cluster.simulator.run_for(3s);
  EXPECT_NE(cluster.find_leader(), node_id);
  EXPECT_TRUE(is_ok(cluster.insert("key")));

  const double leadership_count = cluster.get_metric(node_id, "raft_leaderships_total");
  cluster.simulator.run_for(30s);
  EXPECT_EQ(cluster.get_metric(node_id, "raft_leaderships_total"), leadership_count);
  EXPECT_EQ(cluster.get_metric(node_id, "raft_leaders"), 0);
  EXPECT_EQ(cluster.get_metric(node_id, "raft_listener_unreachable"), 1);

  cluster.firewall.blocked_addresses.clear();
  cluster.simulator.run_for(20s);
  EXPECT_EQ(cluster.get_metric(node_id, "raft_listener_unreachable"), 0);
  EXPECT_GT(cluster.get_metric(node_id, "raft_leaders"), 0);
}

TEST(ListenerProbeTest, TwoPeersThatCannotConnectDoNotDeposeLeader) {
  ReplicatedCluster cluster;
  const NodeId leader_id = cluster.find_leader();
  const uint64_t term = cluster.get_status(leader_id).term();
  for (int i = 0; i < 2; ++i) {
    cluster.firewall.blocked_source_names.insert(
        cluster.get_host(cluster.get_followers()[i]).get_name());
  }
  cluster.simulator.run_for(1min);
  EXPECT_EQ(cluster.get_status(leader_id).term(), term);
}

}  // namespace
}  // namespace quorumfs
