// Volumes, snapshots, write-once, published and temporary files together, beside the main workload
// and under its faults.
#include <gmock/gmock.h>

#include "simulation/cluster/scenario.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class FeatureFaultsTest : public testing::TestWithParam<uint64_t> {
 protected:
  FeatureFaultsTest() {
    scenario.simulator.run_for(2s);
    features.allow_faults();
  }

  void restart_random_client() {
    features.restart_client(scenario.faults.draw_below(Workload::kClientCount));
  }

  Scenario scenario{GetParam()};
  FeatureWorkload& features =
      scenario.features.emplace(scenario.simulator, scenario.cluster, scenario.workload);
};

INSTANTIATE_TEST_SUITE_P(Seed, FeatureFaultsTest, testing::ValuesIn(get_test_seeds(2)),
                         testing::PrintToStringParamName());

TEST_P(FeatureFaultsTest, TransientFaultsBreakNoPromise) {
  for (int round = 0; round < 3; ++round) {
    scenario.run_transient_faults(1);
    restart_random_client();
  }
  // The seed decides when the jobs have reached every kind of check.
  EXPECT_TRUE(scenario.simulator.run_until(
      [&] { return features.get_check_counts().size() == FeatureWorkload::kCheckKindCount; }, 2min))
      << testing::PrintToString(features.get_check_counts());
  scenario.verify_final_state();
}

TEST_P(FeatureFaultsTest, DamagedDisksAndRolledBackVotersLoseNothing) {
  if (GetParam() % 2 == 0) {
    scenario.faults.roll_back_two_voters();
  } else {
    scenario.faults.stop_nodes(2);
    scenario.faults.damage_disks(2);
  }
  restart_random_client();
  scenario.faults.run_for_random_time(2s);
  scenario.faults.heal_cluster();
  scenario.run_transient_faults(1);
  features.stop_clients();
  scenario.workload.stop_clients();
  // A wiped node's replicas are replaced, and scrub finds the flipped bits.
  scenario.simulator.run_for(30s);
  scenario.verify_final_state();
}

}  // namespace
}  // namespace quorumfs
