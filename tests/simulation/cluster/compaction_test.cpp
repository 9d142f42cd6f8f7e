// Two slow disks prolong each rewrite, so that writes and faults fall between its read and its
// swap.
#include <gtest/gtest.h>

#include <numeric>

#include "common/stripe_geometry.h"
#include "maintenance/operations/reclamation_run.h"
#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class CompactionSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kSlowNodeCount = 2;

  CompactionSimulationTest() {
    scenario.simulator.run_for(3s);
    scenario.workload.stop_clients();
    scenario.workload.write_sparse_segment();
    scenario.wait_until_backfilled();
    std::iota(storage_indexes.begin(), storage_indexes.end(), kVoterCount);
    std::ranges::shuffle(storage_indexes, scenario.simulator.get_random_engine());
    set_disk_delay(1s);
    tasks.spawn(reclaim_space());
  }

  Task<void> reclaim_space() {
    std::ignore = co_await run_reclamation(group_client, client->get_cluster_view());
  }

  // Returns false if the reclamation ends before the nodes' counter `name` increases.
  bool wait_for_counter_increase(const std::string& name) {
    const double initial_value = scenario.cluster.sum_metric(name);
    while (tasks.get_task_count() > 0) {
      scenario.simulator.run_for(100ms);
      if (scenario.cluster.sum_metric(name) > initial_value) return true;
    }
    return false;
  }

  // With separate roles, the groups keep their quorums when six storage nodes crash.
  static SimulatedCluster::Options get_cluster_options() {
    SimulatedCluster::Options options = Scenario::get_cluster_options(GetParam());
    options.metadata_node_count = kVoterCount;
    options.node_count = kVoterCount + kShardCount;
    options.node.maintenance.is_compaction_enabled = false;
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
  std::unique_ptr<Client> client = scenario.cluster.connect_client("administrator");
  GroupClient group_client{client->get_rpc_client(), client->get_cluster_view()};
  TaskScope tasks{client->get_runtime()};
};

INSTANTIATE_TEST_SUITE_P(Seed, CompactionSimulationTest, testing::ValuesIn(get_test_seeds(6)),
                         testing::PrintToStringParamName());

TEST_P(CompactionSimulationTest, BackfilledDataSurvivesFourLossesAtTheTimeOfASwap) {
  ASSERT_TRUE(wait_for_counter_increase("compaction_written_bytes_total"));
  scenario.faults.run_for_random_time(200ms);
  // The slow nodes lose only the shards that they have not synced.
  for (int i = 0; i < kSlowNodeCount + kParityShardCount; ++i) {
    scenario.cluster.crash_node(storage_indexes[i]);
  }
  // After an immediate restart, the rewriter would send the lost shards again.
  scenario.simulator.run_for(1s);
  set_disk_delay(0s);
  for (int i = 0; i < kSlowNodeCount; ++i) {
    ASSERT_TRUE(is_ok(scenario.cluster.start_node(storage_indexes[i])));
  }
  scenario.workload.verify_files();
}

TEST_P(CompactionSimulationTest, SwapUndoesNoWriteThatOverlappedTheRewrite) {
  ASSERT_TRUE(wait_for_counter_increase("client_fetched_bytes_total"));
  do {
    scenario.workload.write_random_files();
  } while (wait_for_counter_increase("client_fetched_bytes_total"));
  scenario.workload.verify_files();
}

}  // namespace
}  // namespace quorumfs
