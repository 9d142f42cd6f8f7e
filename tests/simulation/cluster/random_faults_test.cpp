// Runs production nodes and clients under random faults. QUORUMFS_FIRST_SEED and
// QUORUMFS_SEED_COUNT select the seeds, and SPDLOG_LEVEL=info shows what happens.
#include <gmock/gmock.h>

#include "common/stripe_geometry.h"
#include "simulation/cluster/scenario.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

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
    scenario.verify_final_state();
    return scenario.workload.get_statistics().write_error_counts;
  }

  const uint64_t seed = GetParam();
  Scenario scenario{seed};
};

INSTANTIATE_TEST_SUITE_P(Seed, ClusterSimulationTest, testing::ValuesIn(get_test_seeds(6)),
                         testing::PrintToStringParamName());

TEST_P(ClusterSimulationTest, TransientFaultsBreakNoPromise) {
  scenario.simulator.run_for(1s);
  scenario.run_transient_faults(4);
  scenario.verify_final_state();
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
  scenario.verify_final_state();
}

TEST_P(ClusterSimulationTest, FailedClientsAndTwoDamagedDisksLoseNoAcknowledgedWrite) {
  scenario.faults.stop_nodes(2);
  scenario.simulator.run_for(2s);
  scenario.faults.damage_disks(2);
  scenario.workload.restart_client(0);
  scenario.workload.restart_client(1);
  scenario.workload.set_client_paused(2, true);
  scenario.simulator.isolate_host(scenario.workload.get_client_host(3).get_name());
  scenario.faults.run_for_random_time(6s);
  scenario.faults.heal_cluster();
  scenario.faults.run_for_random_time(6s);
  scenario.workload.set_client_paused(2, false);
  scenario.simulator.run_for(30s);
  scenario.verify_final_state();
}

TEST_P(ClusterSimulationTest, PowerLossOfNodesAndClientsLosesNoAcknowledgedWrite) {
  for (int round = 0; round < 4; ++round) {
    scenario.simulator.run_for(2s);
    scenario.faults.run_for_random_time(4s);
    for (int i = 0; i < scenario.cluster.get_node_count(); ++i) scenario.cluster.crash_node(i);
    for (int i = 0; i < Workload::kClientCount; ++i) scenario.workload.restart_client(i);
    scenario.faults.heal_cluster();
  }
  scenario.verify_final_state();
}

TEST_P(ClusterSimulationTest, TwoRolledBackVotersLoseNoCommitDuringNetworkPartition) {
  scenario.simulator.run_for(1s);
  scenario.faults.roll_back_two_voters();
  scenario.faults.heal_cluster();
  scenario.verify_final_state();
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
  scenario.verify_final_state();
}

TEST_P(ClusterSimulationTest, LongOutageOfOnePartitionLosesNothing) {
  // The other partitions then have closed segments, and mark them again during the outage.
  scenario.simulator.run_for(10s);
  scenario.faults.stop_partition_majority();
  scenario.simulator.run_for(25s);
  scenario.faults.heal_cluster();
  scenario.verify_final_state();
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
