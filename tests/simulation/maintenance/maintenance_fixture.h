#pragma once

#include <gtest/gtest.h>

#include <map>

#include "common/stripe_geometry.h"
#include "maintenance/operations/consistency_report.h"
#include "maintenance/operations/file_inspection.h"
#include "maintenance/operations/reclamation_run.h"
#include "maintenance/partition_calls.h"
#include "proto/segments.pb.h"
#include "support/result_assertions.h"
#include "support/simulated_cluster.h"

namespace quorumfs {

// A simulated cluster with a writer, an administrator, and the expected contents of every file.
// Helpers that return no Result throw on failure.
class MaintenanceFixture : public testing::Test {
 protected:
  static constexpr uint32_t kPartitionCount = 2;
  // Of the nodes of a cluster with `separate_roles`, unless `options_` has more; the storage nodes
  // follow.
  static constexpr int kMetadataNodeCount = 9;

  explicit MaintenanceFixture(uint64_t seed = 1);

  // Starts the cluster with `options_`. With `separate_roles`, storage nodes host no replicas.
  void start_cluster(int storage_node_count, bool separate_roles = true);
  // Makes epochs and automatic reclamation take seconds.
  void shorten_reclamation_delays();

  template <typename T>
  T run_as_administrator(Task<T> task) {
    return simulator_.run_task(simulator_.get_host("administrator"), std::move(task));
  }
  template <typename T>
  T run_as_writer(Task<T> task) {
    return simulator_.run_task(simulator_.get_host("writer"), std::move(task));
  }
  template <typename Request, typename Response>
  Response call_group(GroupId group_id, GroupMethod<Request, Response> method,
                      Request request = {}) {
    return get_value(
        run_as_administrator(call_partition(*group_client_, group_id, method, request)));
  }
  // Evaluates `predicate`, which may run the simulation itself, once per simulated second.
  bool wait_until(const std::function<bool()>& predicate, Duration timeout);

  std::string make_random_bytes(size_t length);
  // Creates the file in a directory of its own, so that files spread over the partitions.
  FileHandle create_file(const std::string& name);
  void write_file(const std::string& name, uint64_t offset, size_t length);
  void append_to_file(const std::string& name, size_t length, int write_count = 1);
  void remove_file(const std::string& name);
  // Reads every file through a new client.
  testing::AssertionResult are_files_intact();

  FileInspection get_inspection(const std::string& name);
  // Returns the indexes of the nodes of the newest locations of the file's first segment.
  std::vector<int> get_shard_nodes(const std::string& name);
  Result<void> wait_for_backfill(Duration timeout);
  Result<ReclamationSummary> run_reclamation();
  ConsistencyReport check_consistency();
  // Sums the partitions' counts and takes their worst ages.
  proto::MaintenanceStatus get_status();
  // Sums a metric over all nodes, stopped ones included.
  double get_metric(const std::string& name);
  // Asks the running storage nodes for the bytes in their fragments.
  uint64_t get_stored_bytes();

  void crash_nodes(const std::vector<int>& indexes);
  void start_nodes(const std::vector<int>& indexes);
  void add_nodes(int count);
  // Returns the indexes of the node's disks that hold a fragment file.
  std::set<int> find_used_disks(int index);
  void start_drain(int index);
  // Returns the number of segments with a location on the node.
  uint64_t count_segments(int index);
  // Has the cluster retain its data for a day, as `admin backup` does, and records the extents of
  // all files. Writes must be committed.
  void create_backup();
  void release_backups();
  // Reads the extents that create_backup() has recorded.
  testing::AssertionResult are_backups_intact();
  int get_leader_index(GroupId group_id);
  NodeId get_node_id(int index) { return node_ids_.at(index); }
  ClusterView& get_view() { return administrator_->get_cluster_view(); }

  struct ExpectedFile {
    InodeId directory_id = 0;
    FileHandle handle;
    std::string contents;
  };

  Simulator simulator_;
  SimulatedCluster::Options options_;
  std::optional<SimulatedCluster> cluster_;
  std::unique_ptr<Client> administrator_;
  std::optional<GroupClient> group_client_;
  std::unique_ptr<Client> writer_;
  std::map<std::string, ExpectedFile> files_;

 private:
  struct BackedUpFile {
    std::string name;
    std::string contents;
    std::vector<proto::Extent> extents;
  };

  std::vector<BackedUpFile> backed_up_files_;
  std::vector<NodeId> node_ids_;
};

}  // namespace quorumfs
