// Random faults of the holders of write leases, together with those of nodes. Unlike in
// random_faults_test.cpp, no short epochs end the leases.
#include <gtest/gtest.h>

#include "common/stripe_geometry.h"
#include "maintenance/operations/reclamation_run.h"
#include "simulation/cluster/scenario.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

SimulatedCluster::Options make_cluster_options(uint64_t seed) {
  SimulatedCluster::Options options = Scenario::get_cluster_options(seed);
  options.node.controller.epoch_interval = 30s;
  // A holder can then lose the partitions and keep the storage nodes.
  options.metadata_node_count = kVoterCount;
  options.node_count = kVoterCount + kShardCount;
  return options;
}

class WriteLeaseFaultsTest : public testing::TestWithParam<uint64_t> {
 protected:
  void fail_holders() {
    for (int index = 0; index < Workload::kClientCount; ++index) {
      const std::string name = scenario.workload.get_client_host(index).get_name();
      const uint64_t choice = faults.draw_below(5);
      if (choice == 0) scenario.workload.restart_client(index);
      if (choice == 1) scenario.workload.set_client_paused(index, true);
      if (choice == 2) scenario.simulator.isolate_host(name);
      for (int i = 0; choice == 3 && i < kVoterCount; ++i) {
        scenario.simulator.block_both_directions(name, scenario.cluster.get_host(i).get_name());
      }
    }
  }

  // Recalls and recoveries overlap leader changes and `gc run`.
  void run_with_failed_holders() {
    const std::unique_ptr<Client> client = scenario.cluster.connect_client("operator");
    GroupClient group_client(client->get_rpc_client(), client->get_cluster_view());
    const auto reclaim_space = [&]() -> Task<void> {
      std::ignore = co_await run_reclamation(group_client, client->get_cluster_view());
    };
    TaskScope tasks(client->get_runtime());
    fail_holders();
    if (faults.draw_below(2) == 0) tasks.spawn(reclaim_space());
    faults.run_for_random_time(600ms);
    const std::vector<int> leaders = scenario.cluster.get_leader_indexes();
    if (!leaders.empty()) scenario.cluster.crash_node(leaders[faults.draw_below(leaders.size())]);
    faults.run_for_random_time(4s);
    faults.heal_cluster();
    faults.run_for_random_time(2s);
    for (int i = 0; i < Workload::kClientCount; ++i) scenario.workload.set_client_paused(i, false);
    scenario.simulator.run_for(2s);
  }

  Scenario scenario{GetParam(), make_cluster_options(GetParam()), /*use_write_leases=*/true};
  FaultInjector& faults = scenario.faults;
};

INSTANTIATE_TEST_SUITE_P(Seed, WriteLeaseFaultsTest, testing::ValuesIn(get_test_seeds(3)),
                         testing::PrintToStringParamName());

TEST_P(WriteLeaseFaultsTest, FailedHoldersWithTwoStoppedAndTwoDamagedNodesBreakNoPromise) {
  for (int round = 0; round < 4; ++round) {
    // With two storage nodes stopped, writes reach exactly twelve.
    const int first_index = kVoterCount + static_cast<int>(faults.draw_below(kShardCount - 3));
    std::map<int, SimulatedDisk::Contents> old_contents;
    for (int i = first_index; i < first_index + 2; ++i) {
      scenario.cluster.crash_node(i + 2);
      if (round == 3)
        old_contents[i] = scenario.cluster.get_host(i).get_disk().copy_durable_contents();
    }
    faults.run_for_random_time(2s);
    for (auto& [index, contents] : old_contents) {
      scenario.cluster.crash_node(index);
      SimulatedDisk& disk = scenario.cluster.get_host(index).get_disk();
      faults.draw_below(3) == 0 ? disk.erase_contents()
                                : disk.restore_contents(std::move(contents));
    }
    if (faults.draw_below(2) == 0) faults.heal_cluster();
    run_with_failed_holders();
  }
  scenario.verify_final_state();
  EXPECT_GT(scenario.cluster.sum_metric("metadata_recovered_writes_total"), 0);
}

}  // namespace
}  // namespace quorumfs
