#pragma once

#include <gtest/gtest.h>

#include "firewalled_network.h"
#include "protocol/replication_methods.h"
#include "protocol/routing/group_client.h"
#include "replication/group_host.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {

// The test service. A key is inserted once; the response's
// value is the number of its insertion.
inline constexpr GroupMethod<proto::KeyValueRecord, proto::KeyValueRecord> kInsert{
    {900, "insert", Access::kClient}, Routing::kLeader};
// Returns the insertion number after a read barrier, or fails with kNotFound.
inline constexpr GroupMethod<proto::KeyValueRecord, proto::KeyValueRecord> kLookUp{
    {901, "look_up", Access::kClient}, Routing::kAnyReplica};
// Runs on the leader, and returns its node id. The key is "node" or "client", for the principal.
inline constexpr GroupMethod<proto::KeyValueRecord, proto::KeyValueRecord> kGetLeader{
    {902, "get_leader", Access::kClient}, Routing::kForwardedToLeader};

using Records = std::map<std::string, std::string>;

// Nodes with ids from 1, each with a GroupHost, and one client, in a Simulator.
class ReplicatedCluster {
 public:
  struct Process {
    Process(SimulatedHost& host, Firewall& firewall, NodeId node_id,
            const ReplicationOptions& options);
    ~Process() { rpc_server.stop(); }

    int running_leader_task_count = 0;
    ClusterView cluster_view;
    FirewalledNetwork network;
    RpcClient rpc_client;
    RpcServer rpc_server;
    GroupHost group_host;
  };

  static ReplicationOptions make_small_options();

  // Nodes 1 to 9 found each group. Node 10 is a spare.
  explicit ReplicatedCluster(uint64_t seed = 1, int group_count = 1,
                             ReplicationOptions options = make_small_options());

  SimulatedHost& get_host(NodeId node_id);
  Process& get_process(NodeId node_id) { return *processes_.at(node_id); }
  bool is_running(NodeId node_id) const { return processes_.contains(node_id); }
  Result<void> start_node(NodeId node_id);
  // Also cuts the power.
  void crash_node(NodeId node_id);
  void set_members(GroupId group_id, const std::vector<NodeId>& member_ids);
  void set_suspended(bool is_suspended);
  // Returns the new lineage of group 0.
  uint64_t raise_lineage();
  Peer get_peer(NodeId node_id) const { return *client_view.find_peer(node_id); }

  // Returns the running leader of the highest term, or 0.
  NodeId find_leader(GroupId group_id = 0);
  std::vector<NodeId> get_followers(GroupId group_id = 0);
  proto::ReplicaStatus get_status(NodeId node_id, GroupId group_id = 0);
  Records read_records(NodeId node_id, GroupId group_id = 0);
  double get_metric(NodeId node_id, const std::string& name);
  double get_retry_count() {
    return client_host.get_metrics().get_values().at("group_call_retries_total");
  }
  // Returns whether, within `timeout`, all running members have applied the leader's whole log.
  bool wait_until_converged(Duration timeout = 10s);

  Task<Result<std::string>> insert_async(std::string key, GroupId group_id = 0,
                                         size_t padding_bytes = 0);
  Task<Result<std::string>> look_up_async(std::string key, GroupId group_id = 0);
  Result<std::string> insert(std::string key, GroupId group_id = 0, size_t padding_bytes = 0) {
    return run_on_client(insert_async(std::move(key), group_id, padding_bytes));
  }
  Result<std::string> look_up(std::string key) { return run_on_client(look_up_async(key)); }
  // Inserts `count` new keys of 1 KB each, one after another.
  void insert_keys(int count);
  bool replace_voter(NodeId added_id, NodeId removed_id);

  template <typename T>
  T run_on_client(Task<T> task) {
    return simulator.run_task(client_host, std::move(task));
  }
  template <typename Request, typename Response>
  Result<Response> call_node(NodeId node_id, Method<Request, Response> method,
                             const Request& request) {
    return run_on_client(rpc_client.call(get_peer(node_id), method, request, get_deadline()));
  }
  Deadline get_deadline() const { return simulator.get_time() + 2s; }

  Simulator simulator;
  SimulatedHost& client_host = simulator.get_host("client");
  ClusterView client_view;
  Firewall firewall;
  FirewalledNetwork client_network{client_host, firewall};
  RpcClient rpc_client{client_host, client_network};
  GroupClient group_client{rpc_client, client_view};
  // What a node gets when it starts.
  proto::ClusterMap cluster_map;

 private:
  void publish_map();

  ReplicationOptions options_;
  int inserted_count_ = 0;
  std::map<NodeId, std::unique_ptr<Process>> processes_;
};

// A further client of a ReplicatedCluster on its own host.
struct ReadingClient {
  ReadingClient(ReplicatedCluster& cluster, const std::string& host_name);

  Task<Result<std::string>> look_up_async(std::string key, GroupId group_id = 0);

  SimulatedHost& host;
  ClusterView cluster_view;
  RpcClient rpc_client{host, host.get_network()};
  GroupClient group_client{rpc_client, cluster_view};
};

}  // namespace quorumfs
