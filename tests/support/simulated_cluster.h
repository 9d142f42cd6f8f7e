#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"
#include "node/node.h"
#include "simulation/simulator.h"

namespace quorumfs {

// Production nodes on a Simulator, on the hosts "node.0", "node.1" and so on.
class SimulatedCluster {
 public:
  struct Options {
    int node_count = 18;
    // The first this many nodes have only the metadata role, and the others only the storage role.
    // With 0, every node has both.
    int metadata_node_count = 0;
    int disks_per_node = 1;
    // Gives each node with the storage role a fast disk, with the index `disks_per_node`.
    bool has_fast_disks = false;
    // By node index. Further nodes have no label.
    std::vector<std::string> racks;
    uint32_t partition_count = 4;
    NodeOptions node = get_default_node_options();
  };

  // Small journals and buffers, so that short runs reach checkpoints and snapshots.
  static NodeOptions get_default_node_options();

  // Starts the nodes and bootstraps the cluster.
  SimulatedCluster(Simulator& simulator, Options options);

  int get_node_count() const { return static_cast<int>(nodes_.size()); }
  int get_disk_count() const { return options_.disks_per_node + (options_.has_fast_disks ? 1 : 0); }
  SimulatedDisk& get_fast_disk(int index) {
    return get_host(index).get_disk(options_.disks_per_node);
  }
  // Applies to later starts.
  void set_has_fast_disks(bool has_fast_disks) { options_.has_fast_disks = has_fast_disks; }
  SimulatedHost& get_host(int index);
  // Null while the node is stopped.
  Node* find_node(int index) { return nodes_[index].get(); }
  // Resumes the node's host, and starts the node unless it is running. Runs the simulation.
  // It cannot open the disks in `absent_disks`.
  Result<void> start_node(int index, const std::set<int>& absent_disks = {});
  // Overrides Options::node for the later starts of one node.
  void set_max_feature_version(int index, FeatureVersion version) {
    max_feature_versions_[index] = version;
  }
  // Starts an empty node with the next index, and returns that index. Runs the simulation.
  int add_node();
  // Kills the node and drops or tears its unsynced writes.
  void crash_node(int index);
  // Returns the nodes that believe that they lead a group.
  std::vector<int> get_leader_indexes();

  // Includes the nodes that are stopped.
  double sum_metric(const std::string& name);

  // Returns a client on the host `host_name`, not connected yet.
  std::unique_ptr<Client> create_client(const std::string& host_name, ClientOptions options = {});
  // Runs the simulation until the client has connected.
  std::unique_ptr<Client> connect_client(const std::string& host_name, ClientOptions options = {});

 private:
  Simulator& simulator_;
  Options options_;
  std::vector<std::string> seed_addresses_;
  std::map<int, FeatureVersion> max_feature_versions_;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace quorumfs
