#pragma once

#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/feature_workload.h"
#include "simulation/cluster/workload.h"

namespace quorumfs {

// A cluster under a checked workload, with the steps that the tests share.
struct Scenario {
  // Epochs, reclamation and relocation run every few seconds, so that they overlap the faults.
  static SimulatedCluster::Options get_cluster_options(uint64_t seed);

  explicit Scenario(uint64_t seed) : Scenario(seed, get_cluster_options(seed)) {}
  Scenario(uint64_t seed, SimulatedCluster::Options options);

  void run_transient_faults(int round_count);
  void wait_until_backfilled();
  // Stops the workload, and checks durability, consistency, the replicas and reclamation. Deletes
  // the files.
  void verify_final_state();

  Simulator simulator;
  SimulatedCluster cluster;
  Workload workload;
  FaultInjector faults{simulator, cluster, workload};
  // If a test starts it, the final checks cover its files too.
  std::optional<FeatureWorkload> features;

 private:
  // Runs `operation(rpc_client, group_client, cluster_view)` on a new client.
  template <typename Operation>
  auto run_operation(Operation operation);
  void verify_files();
  void verify_after_four_losses();
  void verify_after_reclamation();
  void verify_equal_replicas();
  void verify_that_no_fragment_leaks();
};

}  // namespace quorumfs
