#pragma once

#include <gtest/gtest.h>

#include <map>

#include "metadata/metadata_service.h"
#include "metadata/state/partition.h"
#include "simulation/simulator.h"
#include "support/metadata_requests.h"
#include "support/result_assertions.h"

namespace quorumfs {

// Sends one mutation at a time, and repeats it until its result is definite.
class MetadataClient {
 public:
  MetadataClient(SimulatedHost& client_host, ClusterView& cluster_view);

  // With `should_abort`, it aborts a mutation whose first call has no result within `timeout`.
  Task<Result<proto::MutationResponse>> mutate(proto::MutationRequest request,
                                               Duration timeout = 2s, bool should_abort = false);

  // Repeats a read until a replica answers. It goes to the leader unless `uses_any_replica`.
  template <typename Request, typename Response>
  Task<Result<Response>> read(InodeId inode_id, GroupMethod<Request, Response> method,
                              Request request, bool uses_any_replica = false) {
    while (true) {
      Result<Response> response = co_await group_client.call(
          get_inode_partition(inode_id), method, request, host.get_time() + 2s,
          {.is_read_only = true, .prefers_any_replica = uses_any_replica});
      if (!has_error(response, ErrorCode::kUnavailable)) co_return response;
    }
  }

  // Returns 0 if the entry is absent.
  Task<InodeId> look_up(InodeId directory_id, std::string name);
  Task<proto::InodeAttributes> get_inode(InodeId inode_id);

  SimulatedHost& host;
  const uint64_t client_id = host.get_random() | 1;
  RpcClient rpc_client{host, host.get_network()};
  GroupClient group_client;

 private:
  ClusterView& cluster_view_;
  uint64_t sequence_ = 0;
};

// Nine nodes with ids from 1 that run the metadata service, in a Simulator.
class MetadataCluster {
 public:
  static constexpr PartitionId kPartitionCount = 3;

  explicit MetadataCluster(uint64_t seed = 1, MetadataOptions options = {});
  ~MetadataCluster();

  SimulatedHost& get_host(NodeId node_id);
  bool is_running(NodeId node_id) const { return processes_.contains(node_id); }
  void start_node(NodeId node_id);
  // Applies to the nodes that start afterwards.
  void set_options(const MetadataOptions& options) { options_ = options; }
  // Also cuts the power.
  void crash_node(NodeId node_id);
  void raise_epoch();

  // Waits until the partition has a leader.
  NodeId find_leader(PartitionId partition_id);
  ClusterView& get_cluster_view(NodeId node_id);
  Replica& get_replica(NodeId node_id, PartitionId partition_id);
  Partition& get_partition(NodeId node_id, PartitionId partition_id);
  const PartitionTables& get_tables(PartitionId partition_id);
  // Returns the sum over the nodes.
  double get_metric(const std::string& name);

  // Created on first use, each on its own host.
  MetadataClient& get_client(int index = 0);
  template <typename T>
  T run(Task<T> task, int client_index = 0) {
    return simulator.run_task(get_client(client_index).host, std::move(task));
  }
  Result<proto::MutationResponse> mutate(proto::MutationRequest request, int client_index = 0) {
    return run(get_client(client_index).mutate(std::move(request)), client_index);
  }
  proto::InodeAttributes mutate_inode(proto::MutationRequest request) {
    return get_value(mutate(std::move(request))).attributes();
  }
  // Creates a directory whose inode is in `partition_id`.
  InodeId create_directory(InodeId parent_id, const std::string& name, PartitionId partition_id);

  // Lets the transactions finish, and then checks that the inodes form one tree with the right link
  // counts, that nothing is locked, and that the running replicas have equal stores.
  void expect_consistent_state();

  Simulator simulator;

 private:
  struct Process;

  void expect_equal_replicas(PartitionId partition_id);

  MetadataOptions options_;
  proto::ClusterMap cluster_map_;
  ClusterView client_view_;
  std::map<NodeId, std::unique_ptr<Process>> processes_;
  std::map<int, std::unique_ptr<MetadataClient>> clients_;
};

}  // namespace quorumfs
