// Upgrades from each earlier feature version under the checked workload. A node that is limited to
// that version ends the test's process if it meets a map, command or store of a later one.
#include "admin/upgrade.h"

#include <gmock/gmock.h>

#include "simulation/cluster/scenario.h"
#include "support/result_assertions.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Optional;

SimulatedCluster::Options make_old_cluster_options(uint64_t seed, FeatureVersion version) {
  SimulatedCluster::Options options = Scenario::get_cluster_options(seed);
  options.node.max_feature_version = version;
  return options;
}

class UpgradeTest : public testing::TestWithParam<std::tuple<uint64_t, FeatureVersion>> {
 protected:
  UpgradeTest() {
    restart_clients(old_version, Workload::kClientCount);
    simulator.run_for(2s);
  }

  void restart_clients(FeatureVersion version, int client_count) {
    scenario.workload.set_max_feature_version(version);
    for (int index = 0; index < client_count; ++index) scenario.workload.restart_client(index);
  }

  void restart_nodes_in_turn(const std::vector<int>& indexes, FeatureVersion version) {
    for (const int index : indexes) {
      simulator.run_task(cluster.get_host(index),
                         cluster.find_node(index)->prepare_stop(simulator.get_time() + 2s));
      cluster.crash_node(index);
      cluster.set_max_feature_version(index, version);
      get_value(cluster.start_node(index));
      simulator.run_for(1s);
    }
  }

  // The nodes start when the faults end.
  void restart_nodes_during_faults(std::span<const int> indexes, FeatureVersion version) {
    scenario.faults.inject_transient_fault();
    for (const int index : indexes) {
      scenario.faults.run_for_random_time(300ms);
      cluster.crash_node(index);
      cluster.set_max_feature_version(index, version);
    }
    scenario.run_transient_faults(1);
  }

  Task<Result<FeatureVersion>> start_finalization(bool ignores_clients) {
    return finalize_upgrade(context, ignores_clients, simulator.get_time() + 10s);
  }
  Result<FeatureVersion> run_finalization(bool ignores_clients = false) {
    return simulator.run_task(host, start_finalization(ignores_clients));
  }
  std::vector<std::optional<FeatureVersion>> get_format_versions() {
    return simulator.run_task(host, survey_format_versions(context));
  }

  const uint64_t seed = std::get<0>(GetParam());
  const FeatureVersion old_version = std::get<1>(GetParam());
  Scenario scenario{seed, make_old_cluster_options(seed, old_version)};
  Simulator& simulator = scenario.simulator;
  SimulatedCluster& cluster = scenario.cluster;
  const Workload::Statistics& statistics = scenario.workload.get_statistics();
  const std::vector<int> all_indexes = scenario.faults.draw_nodes(cluster.get_node_count());
  SimulatedHost& host = simulator.get_host("operator");
  const std::unique_ptr<Client> administrator = cluster.connect_client("operator");
  ClusterView& view = administrator->get_cluster_view();
  GroupClient group_client{administrator->get_rpc_client(), view};
  AdminContext context{host, administrator->get_rpc_client(), view, group_client};
};

INSTANTIATE_TEST_SUITE_P(Seed, UpgradeTest,
                         testing::Combine(testing::ValuesIn(get_test_seeds(2)),
                                          testing::Range(kMinFeatureVersion, kMaxFeatureVersion)),
                         [](const auto& info) {
                           return fmt::format("{}_from_version_{}", std::get<0>(info.param),
                                              std::get<1>(info.param));
                         });

TEST_P(UpgradeTest, DowngradeUpgradeAndFinalizationFailNoWrite) {
  const std::vector<int> first_indexes = scenario.faults.draw_nodes(9);
  restart_nodes_in_turn(first_indexes, kMaxFeatureVersion);
  restart_clients(kMaxFeatureVersion, Workload::kClientCount / 2);
  EXPECT_TRUE(is_error(run_finalization(), ErrorCode::kUnsupportedVersion));
  EXPECT_TRUE(is_error(run_finalization(true), ErrorCode::kUnsupportedVersion));
  restart_nodes_in_turn(all_indexes, kMaxFeatureVersion);
  const Result<FeatureVersion> refusal = run_finalization();
  ASSERT_TRUE(is_error(refusal, ErrorCode::kBusy));
  EXPECT_THAT(refusal.error().message, HasSubstr("2 connected clients"));
  EXPECT_THAT(refusal.error().message, HasSubstr(scenario.workload.get_client_host(3).get_name()));

  restart_nodes_in_turn(first_indexes, old_version);
  EXPECT_TRUE(is_error(run_finalization(true), ErrorCode::kUnsupportedVersion));
  EXPECT_THAT(get_format_versions(), Each(Optional(old_version)));
  restart_nodes_in_turn(first_indexes, kMaxFeatureVersion);
  restart_clients(kMaxFeatureVersion, Workload::kClientCount);
  simulator.run_for(1s);
  EXPECT_EQ(get_value(run_finalization()), kMaxFeatureVersion);
  EXPECT_THAT(get_format_versions(), Each(Optional(kMaxFeatureVersion)));
  simulator.run_for(2s);
  EXPECT_THAT(statistics.write_error_counts, testing::IsEmpty());
  scenario.verify_final_state();
}

TEST_P(UpgradeTest, FaultsDuringEachStepBreakNoPromise) {
  const std::span<const int> indexes = all_indexes;
  restart_clients(kMaxFeatureVersion, Workload::kClientCount / 2);
  restart_nodes_during_faults(indexes.first(12), kMaxFeatureVersion);
  restart_nodes_during_faults(indexes.subspan(6, 6), old_version);
  EXPECT_FALSE(run_finalization(true));
  restart_nodes_during_faults(indexes.subspan(6), kMaxFeatureVersion);
  restart_clients(kMaxFeatureVersion, Workload::kClientCount);
  simulator.run_for(5s);

  std::optional<Result<FeatureVersion>> interrupted_result;
  TaskScope scope(host);
  scope.spawn(detail::store_result(start_finalization(true), interrupted_result));
  scenario.faults.run_for_random_time(5ms);
  scenario.faults.stop_nodes(4);
  scenario.run_transient_faults(2);
  simulator.run_for(10s);
  EXPECT_EQ(get_value(run_finalization()), kMaxFeatureVersion);
  scenario.verify_final_state();
  EXPECT_THAT(get_format_versions(), Each(Optional(kMaxFeatureVersion)));
}

TEST_P(UpgradeTest, DeadOldNodePreventsTheFinalizationAndForceRefusesOldClients) {
  const int old_index = all_indexes.back();
  restart_nodes_in_turn({all_indexes.begin(), all_indexes.end() - 1}, kMaxFeatureVersion);
  cluster.crash_node(old_index);
  simulator.run_for(15s);
  const Result<FeatureVersion> refusal = run_finalization(true);
  ASSERT_TRUE(is_error(refusal, ErrorCode::kUnsupportedVersion));
  EXPECT_THAT(refusal.error().message, testing::EndsWith(fmt::format(": node.{}", old_index)));
  cluster.set_max_feature_version(old_index, kMaxFeatureVersion);
  scenario.faults.heal_cluster();
  simulator.run_for(3s);

  EXPECT_EQ(get_value(run_finalization(true)), kMaxFeatureVersion);
  const TimePoint finalization_time = simulator.get_time();
  simulator.run_for(5s);
  EXPECT_LE(statistics.last_acknowledged_start_time, finalization_time);
  EXPECT_THAT(statistics.write_error_counts,
              testing::Contains(testing::Key("unsupported_version")));
  const auto old_client = cluster.create_client("operator", {.max_feature_version = old_version});
  EXPECT_TRUE(is_error(simulator.run_task(host, old_client->connect(simulator.get_time() + 5s)),
                       ErrorCode::kUnsupportedVersion));
  const Peer node = *view.find_peer(cluster.find_node(0)->get_node_id());
  EXPECT_TRUE(is_error(simulator.run_task(host, old_client->get_rpc_client().call(
                                                    node, kGetNodeStatus, {}, kNoDeadline)),
                       ErrorCode::kUnsupportedVersion));
  restart_clients(kMaxFeatureVersion, Workload::kClientCount);
  simulator.run_for(2s);
  EXPECT_GT(statistics.last_acknowledged_start_time, finalization_time);
  scenario.verify_final_state();
}

}  // namespace
}  // namespace quorumfs
