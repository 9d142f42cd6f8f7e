// A firewall drops new connections to a node. Established ones keep Raft running.
#include "replication/listener_probe.h"

#include <deque>

#include "io/runtime/concurrent_loop.h"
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

TEST(ListenerProbeTest, QueuedHandshakesDoNotDeposeLeader) {
  ReplicatedCluster cluster;
  const NodeId leader_id = cluster.find_leader();
  const uint64_t term = cluster.get_status(leader_id).term();
  cluster.firewall.handshake_duration = 2ms;
  cluster.run_on_client(run_concurrently(4000, [&](size_t) -> Task<void> {
    EXPECT_TRUE(co_await cluster.client_network.connect(cluster.get_peer(leader_id).address));
  }));
  cluster.simulator.run_for(3s);
  EXPECT_EQ(cluster.get_status(leader_id).term(), term);
}

TEST(ListenerProbeTest, LeaderWithARelayedClientHandsOverOnlyIfItLosesLargePackets) {
  ReplicatedCluster cluster;
  const NodeId leader_id = cluster.find_leader();
  const std::string& leader_name = cluster.get_host(leader_id).get_name();
  cluster.simulator.block_link("client", leader_name);
  EXPECT_TRUE(is_ok(cluster.insert("first")));
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.find_leader(), leader_id);

  cluster.firewall.small_mtu_source_names = {leader_name};
  EXPECT_TRUE(is_ok(cluster.insert("second")));
  cluster.simulator.run_for(5s);
  EXPECT_NE(cluster.find_leader(), leader_id);
}

struct ProbingNode {
  ProbingNode(SimulatedHost& host, Firewall& firewall, const proto::ClusterMap& map, NodeId node_id)
      : network(host, firewall),
        rpc_client(host, network),
        rpc_server(host, network, node_id),
        probe(rpc_client, rpc_server, cluster_view, node_id),
        tasks(host) {
    cluster_view.update_map(map);
    get_value(rpc_server.listen(cluster_view.find_peer(node_id)->address));
    tasks.spawn(probe.run([] { ADD_FAILURE() << "the listener counts as unreachable"; }));
  }
  ~ProbingNode() { rpc_server.stop(); }

  ClusterView cluster_view;
  FirewalledNetwork network;
  RpcClient rpc_client;
  RpcServer rpc_server;
  ListenerProbe probe;
  TaskScope tasks;
};

TEST(ListenerProbeTest, EachOf72NodesAcceptsAboutThreeConnectionsPerSecond) {
  constexpr int kNodeCount = 72;
  proto::ClusterMap map;
  map.set_version(1);
  for (NodeId node_id = 1; node_id <= kNodeCount; ++node_id) {
    proto::NodeRecord& node = *map.add_nodes();
    node.set_node_id(node_id);
    node.set_address(fmt::format("node{}:1", node_id));
  }
  for (GroupId group_id = 0; group_id < 256; ++group_id) {
    proto::GroupRecord& group = *map.add_groups();
    group.set_group_id(group_id);
    for (int i = 0; i < kVoterCount; ++i) {
      group.add_member_ids(1 + (group_id + i * (1 + group_id % 7)) % kNodeCount);
    }
  }
  Simulator simulator(1);
  Firewall firewall;
  std::deque<ProbingNode> nodes;
  for (NodeId node_id = 1; node_id <= kNodeCount; ++node_id) {
    nodes.emplace_back(simulator.get_host(fmt::format("node{}", node_id)), firewall, map, node_id);
  }
  simulator.run_for(100s);
  firewall.connection_counts.clear();
  simulator.run_for(100s);
  for (const proto::NodeRecord& node : map.nodes()) {
    EXPECT_NEAR(firewall.connection_counts[node.address()], 300, 50);
  }
}

}  // namespace
}  // namespace quorumfs
