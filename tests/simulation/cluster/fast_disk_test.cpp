// Nodes with a fast disk under a checked workload. Fragments move within seconds.
#include <gmock/gmock.h>

#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class FastDiskSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  static SimulatedCluster::Options get_options(uint64_t seed) {
    SimulatedCluster::Options options = Scenario::get_cluster_options(seed);
    options.has_fast_disks = true;
    options.node.storage.fast_retention = 150ms * (1 + seed % 5);
    // Small enough to be full at times.
    if (seed % 3 == 0) options.node.storage.fast_capacity_bytes = 200'000;
    return options;
  }

  void restart_node(int index, const std::set<int>& absent_disks = {}) {
    cluster.crash_node(index);
    get_value(cluster.start_node(index, absent_disks));
  }

  void verify_final_state() {
    EXPECT_GT(cluster.sum_metric("storage_moved_bytes_total"), 0);
    scenario.verify_final_state();
  }

  Scenario scenario{GetParam(), get_options(GetParam())};
  SimulatedCluster& cluster = scenario.cluster;
  FaultInjector& faults = scenario.faults;
};

INSTANTIATE_TEST_SUITE_P(Seed, FastDiskSimulationTest, testing::ValuesIn(get_test_seeds(3)),
                         testing::PrintToStringParamName());

TEST_P(FastDiskSimulationTest, PowerLossesAndTransientFaultsBreakNoPromise) {
  for (int round = 0; round < 2; ++round) {
    scenario.simulator.run_for(4s);
    faults.run_for_random_time(4s);
    for (int i = 0; i < cluster.get_node_count(); ++i) cluster.crash_node(i);
    faults.heal_cluster();
    scenario.run_transient_faults(1);
  }
  verify_final_state();
}

TEST_P(FastDiskSimulationTest, TwoLostOrRolledBackFastDisksLoseNoAcknowledgedWrite) {
  scenario.simulator.run_for(3s);
  std::map<int, SimulatedDisk::Contents> old_contents;
  for (const int index : faults.draw_nodes(2))
    old_contents[index] = cluster.get_fast_disk(index).copy_durable_contents();
  // Writes then reach exactly twelve nodes.
  faults.stop_nodes(2);
  faults.run_for_random_time(6s);
  for (auto& [index, contents] : old_contents) {
    cluster.crash_node(index);
    if (faults.draw_below(2) == 0) {
      cluster.get_fast_disk(index).erase_contents();
    } else {
      cluster.get_fast_disk(index).restore_contents(std::move(contents));
    }
  }
  faults.heal_cluster();
  scenario.simulator.run_for(15s);
  verify_final_state();
}

TEST_P(FastDiskSimulationTest, AllFastDisksHangOrFillUpAndNoWriteFails) {
  const bool is_hang = GetParam() % 2 == 0;
  scenario.simulator.run_for(4s);
  for (int i = 0; i < cluster.get_node_count(); ++i) {
    SimulatedDisk& disk = cluster.get_fast_disk(i);
    const DiskUsage usage = get_value(disk.get_usage());
    disk.set_hung(is_hang);
    if (!is_hang) disk.set_capacity(usage.capacity_bytes - usage.available_bytes);
  }
  scenario.simulator.run_for(6s);
  EXPECT_GT(cluster.sum_metric("storage_fast_bypass_bytes_total"), 0);
  for (int i = 0; i < cluster.get_node_count(); ++i) {
    cluster.get_fast_disk(i).set_hung(false);
    cluster.get_fast_disk(i).set_capacity(1 << 30);
  }
  scenario.simulator.run_for(3s);
  verify_final_state();
  EXPECT_THAT(scenario.workload.get_statistics().write_error_counts, testing::IsEmpty());
}

TEST_P(FastDiskSimulationTest, FastDisksThatAreAbsentOnAllNodesProveNoLoss) {
  scenario.simulator.run_for(4s);
  for (int i = 0; i < cluster.get_node_count(); ++i) restart_node(i, /*absent_disks=*/{1});
  scenario.simulator.run_for(15s);
  EXPECT_EQ(cluster.sum_metric("storage_failed_disks"), cluster.get_node_count());
  for (int i = 0; i < cluster.get_node_count(); ++i) restart_node(i);
  scenario.simulator.run_for(5s);
  verify_final_state();
}

}  // namespace
}  // namespace quorumfs
