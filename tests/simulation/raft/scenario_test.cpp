// Scripted scenarios with nine voters and default options.
#include <gtest/gtest.h>

#include "raft_cluster.h"

namespace quorumfs::raft {
namespace {

class ScenarioTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(commit_command(1s));
    cluster_.run_for(500ms);
  }

  Consensus& get_consensus(NodeId node_id) { return *cluster_.get_node(node_id).consensus; }

  std::vector<NodeId> get_followers() {
    std::vector<NodeId> node_ids;
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
      if (node_id != cluster_.find_leader()) node_ids.push_back(node_id);
    }
    return node_ids;
  }

  // Proposes to the current leader each millisecond until `predicate` holds.
  bool run_load_until(const std::function<bool()>& predicate, Duration timeout) {
    for (Duration elapsed = 0s; elapsed < timeout; elapsed += 1ms) {
      if (const NodeId leader_id = cluster_.find_leader()) cluster_.propose(leader_id);
      if (cluster_.run_until(predicate, 1ms)) return true;
    }
    return false;
  }

  void run_load(Duration duration) {
    run_load_until([] { return false; }, duration);
  }

  bool commit_command(Duration timeout) {
    const uint64_t old_index = cluster_.get_commit_index();
    return run_load_until([&] { return cluster_.get_commit_index() > old_index + 20; }, timeout);
  }

  bool wait_for_other_leader(NodeId old_leader_id, Duration timeout) {
    const auto has_changed = [&] {
      return cluster_.find_leader() != 0 && cluster_.find_leader() != old_leader_id;
    };
    return run_load_until(has_changed, timeout);
  }

  uint64_t count_messages() {
    uint64_t count = 0;
    for (NodeId id = 1; id <= kVoterCount; ++id) count += cluster_.get_node(id).sent_message_count;
    return count;
  }

  void restart_with_disk(NodeId node_id, RaftCluster::Disk disk) {
    cluster_.crash(node_id);
    cluster_.get_node(node_id).disk = std::move(disk);
    cluster_.start(node_id);
  }

  bool wait_for_leader(Duration timeout) {
    return cluster_.run_until([&] { return cluster_.find_leader() != 0; }, timeout);
  }

  bool change_role(NodeId node_id, MemberRole role) {
    bool is_changed = false;
    cluster_.update_node(cluster_.find_leader(), [&](Consensus& consensus) {
      is_changed = consensus.get_leader()->change_membership(node_id, role);
    });
    return is_changed;
  }

  // Commits commands, after the entry of `append_entry`, on exactly five voters. Rolls
  // `rollback_count` of them back, crashes the others, and returns the ids of the latter.
  std::vector<NodeId> hide_commit(
      int rollback_count, const std::function<void()>& append_entry = [] {}) {
    const NodeId leader_id = cluster_.find_leader();
    std::vector<NodeId> node_ids = get_followers();
    for (; node_ids.size() > 4; node_ids.pop_back()) {
      cluster_.blocked_links.insert({leader_id, node_ids.back()});
    }
    std::map<NodeId, RaftCluster::Disk> old_disks;
    for (; std::ssize(old_disks) < rollback_count; node_ids.pop_back()) {
      old_disks[node_ids.back()] = cluster_.get_node(node_ids.back()).disk;
    }
    append_entry();
    EXPECT_TRUE(commit_command(100ms));
    for (const auto& [node_id, disk] : old_disks) restart_with_disk(node_id, disk);
    node_ids.insert(node_ids.begin(), leader_id);
    for (const NodeId node_id : node_ids) cluster_.crash(node_id);
    cluster_.blocked_links.clear();
    return node_ids;
  }

  RaftCluster cluster_{GetParam(), kVoterCount, kVoterCount + 1};
};

INSTANTIATE_TEST_SUITE_P(Seeds, ScenarioTest, testing::Range<uint64_t>(1, 4));

TEST_P(ScenarioTest, LostVotesOfAnExtendedTermAreRequestedAgain) {
  cluster_.message_filter = [](NodeId, const OutgoingMessage& outgoing) {
    return outgoing.message.type() != proto::RAFT_VOTE_RESPONSE;
  };
  cluster_.crash(cluster_.find_leader());
  cluster_.run_for(1min);
  ASSERT_EQ(cluster_.find_leader(), 0);
  cluster_.message_filter = nullptr;
  EXPECT_TRUE(commit_command(1s));
}

TEST_P(ScenarioTest, IdleGroupCommitsWithin600MsAfterLosingLeaderAndThreeFollowers) {
  cluster_.network.latency = 700us;
  const std::vector<NodeId> followers = get_followers();
  cluster_.crash(cluster_.find_leader());
  for (int i = 0; i < 3; ++i) cluster_.crash(followers[i]);
  EXPECT_TRUE(commit_command(600ms));
}

TEST_P(ScenarioTest, ActiveGroupReplacesPausedLeaderWithin200Ms) {
  run_load(100ms);
  const NodeId leader_id = cluster_.find_leader();
  cluster_.get_node(leader_id).pause_end_time = cluster_.get_time() + 1s;
  EXPECT_TRUE(wait_for_other_leader(leader_id, 200ms));
}

TEST_P(ScenarioTest, PauseOfAllNodesCausesNoElection) {
  run_load(100ms);
  const uint64_t term = get_consensus(1).get_term();
  for (NodeId id = 1; id <= kVoterCount; ++id) {
    cluster_.get_node(id).pause_end_time = cluster_.get_time() + 1s + 1ms * id;
  }
  run_load(2s);
  EXPECT_EQ(get_consensus(1).get_term(), term);
}

TEST_P(ScenarioTest, LeaderThatCannotReceiveIsReplacedWithinOneSecond) {
  const NodeId leader_id = cluster_.find_leader();
  for (const NodeId id : get_followers()) cluster_.blocked_links.insert({id, leader_id});
  EXPECT_TRUE(commit_command(1s));
}

TEST_P(ScenarioTest, IsolatedFollowerDoesNotDisturbLeader) {
  const NodeId leader_id = cluster_.find_leader();
  const uint64_t term = get_consensus(leader_id).get_term();
  cluster_.blocked_links.insert({leader_id, get_followers()[0]});
  cluster_.run_for(5s);
  cluster_.blocked_links.clear();
  cluster_.run_for(1s);
  EXPECT_EQ(get_consensus(leader_id).get_term(), term);
}

TEST_P(ScenarioTest, IdleLeaderWithSlowNetworkHandsOverAndStaysOut) {
  const NodeId leader_id = cluster_.find_leader();
  cluster_.get_node(leader_id).send_delay = 100ms;
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.find_leader() != leader_id; }, 600ms));
  cluster_.get_node(leader_id).send_delay = 0s;
  cluster_.run_for(500ms);
  const NodeId next_leader_id = cluster_.find_leader();
  cluster_.crash(next_leader_id);
  ASSERT_TRUE(wait_for_other_leader(next_leader_id, 1s));
  EXPECT_NE(cluster_.find_leader(), leader_id);
}

TEST_P(ScenarioTest, LeaderWithSlowDiskCommitsWithoutItAndHandsOver) {
  const NodeId leader_id = cluster_.find_leader();
  cluster_.get_node(leader_id).disk_latency = 200ms;
  EXPECT_TRUE(commit_command(30ms));
  EXPECT_TRUE(wait_for_other_leader(leader_id, 1s));
}

TEST_P(ScenarioTest, SlownessOfAllNodesCausesFewElections) {
  const uint64_t term = get_consensus(1).get_term();
  cluster_.network.latency = 60ms;
  run_load(8s);
  EXPECT_LE(get_consensus(1).get_term(), term + 6);
  EXPECT_TRUE(commit_command(1s));
}

TEST_P(ScenarioTest, SlownessOfSaturatedNodesCausesNoElection) {
  const uint64_t term = get_consensus(1).get_term();
  for (const NodeId node_id : get_followers()) get_consensus(node_id).set_saturated(true);
  run_load(100ms);
  cluster_.network.latency = 60ms;
  run_load(8s);
  EXPECT_EQ(get_consensus(1).get_term(), term);
}

TEST_P(ScenarioTest, HeartbeatsCarryEntriesDuringALongRoundTrip) {
  for (const NodeId node_id : get_followers()) {
    get_consensus(node_id).set_saturated(true);
    cluster_.get_node(node_id).send_delay = 240ms;
  }
  run_load(2s);
  const Consensus& leader = get_consensus(cluster_.find_leader());
  uint64_t max_pending_count = 0;
  run_load_until(
      [&] {
        max_pending_count = std::max(max_pending_count,
                                     leader.get_log().get_last_index() - leader.get_commit_index());
        return false;
      },
      2s);
  // One entry per millisecond. Waiting for the previous batch would take two round trips.
  EXPECT_GT(max_pending_count, 240);
  EXPECT_LT(max_pending_count, 360);
}

TEST_P(ScenarioTest, TransferSurvivesSlowVotes) {
  const NodeId leader_id = cluster_.find_leader();
  const uint64_t term = get_consensus(leader_id).get_term();
  const NodeId target_id = get_followers().front();
  run_load(50ms);
  for (const NodeId node_id : get_followers()) {
    if (node_id != target_id) cluster_.get_node(node_id).send_delay = 200ms;
  }
  cluster_.update_node(leader_id, [&](Consensus& consensus) {
    ASSERT_TRUE(consensus.get_leader()->start_transfer(target_id));
  });
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.find_leader() == target_id; }, 250ms));
  EXPECT_EQ(get_consensus(target_id).get_term(), term + 1);
}

TEST_P(ScenarioTest, PreVotesCountAfterTheRequestWasRepeated) {
  const uint64_t term = get_consensus(1).get_term();
  cluster_.crash(cluster_.find_leader());
  cluster_.network.latency = 120ms;
  const auto has_candidate = [&] {
    return std::ranges::any_of(get_followers(), [&](NodeId node_id) {
      return cluster_.get_node(node_id).consensus && get_consensus(node_id).get_term() > term;
    });
  };
  // The election timeout and one round trip.
  EXPECT_TRUE(cluster_.run_until(has_candidate, 750ms));
}

TEST_P(ScenarioTest, ThreeSlowFollowersDoNotDelayCommits) {
  const std::vector<NodeId> followers = get_followers();
  for (int i = 0; i < 3; ++i) cluster_.get_node(followers[7 - i]).disk_latency = 500ms;
  run_load(50ms);
  for (int i = 0; i < 100; ++i) {
    const uint64_t index = get_consensus(cluster_.find_leader()).get_log().get_last_index() + 1;
    cluster_.propose(cluster_.find_leader());
    ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_commit_index() >= index; }, 2ms));
  }
}

TEST_P(ScenarioTest, SequentialCommitsNeedNoMessageForTheCommitIndex) {
  run_load(50ms);
  const uint64_t old_count = count_messages();
  run_load(1s);
  // Five followers get each command and three get every fourth; each message is acknowledged.
  EXPECT_LT(count_messages() - old_count, 12'000);
}

TEST_P(ScenarioTest, ColdStartNeedsSevenOfNine) {
  for (NodeId id = 1; id <= kVoterCount; ++id) cluster_.crash(id);
  for (NodeId id = 1; id <= 6; ++id) cluster_.start(id);
  EXPECT_FALSE(commit_command(5s));
  cluster_.start(7);
  EXPECT_TRUE(commit_command(2s));
}

TEST_P(ScenarioTest, ColdStartOfIdleGroupAfterRemovalOfTenthVoterNeedsSevenOfNine) {
  for (const MemberRole role : {MemberRole::kLearner, MemberRole::kVoter, MemberRole::kNone}) {
    ASSERT_TRUE(change_role(kVoterCount + 1, role));
    cluster_.run_for(2s);
  }
  for (NodeId id = 1; id <= kVoterCount + 1; ++id) cluster_.crash(id);
  for (NodeId id = 1; id <= 7; ++id) cluster_.start(id);
  EXPECT_TRUE(commit_command(2s));
}

TEST_P(ScenarioTest, ColdStartOfAllVotersToleratesFourEmptyDisks) {
  for (NodeId id = 1; id <= kVoterCount; ++id) {
    restart_with_disk(id, id <= 4 ? RaftCluster::Disk() : cluster_.get_node(id).disk);
  }
  EXPECT_TRUE(commit_command(2s));
}

TEST_P(ScenarioTest, RolledBackVoterDoesNotElectReplicaThatLacksCommit) {
  const std::vector<NodeId> intact_ids = hide_commit(/*rollback_count=*/1);
  EXPECT_FALSE(wait_for_leader(5s));
  for (const NodeId node_id : {intact_ids[0], intact_ids[1]}) cluster_.start(node_id);
  EXPECT_TRUE(commit_command(3s));
}

TEST_P(ScenarioTest, TwoRolledBackVotersDoNotElectReplicaThatLacksCommit) {
  const std::vector<NodeId> intact_ids = hide_commit(/*rollback_count=*/2);
  EXPECT_FALSE(wait_for_leader(5s));
  cluster_.start(intact_ids.back());
  EXPECT_TRUE(commit_command(3s));
}

TEST_P(ScenarioTest, EmptyVoterDoesNotCountInPoll) {
  const std::vector<NodeId> intact_ids = hide_commit(/*rollback_count=*/2);
  restart_with_disk(intact_ids.front(), {});
  EXPECT_FALSE(wait_for_leader(5s));
  cluster_.start(intact_ids.back());
  EXPECT_TRUE(commit_command(3s));
}

TEST_P(ScenarioTest, TwoVotersThatForgotRemovalDoNotElectReplicaThatLacksCommit) {
  const NodeId leader_id = cluster_.find_leader();
  const NodeId removed_id = kVoterCount + 1;
  for (const MemberRole role : {MemberRole::kLearner, MemberRole::kVoter}) {
    ASSERT_TRUE(change_role(removed_id, role));
    run_load(2s);
  }
  // Seven voters then know only the membership of ten, whose quorum is six.
  const std::vector<NodeId> intact_ids = hide_commit(/*rollback_count=*/2, [&] {
    cluster_.blocked_links.insert({leader_id, removed_id});
    ASSERT_TRUE(change_role(removed_id, MemberRole::kNone));
  });
  EXPECT_FALSE(wait_for_leader(5s));
  cluster_.start(intact_ids.back());
  EXPECT_TRUE(commit_command(3s));
}

TEST(SingleVoterTest, ReplicaThatForgotPromotionsLearnsThemFromLearners) {
  RaftCluster cluster(/*seed=*/1, /*voter_count=*/1, /*node_count=*/3);
  RaftCluster::Disk old_disk;
  for (const MemberRole role : {MemberRole::kLearner, MemberRole::kVoter}) {
    old_disk = cluster.get_node(1).disk;
    for (const NodeId node_id : {2, 3}) {
      cluster.run_for(3s);
      cluster.update_node(1, [&](Consensus& consensus) {
        ASSERT_TRUE(consensus.get_leader()->change_membership(node_id, role));
      });
      cluster.run_for(1s);
    }
  }
  for (const NodeId node_id : {1, 2, 3}) cluster.crash(node_id);
  cluster.get_node(1).disk = old_disk;
  cluster.start(1);
  cluster.run_for(200ms);
  for (const NodeId node_id : {2, 3}) cluster.start(node_id);
  const uint64_t commit_index = cluster.get_commit_index();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_commit_index() > commit_index; }, 3s));
}

TEST(FourVoterTest, TwoRollbacksDuringPromotionLoseNoCommit) {
  constexpr NodeId kLearnerId = 5;
  RaftCluster cluster(/*seed=*/1, /*voter_count=*/4, /*node_count=*/5);
  cluster.run_for(1s);
  const NodeId leader_id = cluster.find_leader();
  const auto change_role = [&](MemberRole role) {
    cluster.update_node(leader_id, [&](Consensus& consensus) {
      ASSERT_TRUE(consensus.get_leader()->change_membership(kLearnerId, role));
    });
  };
  change_role(MemberRole::kLearner);
  cluster.run_for(3s);
  std::map<NodeId, RaftCluster::Disk> old_disks;
  for (const NodeId id : {leader_id, leader_id % 4 + 1}) old_disks[id] = cluster.get_node(id).disk;
  // The promotion reaches three of five, of which only two were voters before.
  for (NodeId id = 1; id <= 4; ++id) {
    if (!old_disks.contains(id)) cluster.blocked_links.insert({leader_id, id});
  }
  change_role(MemberRole::kVoter);
  cluster.run_for(20ms);
  cluster.crash(kLearnerId);
  for (const auto& [node_id, disk] : old_disks) {
    cluster.crash(node_id);
    cluster.get_node(node_id).disk = disk;
    cluster.start(node_id);
  }
  cluster.blocked_links.clear();
  const uint64_t commit_index = cluster.get_commit_index();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_commit_index() > commit_index; }, 5s));
}

TEST_P(ScenarioTest, LeaderForgetsAcknowledgementsOfRestartedFollower) {
  const NodeId leader_id = cluster_.find_leader();
  const std::vector<NodeId> followers = get_followers();
  const RaftCluster::Disk old_disk = cluster_.get_node(followers[0]).disk;
  const uint64_t commit_index = cluster_.get_commit_index();
  // The entry reaches the leader and three followers, of which one then loses it.
  for (int i = 3; i < 8; ++i) cluster_.blocked_links.insert({leader_id, followers[i]});
  cluster_.propose(leader_id);
  cluster_.run_for(10ms);
  restart_with_disk(followers[0], old_disk);
  cluster_.message_filter = [&](NodeId, const OutgoingMessage& outgoing) {
    return outgoing.destination != followers[0] || outgoing.message.entries().empty();
  };
  cluster_.run_for(20ms);
  cluster_.blocked_links.erase({leader_id, followers[3]});
  cluster_.run_for(100ms);
  ASSERT_GT(get_consensus(followers[3]).get_state().get_durable_index(), commit_index);
  EXPECT_EQ(cluster_.get_commit_index(), commit_index);
}

TEST_P(ScenarioTest, RestartedFollowerRecoversWithoutElection) {
  const NodeId follower_id = get_followers()[0];
  const uint64_t term = get_consensus(follower_id).get_term();
  cluster_.crash(follower_id);
  cluster_.start(follower_id);
  EXPECT_TRUE(get_consensus(follower_id).is_recovering());
  cluster_.run_for(200ms);
  EXPECT_FALSE(get_consensus(follower_id).is_recovering());
  EXPECT_EQ(get_consensus(follower_id).get_term(), term);
}

TEST_P(ScenarioTest, LearnerIsPromotedOnlyAfterCatchingUp) {
  const NodeId learner_id = kVoterCount + 1;
  cluster_.crash(learner_id);
  ASSERT_TRUE(change_role(learner_id, MemberRole::kLearner));
  cluster_.run_for(1s);
  EXPECT_FALSE(change_role(learner_id, MemberRole::kVoter));
  cluster_.start(learner_id);
  cluster_.run_for(3s);
  EXPECT_TRUE(change_role(learner_id, MemberRole::kVoter));
  EXPECT_FALSE(change_role(learner_id, MemberRole::kNone))
      << "the previous change is not committed";
}

}  // namespace
}  // namespace quorumfs::raft
