#include "replicated_cluster.h"

namespace quorumfs {
namespace {

class ElectionCauseTest : public testing::Test {
 protected:
  // Returns the cause of the one election that follows `cause_election`.
  std::string get_cause(const std::function<void(NodeId)>& cause_election) {
    cluster_.simulator.run_for(2s);
    const NodeId old_leader_id = cluster_.find_leader();
    cause_election(old_leader_id);
    cluster_.simulator.run_for(1s);
    const NodeId leader_id = cluster_.find_leader();
    EXPECT_NE(leader_id, old_leader_id);
    std::string causes;
    for (const char* cause : {"timeout", "disconnection", "takeover", "transfer"}) {
      const std::string name = fmt::format("raft_elections_total{{cause=\"{}\"}}", cause);
      for (int i = 0; i < cluster_.get_metric(leader_id, name); ++i) causes += cause;
    }
    return causes;
  }

  ReplicatedCluster cluster_;
};

TEST_F(ElectionCauseTest, FirstElectionFollowsATimeout) {
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(cluster_.get_metric(cluster_.find_leader(), "raft_elections_total{cause=\"timeout\"}"),
            1);
}

TEST_F(ElectionCauseTest, PausedLeaderCausesATakeover) {
  EXPECT_EQ(get_cause([&](NodeId node_id) { cluster_.get_host(node_id).set_paused(true); }),
            "takeover");
}

TEST_F(ElectionCauseTest, StoppingLeaderCausesATransfer) {
  EXPECT_EQ(get_cause([&](NodeId node_id) {
              GroupHost& host = cluster_.get_process(node_id).group_host;
              EXPECT_TRUE(cluster_.simulator.run_task(
                  cluster_.get_host(node_id), host.hand_over_leaderships(cluster_.get_deadline())));
            }),
            "transfer");
}

// The followers of an idle group notice the closed connection before their pings are late.
TEST_F(ElectionCauseTest, CrashedLeaderCausesADisconnection) {
  EXPECT_EQ(get_cause([&](NodeId node_id) { cluster_.crash_node(node_id); }), "disconnection");
}

}  // namespace
}  // namespace quorumfs
