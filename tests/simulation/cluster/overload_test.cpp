// Load and slowness must not cause further load that outlasts them.
#include <gtest/gtest.h>

#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

// Pauses every node again and again, as on machines with too few cores.
void pause_nodes_at_random(Scenario& scenario, Duration duration) {
  constexpr Duration kMaxPause = 400ms;
  Simulator& simulator = scenario.simulator;
  std::vector<TimePoint> resume_times(scenario.cluster.get_node_count());
  for (const TimePoint end_time = simulator.get_time() + duration; simulator.get_time() < end_time;
       simulator.run_for(5ms)) {
    for (int i = 0; i < scenario.cluster.get_node_count(); ++i) {
      if (simulator.get_time() < resume_times[i]) continue;
      const bool is_paused = scenario.faults.draw_below(20) == 0;
      scenario.cluster.get_host(i).set_paused(is_paused);
      if (!is_paused) continue;
      resume_times[i] =
          simulator.get_time() + Duration(scenario.faults.draw_below(kMaxPause.count()));
    }
  }
}

TEST(OverloadTest, ElectionsAndWriteErrorsEndWithTheOverload) {
  Scenario scenario(1);
  const auto count_elections = [&] {
    return scenario.cluster.sum_metric("raft_leaderships_total");
  };
  scenario.simulator.run_for(2s);
  const double initial_election_count = count_elections();
  for (int i = 0; i < 4 && count_elections() <= initial_election_count + 10; ++i) {
    pause_nodes_at_random(scenario, 15s);
  }
  scenario.faults.heal_cluster();
  scenario.simulator.run_for(2s);
  const double election_count = count_elections();
  ASSERT_GT(election_count, initial_election_count + 10);

  const Workload::Statistics statistics = scenario.workload.get_statistics();
  scenario.simulator.run_for(5s);
  // Balancing may move each group's leadership once.
  EXPECT_LE(count_elections() - election_count, SimulatedCluster::Options().partition_count + 1);
  EXPECT_EQ(scenario.workload.get_statistics().write_error_counts, statistics.write_error_counts);
  scenario.verify_final_state();
}

// Counts every commit that metadata refuses, the client's own retries and hedges included.
TEST(OverloadTest, MetadataRefusesExactlyOneRequestPerDeadHandle) {
  constexpr int kFileCount = 50;
  Simulator simulator(1);
  SimulatedCluster cluster(simulator, {});
  const std::unique_ptr<Client> writer = cluster.connect_client("writer");
  const std::unique_ptr<Client> deleter = cluster.connect_client("deleter");
  const auto append_to_file = [&](FileHandle handle) {
    return simulator.run_task(simulator.get_host("writer"),
                              writer->write_file(handle, kAppendOffset, Buffer::copy_from("data")));
  };
  simulator.run_for(2s);
  for (int i = 0; i < kFileCount; ++i) {
    SimulatedHost& host = simulator.get_host("deleter");
    const FileHandle handle =
        get_value(simulator.run_task(
                      host, deleter->create_file(kRootInodeId, "file", CreateMode::kExclusive)))
            .handle;
    ASSERT_TRUE(is_ok(append_to_file(handle)));
    ASSERT_TRUE(is_ok(simulator.run_task(host, deleter->remove_file(kRootInodeId, "file"))));
    const TimePoint delete_time = simulator.get_time();
    for (int attempt = 0; attempt < 20; ++attempt) {
      ASSERT_TRUE(is_error(append_to_file(handle), ErrorCode::kFileGone));
    }
    EXPECT_LE(to_seconds(simulator.get_time() - delete_time), 2);
  }
  simulator.run_for(2s);
  EXPECT_EQ(cluster.sum_metric("metadata_file_gone_total"), kFileCount);
}

}  // namespace
}  // namespace quorumfs
