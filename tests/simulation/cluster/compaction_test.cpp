// Two slow disks prolong each rewrite, so that writes and faults fall between its read and its
// swap.
#include <gtest/gtest.h>

#include <numeric>

#include "common/stripe_geometry.h"
#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class CompactionSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kSlowNodeCount = 2;

  CompactionSimulationTest() {
    scenario.simulator.run_for(2s);
    scenario.workload.stop_clients();
    scenario.wait_until_backfilled();
    std::iota(storage_indexes.begin(), storage_indexes.end(), kVoterCount);
    std::ranges::shuffle(storage_indexes, scenario.simulator.get_random_engine());
    set_disk_delay(3s);
  }

  // With separate roles, the groups keep their quorums when six storage nodes crash.
  static SimulatedCluster::Options get_cluster_options() {
    SimulatedCluster::Options options = Scenario::get_cluster_options(GetParam());
    options.metadata_node_count = kVoterCount;
    options.node_count = kVoterCount + kShardCount;
    options.node.maintenance.is_compaction_enabled = true;
    return options;
  }

  void set_disk_delay(Duration delay) {
    for (int i = 0; i < kSlowNodeCount; ++i) {
      scenario.cluster.get_host(storage_indexes[i]).get_disk().set_injected_delay(delay);
    }
  }

  Scenario scenario{GetParam(), get_cluster_options()};
  // The slow nodes are first.
  std::array<int, kShardCount> storage_indexes{};
};

INSTANTIATE_TEST_SUITE_P(Seed, CompactionSimulationTest, testing::ValuesIn(get_test_seeds(6)),
                         testing::PrintToStringParamName());

TEST_P(CompactionSimulationTest, BackfilledDataSurvivesFourLossesAtAnyPointOfARewrite) {
  scenario.faults.run_for_random_time(8s);
  // The slow nodes lose only the shards that they have not synced.
  for (int i = 0; i < kSlowNodeCount + kParityShardCount; ++i) {
    scenario.cluster.crash_node(storage_indexes[i]);
  }
  set_disk_delay(0s);
  for (int i = 0; i < kSlowNodeCount; ++i) {
    ASSERT_TRUE(is_ok(scenario.cluster.start_node(storage_indexes[i])));
  }
  scenario.workload.verify_files();
}

TEST_P(CompactionSimulationTest, SwapUndoesNoWriteThatOverlappedTheRewrite) {
  for (int round = 0; round < 3; ++round) {
    scenario.faults.run_for_random_time(8s);
    scenario.workload.write_files();
    scenario.simulator.run_for(8s);
    scenario.workload.verify_files();
  }
}

}  // namespace
}  // namespace quorumfs
