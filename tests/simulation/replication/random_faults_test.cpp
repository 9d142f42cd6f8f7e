// Concurrent clients under random faults, reproducible from a seed.
#include "replicated_cluster.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr int kGroupCount = 2;

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed) : cluster_(seed, kGroupCount) {}

  void enable_cache_misses() {
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
      cluster_.get_host(node_id).get_disk().set_uncached_keys(
          [this](auto) { return draw_below(4) == 0; });
    }
  }

  void run() {
    TaskScope clients(cluster_.client_host);
    for (int index = 0; index < 4; ++index) clients.spawn(run_client(index % kGroupCount));
    ReadingClient reader(cluster_, "reader");
    TaskScope reads(reader.host);
    reads.spawn(read_latest_keys(reader));
    for (int step = 0; step < 60; ++step) {
      inject_fault(1 + draw_below(kVoterCount));
      cluster_.simulator.run_for(1ms * draw_below(300));
    }
    remove_faults();
    clients.cancel_all();
    reads.cancel_all();
    EXPECT_GT(successful_read_count_, 0);
    cluster_.simulator.run_for(3s);
    ASSERT_TRUE(cluster_.wait_until_converged());
    for (GroupId group_id = 0; group_id < kGroupCount; ++group_id) check_records(group_id);
  }

 private:
  uint64_t draw_below(uint64_t bound) { return cluster_.simulator.get_random_engine()() % bound; }

  Task<void> run_client(GroupId group_id) {
    while (true) {
      const std::string key = std::to_string(++key_count_);
      const Result<std::string> number =
          co_await cluster_.insert_async(key, group_id, draw_below(4000));
      if (number) {
        acknowledged_[group_id]["key/" + key] = *number;
        if (group_id == 0) latest_key_ = key;
        const Result<std::string> read_number = co_await cluster_.look_up_async(key, group_id);
        EXPECT_TRUE(read_number.value_or("") == *number ||
                    has_error(read_number, ErrorCode::kUnavailable));
      } else if (!has_error(number, ErrorCode::kOutcomeUnknown)) {
        refused_[group_id].push_back("key/" + key);
      }
      co_await cluster_.client_host.sleep_for(1ms * draw_below(30));
    }
  }

  Task<void> read_latest_keys(ReadingClient& reader) {
    while (true) {
      co_await reader.host.sleep_for(2ms);
      const std::string key = latest_key_;
      const Result<std::string> number = co_await reader.look_up_async(key);
      EXPECT_TRUE(number || has_error(number, ErrorCode::kUnavailable)) << key;
      successful_read_count_ += number.has_value();
    }
  }

  void inject_fault(NodeId node_id) {
    SimulatedHost& host = cluster_.get_host(node_id);
    switch (draw_below(15)) {
      case 0:
        return cluster_.crash_node(node_id);
      case 1:
        if (const NodeId leader_id = cluster_.find_leader()) cluster_.crash_node(leader_id);
        return;
      case 2:
        return host.set_paused(cluster_.is_running(node_id));
      case 3:
        return cluster_.simulator.isolate_host(host.get_name());
      case 4:
        return host.get_disk().set_injected_delay(1ms * draw_below(300));
      case 5:
        return host.set_network_delay(1ms * draw_below(300));
      case 6:
        if (cluster_.is_running(node_id)) host.get_disk().fail_after(draw_below(20));
        disk_fault_node_ids_.insert(node_id);
        return;
      case 7:
        return roll_back_first_nodes();
      case 8:
        if (draw_below(3) > 0) return;
        for (NodeId id = 1; id <= kVoterCount; ++id) cluster_.crash_node(id);
        return remove_faults();
      case 9:
      case 10:
        return separate_leader_from_followers();
      case 11:
        return roll_back_during_partition();
      default:
        return remove_faults();
    }
  }

  // Clients still reach the leader, which may answer them after another has been elected.
  void separate_leader_from_followers() {
    const NodeId leader_id = cluster_.find_leader();
    if (leader_id == 0) return;
    for (const NodeId follower_id : cluster_.get_followers()) {
      cluster_.simulator.block_both_directions(cluster_.get_host(leader_id).get_name(),
                                               cluster_.get_host(follower_id).get_name());
    }
  }

  // Only the disks of nodes 1 and 2 are ever old. Calls alternate between copying and restoring
  // them.
  void roll_back_first_nodes() {
    const bool has_copies = !old_contents_.empty();
    for (const NodeId node_id : {1, 2}) {
      SimulatedDisk& disk = cluster_.get_host(node_id).get_disk();
      if (has_copies) {
        cluster_.crash_node(node_id);
        disk.restore_contents(std::move(old_contents_.extract(node_id).mapped()));
      } else {
        old_contents_[node_id] = disk.copy_durable_contents();
      }
    }
  }

  // Nodes 1 to 5 commit alone. Then two of them are rolled back, and three become unreachable.
  void roll_back_during_partition() {
    remove_faults();
    cluster_.simulator.run_for(1s);
    if (old_contents_.empty()) roll_back_first_nodes();
    run_without_nodes({6, 7, 8, 9});
    roll_back_first_nodes();
    remove_faults();
    run_without_nodes({3, 4, 5});
  }

  void run_without_nodes(std::initializer_list<NodeId> node_ids) {
    for (const NodeId node_id : node_ids) {
      cluster_.simulator.isolate_host(cluster_.get_host(node_id).get_name());
    }
    cluster_.simulator.run_for(1ms * draw_below(4000));
  }

  void remove_faults() {
    cluster_.simulator.unblock_all_links();
    for (const NodeId node_id : std::exchange(disk_fault_node_ids_, {}))
      cluster_.crash_node(node_id);
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
      SimulatedHost& host = cluster_.get_host(node_id);
      host.set_paused(false);
      host.set_network_delay(0s);
      host.get_disk().set_injected_delay(0s);
      if (!cluster_.is_running(node_id)) get_value(cluster_.start_node(node_id));
    }
  }

  void check_records(GroupId group_id) {
    const Records records = cluster_.read_records(1, group_id);
    for (NodeId node_id = 2; node_id <= kVoterCount; ++node_id) {
      EXPECT_TRUE(cluster_.read_records(node_id, group_id) == records) << "node_id=" << node_id;
    }
    EXPECT_GT(acknowledged_[group_id].size(), 0);
    EXPECT_TRUE(std::ranges::includes(records, acknowledged_[group_id]));
    for (const std::string& key : refused_[group_id]) EXPECT_FALSE(records.contains(key)) << key;
  }

  ReplicatedCluster cluster_;
  uint64_t key_count_ = 0;
  uint64_t successful_read_count_ = 0;
  // The key of group 0 that was acknowledged last.
  std::string latest_key_ = "initial";
  std::map<GroupId, Records> acknowledged_;
  std::map<GroupId, std::vector<std::string>> refused_;
  std::set<NodeId> disk_fault_node_ids_;
  std::map<NodeId, SimulatedDisk::Contents> old_contents_;
};

TEST(RandomFaultsTest, AcknowledgedWritesPersistAndRefusedWritesNeverAppear) {
  for (const uint64_t seed : get_test_seeds(10)) {
    SCOPED_TRACE(fmt::format("QUORUMFS_FIRST_SEED={}", seed));
    RandomFaultRun(seed).run();
    if (HasFailure()) return;
  }
}

TEST(RandomFaultsTest, CacheMissesChangeNoResult) {
  for (const uint64_t seed : get_test_seeds(10)) {
    SCOPED_TRACE(fmt::format("QUORUMFS_FIRST_SEED={}", seed));
    RandomFaultRun fault_run(seed);
    fault_run.enable_cache_misses();
    fault_run.run();
    if (HasFailure()) return;
  }
}

}  // namespace
}  // namespace quorumfs
