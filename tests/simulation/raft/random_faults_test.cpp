// Random faults, reproducible from a seed. QUORUMFS_FIRST_SEED and QUORUMFS_SEED_COUNT select the
// seeds.
#include <gtest/gtest.h>

#include "raft_cluster.h"
#include "support/seeds.h"

namespace quorumfs::raft {
namespace {

constexpr int kMinVoterCount = 3;

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed)
      : voter_count_(kMinVoterCount + 2 * (seed % 4)),
        node_count_(voter_count_ + 2),
        cluster_(seed, voter_count_, node_count_, make_options(seed)),
        old_disks_(node_count_ + 1) {}

  void inject_faults(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      for (NodeId node_id = 1; node_id <= node_count_; ++node_id) {
        if (cluster_.draw_event(0.7)) cluster_.propose(node_id);
        if (cluster_.draw_event(0.1)) cluster_.start_read(node_id);
        if (!is_running(node_id) && cluster_.draw_event(0.1)) cluster_.start(node_id);
      }
      if (cluster_.draw_event(0.25)) inject_fault();
      cluster_.run_for(1us * cluster_.draw_below(cluster_.draw_event(0.5) ? 1'000 : 80'000));
    }
  }

  // Without faults, every member must catch up and confirm a read.
  bool converge() {
    cluster_.network = {};
    cluster_.blocked_links.clear();
    for (NodeId node_id = 1; node_id <= node_count_; ++node_id) {
      cluster_.get_node(node_id).send_delay = 0s;
      cluster_.get_node(node_id).disk_latency = 300us;
      if (!is_running(node_id)) cluster_.start(node_id);
    }
    cluster_.run_for(5s);
    const NodeId leader_id = cluster_.find_leader();
    if (leader_id == 0) return false;
    const uint64_t old_commit_index = cluster_.get_commit_index();
    cluster_.propose(leader_id);
    const Membership membership = get_consensus(leader_id).get_log().get_membership();
    for (const NodeId node_id : membership.voter_ids()) cluster_.start_read(node_id);
    cluster_.run_for(500ms);
    return std::ranges::all_of(membership.voter_ids(), [&](NodeId node_id) {
      const RaftCluster::Node& node = cluster_.get_node(node_id);
      return node.applied_index > old_commit_index && node.pending_reads.empty() &&
             !node.consensus->is_recovering();
    });
  }

  RaftCluster& get_cluster() { return cluster_; }
  int get_rollback_count() const { return rollback_count_; }

 private:
  static Options make_options(uint64_t seed) {
    Options options;
    if (seed % 3 == 0) options.max_batch_bytes = 1;
    if (seed % 5 == 0) options.lazy_follower_delay = 0s;
    if (seed % 7 < 4) options.demotion_period = 300ms;
    if (seed % 11 < 4) options.takeover_timeout = 4ms;
    return options;
  }

  bool is_running(NodeId node_id) { return cluster_.get_node(node_id).consensus != nullptr; }
  Consensus& get_consensus(NodeId node_id) { return *cluster_.get_node(node_id).consensus; }
  NodeId draw_node() { return 1 + cluster_.draw_below(node_count_); }
  NodeId draw_node_or_leader() {
    const NodeId leader_id = cluster_.find_leader();
    return leader_id != 0 && cluster_.draw_event(0.3) ? leader_id : draw_node();
  }

  void inject_fault() {
    const NodeId node_id = draw_node_or_leader();
    RaftCluster::Node& node = cluster_.get_node(node_id);
    switch (cluster_.draw_below(16)) {
      case 0:
        return cluster_.crash(node_id);
      case 1:
        if (cluster_.draw_event(0.2)) {
          for (NodeId id = 1; id <= node_count_; ++id) cluster_.crash(id);
        }
        return;
      case 2:
        return roll_back_disk(node_id);
      case 3:
        return roll_back_newest_logs();
      case 4:
        old_disks_[node_id] = node.disk;
        return;
      case 5:
        return partition_network(cluster_.draw_below(1 << (node_count_ + 1)));
      case 6:
      case 7:
        return cluster_.blocked_links.clear();
      case 8:
        node.pause_end_time = std::max<TimePoint>(
            node.pause_end_time, cluster_.get_time() + 1ms * cluster_.draw_below(1000));
        return;
      case 9:
        node.disk_latency = cluster_.draw_event(0.3) ? 100ms : 300us;
        node.send_delay = cluster_.draw_event(0.3) ? 100ms : 0ms;
        return;
      case 10:
        cluster_.network = {.loss_probability = 0.1 * cluster_.draw_below(3),
                            .duplication_probability = 0.05,
                            .delay_probability = 0.05 * cluster_.draw_below(3)};
        return;
      case 11:
        return cluster_.compact_log(node_id);
      case 12:
        return update_leader([&](Leader& leader, auto&) { leader.start_transfer(draw_node()); });
      default:
        return change_membership();
    }
  }

  // Bit `node_id` of `side_mask` selects the node's side.
  void partition_network(uint64_t side_mask) {
    const bool is_one_way = cluster_.draw_event(0.3);
    cluster_.blocked_links.clear();
    for (NodeId source = 1; source <= node_count_; ++source) {
      for (NodeId destination = 1; destination <= node_count_; ++destination) {
        if ((side_mask >> source & 1) <= (side_mask >> destination & 1)) continue;
        cluster_.blocked_links.insert({source, destination});
        if (!is_one_way) cluster_.blocked_links.insert({destination, source});
      }
    }
  }

  // Of a quorum with the newest logs, rolls two back and separates the rest from all other nodes.
  void roll_back_newest_logs() {
    std::vector<NodeId> node_ids;
    for (NodeId id = 1; id <= node_count_; ++id) {
      if (is_running(id)) node_ids.push_back(id);
    }
    const int quorum_size = voter_count_ / 2 + 1;
    if (std::ssize(node_ids) < quorum_size) return;
    const uint64_t tie_breaker = cluster_.draw_below(16);
    std::ranges::sort(node_ids, std::greater(), [&](NodeId node_id) {
      return std::pair(get_consensus(node_id).get_log().get_last_position(), node_id ^ tie_breaker);
    });
    uint64_t side_mask = 0;
    for (int index = 2; index < quorum_size; ++index) side_mask |= uint64_t{1} << node_ids[index];
    roll_back_disk(node_ids[0]);
    roll_back_disk(node_ids[1]);
    partition_network(side_mask);
    if (cluster_.draw_event(0.5)) cluster_.run_for(2s);
  }

  // A disk is old until it holds a committed entry that was created after its rollback.
  bool has_caught_up(NodeId node_id, uint64_t rollback_index) {
    if (!is_running(node_id)) return false;
    const Consensus& consensus = get_consensus(node_id);
    return !consensus.is_recovering() && consensus.get_commit_index() > rollback_index &&
           consensus.get_state().get_durable_index() > rollback_index;
  }

  bool may_roll_back(NodeId node_id) {
    std::erase_if(rollback_indexes_,
                  [&](const auto& item) { return has_caught_up(item.first, item.second); });
    // Two of three voters are a quorum, so they may hold all copies of a committed entry.
    const size_t old_disk_limit = voter_count_ == kMinVoterCount ? 1 : 2;
    if (!rollback_indexes_.contains(node_id) && rollback_indexes_.size() == old_disk_limit) {
      return false;
    }
    if (old_disks_[node_id].state.base_index() != 0) return true;
    // An empty disk has no membership to poll, so it needs a leader that the others can elect. With
    // four voters, that excludes a second empty disk.
    const bool has_empty_disk = std::ranges::any_of(rollback_indexes_, [&](const auto& item) {
      return cluster_.get_node(item.first).disk.state.base_index() == 0;
    });
    return cluster_.find_leader() != 0 && (!has_empty_disk || voter_count_ - 1 > 4);
  }

  void roll_back_disk(NodeId node_id) {
    if (!may_roll_back(node_id)) return;
    uint64_t& rollback_index = rollback_indexes_[node_id];
    rollback_index = std::max(rollback_index, cluster_.get_commit_index());
    for (NodeId id = 1; id <= node_count_; ++id) {
      if (!is_running(id)) continue;
      rollback_index = std::max(rollback_index, get_consensus(id).get_log().get_last_index());
    }
    ++rollback_count_;
    cluster_.crash(node_id);
    cluster_.get_node(node_id).disk = old_disks_[node_id];
    cluster_.start(node_id);
  }

  void update_leader(const std::function<void(Leader&, const Membership&)>& input) {
    const NodeId leader_id = cluster_.find_leader();
    if (leader_id == 0 || cluster_.get_node(leader_id).pause_end_time > cluster_.get_time()) return;
    cluster_.update_node(leader_id, [&](Consensus& consensus) {
      input(*consensus.get_leader(), consensus.get_log().get_membership());
    });
  }

  void change_membership() {
    update_leader([&](Leader& leader, const Membership& membership) {
      const NodeId node_id = membership.learner_ids().empty() || cluster_.draw_event(0.3)
                                 ? draw_node()
                                 : membership.learner_ids(0);
      if (!is_voter(membership, node_id)) {
        leader.change_membership(
            node_id, is_learner(membership, node_id) ? MemberRole::kVoter : MemberRole::kLearner);
      } else if (membership.voter_ids_size() > std::max(kMinVoterCount, voter_count_ - 1)) {
        leader.change_membership(node_id, MemberRole::kNone);
      }
    });
  }

  const int voter_count_;
  const int node_count_;
  RaftCluster cluster_;
  std::vector<RaftCluster::Disk> old_disks_;
  // For each old disk, the highest log index of any node at its rollback.
  std::map<NodeId, uint64_t> rollback_indexes_;
  int rollback_count_ = 0;
};

TEST(RandomFaultsTest, GroupStaysSafeAndConverges) {
  uint64_t commit_count = 0;
  uint64_t read_count = 0;
  uint64_t snapshot_count = 0;
  uint64_t rollback_count = 0;
  for (const uint64_t seed : get_test_seeds(100)) {
    SCOPED_TRACE(fmt::format("QUORUMFS_FIRST_SEED={}", seed));
    RandomFaultRun run(seed);
    ASSERT_NO_THROW(run.inject_faults(1500));
    bool has_converged = false;
    ASSERT_NO_THROW(has_converged = run.converge());
    ASSERT_TRUE(has_converged);
    commit_count += run.get_cluster().get_commit_index();
    read_count += run.get_cluster().get_confirmed_read_count();
    snapshot_count += run.get_cluster().get_snapshot_count();
    rollback_count += run.get_rollback_count();
  }
  EXPECT_GT(commit_count, 0);
  fmt::print("commits={} reads={} snapshots={} rollbacks={}\n", commit_count, read_count,
             snapshot_count, rollback_count);
}

}  // namespace
}  // namespace quorumfs::raft
