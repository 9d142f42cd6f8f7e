#include "simulation/cluster/scenario.h"

#include "admin/replica_verification.h"
#include "maintenance/operations/backfill_wait.h"
#include "maintenance/operations/consistency_check.h"
#include "maintenance/operations/reclamation_run.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr Duration kBackfillTimeout = 10min;
constexpr Duration kReclamationTimeout = 2min;
constexpr Duration kCatchUpTimeout = 1min;

}  // namespace

SimulatedCluster::Options Scenario::get_cluster_options(uint64_t seed) {
  SimulatedCluster::Options options;
  options.node.controller.epoch_interval = 4s;
  options.node.controller.dead_timeout = 8s;
  options.node.maintenance.check_interval = 1s;
  options.node.maintenance.relocation_delay = 5s;
  options.node.maintenance.commit_grace_period = 2s;
  options.node.maintenance.reclamation_interval = 1s;
  options.node.maintenance.compaction_delay = 1s;
  options.node.maintenance.sweep_period = seed % 4 < 2 ? 1s : 15s;
  options.node.storage.checkpoint_interval = 2s;
  options.node.storage.scrub_interval = 10s;
  // Spills the inodes of most new files to other partitions.
  if (seed % 2 == 0) options.node.metadata.spill_commit_rate = 1;
  // Compaction gives old data 14 new shards, which would hide errors of backfill and repair.
  options.node.maintenance.is_compaction_enabled = seed % 3 != 1;
  return options;
}

Scenario::Scenario(uint64_t seed, SimulatedCluster::Options options)
    : simulator(seed), cluster(simulator, std::move(options)), workload(simulator, cluster) {
  simulator.get_network_options().latency = seed % 3 == 0 ? 700us : 100us;
  for (int i = 0; seed % 5 < 2 && i < cluster.get_node_count(); ++i) {
    SimulatedHost& host = cluster.get_host(i);
    host.get_disk().set_uncached_keys([&host](auto) { return host.get_random_below(16) == 0; });
  }
}

template <typename Operation>
auto Scenario::run_operation(Operation operation) {
  const std::unique_ptr<Client> client = cluster.connect_client("administrator");
  GroupClient group_client(client->get_rpc_client(), client->get_cluster_view());
  return simulator.run_task(
      simulator.get_host("administrator"),
      operation(client->get_rpc_client(), group_client, client->get_cluster_view()));
}

void Scenario::run_transient_faults(int round_count) {
  for (int round = 0; round < round_count; ++round) {
    for (uint64_t count = 1 + faults.draw_below(3); count > 0; --count) {
      faults.inject_transient_fault();
      faults.run_for_random_time(4s);
    }
    faults.heal_cluster();
    faults.run_for_random_time(3s);
  }
}

void Scenario::wait_until_backfilled() {
  EXPECT_TRUE(is_ok(run_operation([&](RpcClient&, GroupClient& group_client, ClusterView& view) {
    return wait_for_backfill(group_client, view, simulator.get_time() + kBackfillTimeout);
  })));
}

void Scenario::verify_final_state() {
  if (features) features->stop_clients();
  workload.stop_clients();
  EXPECT_GT(workload.get_statistics().acknowledged_write_count, 0);
  verify_after_four_losses();
  verify_after_reclamation();
  verify_equal_replicas();
  verify_that_no_fragment_leaks();
}

void Scenario::verify_files() {
  workload.verify_files();
  if (features) features->verify_files();
}

// Without the writers, backfill must make every acknowledged write survive any four losses.
void Scenario::verify_after_four_losses() {
  wait_until_backfilled();
  verify_files();
  EXPECT_EQ(cluster.sum_metric("raft_conflicting_replicas"), 0);
  for (const int index : faults.draw_nodes(4)) cluster.crash_node(index);
  verify_files();
  faults.heal_cluster();
}

void Scenario::verify_after_reclamation() {
  EXPECT_TRUE(is_ok(run_operation([](RpcClient&, GroupClient& group_client, ClusterView& view) {
    return run_reclamation(group_client, view);
  })));
  const ConsistencyReport report = get_value(
      run_operation([](RpcClient& rpc_client, GroupClient& group_client, ClusterView& view) {
        return check_consistency(rpc_client, group_client, view);
      }));
  for (const auto& [identity, problem] : report.problems) {
    ADD_FAILURE() << problem.kind << ": " << problem.description;
  }
  if (features) features->verify_usage(report.volume_usage);
  verify_files();
}

void Scenario::verify_equal_replicas() {
  const Deadline deadline = simulator.get_time() + kCatchUpTimeout;
  SimulatedHost& host = simulator.get_host("administrator");
  const std::unique_ptr<Client> client = cluster.connect_client("administrator");
  std::string report;
  AdminContext context{host, client->get_rpc_client(), client->get_cluster_view(),
                       client->get_group_client(),
                       [&](std::string_view line) { report += fmt::format("{}\n", line); }};
  // A member that still catches up cannot be compared. One that differs does not become equal.
  Result<void> result;
  while (
      !(result = simulator.run_task(host, verify_replicas(context, /*replaces_replicas=*/false))) &&
      simulator.get_time() < deadline) {
    simulator.run_for(5s);
  }
  EXPECT_TRUE(is_ok(result)) << report;
}

void Scenario::verify_that_no_fragment_leaks() {
  workload.delete_files();
  if (features) features->delete_volumes();
  const auto count_fragments = [&] { return cluster.sum_metric("storage_fragments"); };
  const Deadline deadline = simulator.get_time() + kReclamationTimeout;
  while (count_fragments() > 0 && simulator.get_time() < deadline) simulator.run_for(1s);
  EXPECT_EQ(count_fragments(), 0);
}

}  // namespace quorumfs
