// Adds nodes to a cluster that is over half full, under the checked workload and random faults.
#include <gtest/gtest.h>

#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr uint64_t kNodeCapacityBytes = 3 << 20;
constexpr size_t kBlockBytes = 128 << 10;
// Two thirds of what 18 nodes hold.
constexpr size_t kArchiveBytes = 24 << 20;

SimulatedCluster::Options get_small_cluster_options(uint64_t seed) {
  SimulatedCluster::Options options = Scenario::get_cluster_options(seed);
  options.node.storage.capacity_bytes = kNodeCapacityBytes;
  // The moves then last as long as the faults.
  options.node.maintenance.compaction_bytes_per_second = 128 << 10;
  return options;
}

class RebalancingSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  template <typename T>
  T run_as_archiver(Task<T> task) {
    return scenario_.simulator.run_task(scenario_.simulator.get_host("archiver"), std::move(task));
  }

  void set_workload_paused(bool is_paused) {
    for (int i = 0; i < Workload::kClientCount; ++i)
      scenario_.workload.set_client_paused(i, is_paused);
  }

  void write_archive() {
    // The workload would take a random part of the space.
    set_workload_paused(true);
    handle_ = get_value(run_as_archiver(
                            client_->create_file(kRootInodeId, "archive", CreateMode::kExclusive)))
                  .handle;
    while (contents_.size() < kArchiveBytes) {
      std::string block(kBlockBytes, 0);
      for (char& byte : block) byte = static_cast<char>(scenario_.faults.draw_below(256));
      get_value(
          run_as_archiver(client_->write_file(handle_, kAppendOffset, Buffer::copy_from(block))));
      contents_ += block;
      scenario_.simulator.run_for(20ms);
    }
    set_workload_paused(false);
  }

  // The client's cached layouts are those from before the moves.
  void verify_archive() {
    const Buffer data = get_value(run_as_archiver(client_->read_file(handle_, 0, kArchiveBytes)));
    EXPECT_TRUE(data.get_view() == contents_);
  }

  Scenario scenario_{GetParam(), get_small_cluster_options(GetParam())};
  std::unique_ptr<Client> client_ = scenario_.cluster.connect_client("archiver");
  FileHandle handle_;
  std::string contents_;
};

TEST_P(RebalancingSimulationTest, FaultsDuringMovesLoseAndLeakNothing) {
  write_archive();
  const double earlier_moved_bytes = scenario_.cluster.sum_metric("rebalanced_bytes_total");
  for (int i = 0; i < 6; ++i) scenario_.cluster.add_node();
  scenario_.simulator.run_for(6s);
  if (GetParam() % 5 < 2) scenario_.faults.damage_disks(2);
  scenario_.run_transient_faults(3);
  // A wiped node's replicas are replaced, and scrub finds the flipped bits.
  scenario_.simulator.run_for(30s);
  EXPECT_GT(scenario_.cluster.sum_metric("rebalanced_bytes_total"), earlier_moved_bytes);

  scenario_.wait_until_backfilled();
  for (const int index : scenario_.faults.draw_nodes(4)) scenario_.cluster.crash_node(index);
  verify_archive();
  scenario_.faults.heal_cluster();
  get_value(run_as_archiver(client_->remove_file(kRootInodeId, "archive")));
  scenario_.verify_final_state();
}

INSTANTIATE_TEST_SUITE_P(Seed, RebalancingSimulationTest, testing::ValuesIn(get_test_seeds(3)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace quorumfs
