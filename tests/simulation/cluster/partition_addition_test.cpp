// Adds partitions under the checked workload.
#include <gmock/gmock.h>

#include "admin/partitions/partition_adder.h"
#include "maintenance/partition_calls.h"
#include "protocol/metadata_methods.h"
#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class PartitionAdditionSimulationTest : public testing::TestWithParam<uint64_t> {
 protected:
  template <typename T>
  T run_as_administrator(Task<Result<T>> task) {
    return get_value(scenario_.simulator.run_task(host_, std::move(task)));
  }

  uint64_t start_addition() { return run_as_administrator(start_partition_addition(context_, 2)); }

  void use_added_partitions(uint64_t request_id) {
    run_as_administrator(wait_for_partition_addition(context_, request_id));
    scenario_.simulator.run_for(1s);
    scenario_.workload.add_directories(
        static_cast<int>(context_.view.get_map()->partition_count()));
  }

  Scenario scenario_{GetParam()};
  SimulatedHost& host_ = scenario_.simulator.get_host("adder");
  std::unique_ptr<Client> client_ = scenario_.cluster.connect_client("adder");
  AdminContext context_{host_, client_->get_rpc_client(), client_->get_cluster_view(),
                        client_->get_group_client(), [](std::string_view) {}};
};

TEST_P(PartitionAdditionSimulationTest, AdditionWithoutFaultsFailsNoWrite) {
  scenario_.simulator.run_for(1s);
  use_added_partitions(start_addition());
  scenario_.simulator.run_for(8s);
  uint64_t file_count = 0;
  for (const PartitionId id : {4, 5}) {
    file_count +=
        run_as_administrator(query_partition(context_.group_client, id, kGetPartitionStatistics))
            .file_count();
  }
  EXPECT_GT(file_count, 0);
  EXPECT_THAT(scenario_.workload.get_statistics().write_error_counts, testing::IsEmpty());
  scenario_.verify_final_state();
}

TEST_P(PartitionAdditionSimulationTest, FaultsDuringAdditionsLoseAndLeakNothing) {
  const uint64_t request_id = start_addition();
  // The groups start within 300 ms, and join the catalog within a further second.
  scenario_.faults.run_for_random_time(GetParam() % 2 == 0 ? 300ms : 1300ms);
  scenario_.run_transient_faults(2);
  use_added_partitions(request_id);
  scenario_.run_transient_faults(2);
  scenario_.verify_final_state();
}

INSTANTIATE_TEST_SUITE_P(Seed, PartitionAdditionSimulationTest,
                         testing::ValuesIn(get_test_seeds(2)), testing::PrintToStringParamName());

}  // namespace
}  // namespace quorumfs
