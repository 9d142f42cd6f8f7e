#pragma once

#include <span>
#include <vector>

#include "simulation/cluster/workload.h"
#include "support/simulated_cluster.h"

namespace quorumfs {

// Injects faults drawn from the simulator's seed. Each method runs the simulation.
class FaultInjector {
 public:
  FaultInjector(Simulator& simulator, SimulatedCluster& cluster, Workload& workload)
      : simulator_(simulator), cluster_(cluster), workload_(workload) {}

  // Returns `count` distinct nodes. Leaders come first half of the time.
  std::vector<int> draw_nodes(int count);
  // Crashes or pauses `count` nodes, at once or shortly after each other.
  void stop_nodes(int count);
  // Crashes five members of one partition. Requires that all nodes run.
  void stop_partition_majority();
  // Lets five members of one partition commit alone, rolls two of them back, and isolates the other
  // three. Requires that all nodes run.
  void roll_back_two_voters();
  // Injects one fault that destroys no synced data, with no limit on its extent.
  void inject_transient_fault();
  // Wipes, rolls back or corrupts the disks of `count` nodes.
  void damage_disks(int count);
  // Ends all transient faults and starts all nodes.
  void heal_cluster();
  void run_for_random_time(Duration max_duration);
  uint64_t draw_below(uint64_t bound) { return simulator_.get_random_engine()() % bound; }

 private:
  // Returns the nodes of one partition in random order.
  std::vector<int> draw_partition_members();
  // Ends all transient faults, isolates the nodes `indexes`, and runs for a random time.
  void run_without_nodes(std::span<const int> indexes);
  void fail_store_reads(int index);
  void partition_network(bool is_one_way);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  Workload& workload_;
  std::vector<int> failed_disk_indexes_;
  std::vector<int> paused_client_indexes_;
};

}  // namespace quorumfs
