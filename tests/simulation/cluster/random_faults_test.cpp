// Runs production nodes and clients under random faults. QUORUMFS_FIRST_SEED and
// QUORUMFS_SEED_COUNT select the seeds, and SPDLOG_LEVEL=info shows what happens.
#include <gmock/gmock.h>

#include "common/stripe_geometry.h"
#include "maintenance/operations/backfill_wait.h"
#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/workload.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr Duration kBackfillDeadline = 10min;

// Epochs, reclamation and relocation run every few seconds, so that they overlap the faults.
SimulatedCluster::Options get_cluster_options(uint64_t seed) {
  SimulatedCluster::Options options;
  options.node.controller.epoch_interval = 4s;
  options.node.controller.dead_timeout = 8s;
  options.node.maintenance.check_interval = 1s;
  options.node.maintenance.relocation_delay = 5s;
  options.node.maintenance.commit_grace_period = 2s;
  options.node.maintenance.reclamation_interval = 1s;
  options.node.maintenance.compaction_delay = 1s;
  options.node.maintenance.sweep_period = 15s;
  options.node.storage.checkpoint_interval = 2s;
  options.node.storage.scrub_interval = 10s;
  // Spills the inodes of most new files to other partitions.
  if (seed % 2 == 0) options.node.metadata.spill_commit_rate = 1;
  return options;
}

struct Scenario {
  explicit Scenario(uint64_t seed)
      : simulator(seed), cluster(simulator, get_cluster_options(seed)) {
    simulator.get_network_options().latency = seed % 3 == 0 ? 700us : 100us;
  }

  void wait_until_backfilled() {
    const std::unique_ptr<Client> client = cluster.connect_client("administrator");
    GroupClient group_client(client->get_rpc_client(), client->get_cluster_view());
    EXPECT_TRUE(
        is_ok(simulator.run_task(simulator.get_host("administrator"),
                                 wait_for_backfill(group_client, client->get_cluster_view(),
                                                   simulator.get_time() + kBackfillDeadline))));
  }

  void run_transient_faults(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (uint64_t count = 1 + faults.draw_below(3); count > 0; --count) {
        faults.inject_transient_fault();
        faults.run_for_random_time(4s);
      }
      faults.heal_cluster();
      faults.run_for_random_time(3s);
    }
  }

  // Without the writers, backfill must make every acknowledged write survive any four losses.
  void verify_after_four_losses() {
    workload.stop_clients();
    wait_until_backfilled();
    workload.verify_files();
    // Restarted voters need a moment to count again.
    simulator.run_for(5s);
    for (const int index : faults.draw_nodes(4)) cluster.crash_node(index);
    workload.verify_files();
    EXPECT_GT(workload.get_statistics().acknowledged_write_count, 0);
  }

  Simulator simulator;
  SimulatedCluster cluster;
  Workload workload{simulator, cluster, {}};
  FaultInjector faults{simulator, cluster, workload};
};

class ClusterSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Returns the write errors of three rounds in which `count` nodes are crashed or paused.
  std::map<std::string, uint64_t> run_with_stopped_nodes(int count) {
    for (int round = 0; round < 3; ++round) {
      scenario.simulator.run_for(4s);
      scenario.faults.run_for_random_time(1s);
      scenario.faults.stop_nodes(count);
      scenario.simulator.run_for(3s);
      scenario.faults.heal_cluster();
    }
    scenario.verify_after_four_losses();
    return scenario.workload.get_statistics().write_error_counts;
  }

  Scenario scenario{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seed, ClusterSimulationTest, testing::ValuesIn(get_test_seeds(6)),
                         testing::PrintToStringParamName());

TEST_P(ClusterSimulationTest, TransientFaultsBreakNoPromise) {
  scenario.simulator.run_for(1s);
  scenario.run_transient_faults(4);
  scenario.verify_after_four_losses();
}

TEST_P(ClusterSimulationTest, TwoDamagedDisksLoseNoAcknowledgedWrite) {
  // With two other nodes stopped, writes reach exactly twelve.
  scenario.faults.stop_nodes(2);
  scenario.faults.damage_disks(2);
  scenario.faults.run_for_random_time(2s);
  scenario.faults.heal_cluster();
  scenario.run_transient_faults(1);
  // A wiped node's replicas are replaced, and scrub finds the flipped bits.
  scenario.simulator.run_for(30s);
  scenario.verify_after_four_losses();
}

TEST_P(ClusterSimulationTest, ElevenRunningNodesAcknowledgeNoWrite) {
  scenario.simulator.run_for(2s);
  const std::vector<int> indexes =
      scenario.faults.draw_nodes(scenario.cluster.get_node_count() - kWriteQuorum + 1);
  // The clients first move to segments on the last twelve nodes.
  for (size_t i = 1; i < indexes.size(); ++i) scenario.cluster.crash_node(indexes[i]);
  scenario.simulator.run_for(6s);
  scenario.cluster.crash_node(indexes[0]);
  const TimePoint crash_time = scenario.simulator.get_time();
  scenario.simulator.run_for(4s);
  EXPECT_LE(scenario.workload.get_statistics().last_acknowledged_start_time, crash_time);
  scenario.faults.heal_cluster();
  scenario.verify_after_four_losses();
}

TEST_P(ClusterSimulationTest, TwoStoppedNodesFailNoWrite) {
  EXPECT_THAT(run_with_stopped_nodes(2), testing::IsEmpty());
}

TEST_P(ClusterSimulationTest, FourStoppedNodesGiveNoUnknownOutcome) {
  EXPECT_FALSE(run_with_stopped_nodes(4).contains("outcome_unknown"));
}

TEST(ClusterDeterminismTest, SeedDeterminesHistory) {
  const auto compute_history_checksum = [](uint64_t seed) {
    Scenario scenario(seed);
    scenario.run_transient_faults(2);
    return scenario.workload.get_statistics().history_checksum;
  };
  const uint64_t checksum = compute_history_checksum(1);
  EXPECT_EQ(compute_history_checksum(1), checksum);
  EXPECT_NE(compute_history_checksum(2), checksum);
}

}  // namespace
}  // namespace quorumfs
