#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/fragment_layout.h"
#include "protocol/storage_methods.h"
#include "simulation/simulator.h"
#include "storage/storage_service.h"
#include "support/fragment_faults.h"
#include "support/result_assertions.h"

namespace quorumfs {

inline constexpr FragmentKey kKey{make_segment_id(1, 1, 1), 3};

// Returns the one valid value of `range` of a fragment. A segment's fragments form a codeword.
Buffer get_expected_bytes(FragmentKey key, Range range);
RangeSet make_range_set(std::initializer_list<Range> ranges);
void PrintTo(const RangeSet& ranges, std::ostream* stream);

// Sends storage requests to one node.
struct StorageClient {
  Task<Result<proto::Empty>> write(FragmentKey key, uint64_t offset, Buffer bytes,
                                   bool may_use_reserve = false);
  Task<Result<proto::Empty>> write(FragmentKey key, Range range) {
    return write(key, range.begin, get_expected_bytes(key, range));
  }
  // Fails the test if the node returns any other value than get_expected_bytes().
  Task<Result<void>> read_and_verify(FragmentKey key, RangeSet ranges);
  Task<Result<RangeSet>> get_durable_ranges(FragmentKey key);
  Task<Result<proto::Empty>> delete_fragment(FragmentKey key);
  // Reads all pages.
  Task<Result<std::vector<FragmentKey>>> list_fragments(PartitionId owner, uint32_t limit);

  Deadline get_deadline() const { return client.get_runtime().get_time() + timeout; }

  RpcClient& client;
  Peer peer;
  Duration timeout = 60s;
};

// The storage role with its server, as a node process runs it.
struct StorageProcess {
  StorageProcess(Runtime& runtime, Network& network, NodeId node_id)
      : client(runtime, network), server(runtime, network, node_id) {}
  ~StorageProcess() { server.stop(); }

  RpcClient client;
  RpcServer server;
  std::unique_ptr<StorageService> service;
};

// Simulated storage nodes, numbered from 0, and one client. No node runs initially.
class StorageCluster {
 public:
  explicit StorageCluster(uint64_t seed = 1);

  Result<void> start_node(int node_index = 0);
  void stop_node(int node_index = 0) { processes_.erase(node_index); }
  // Stops the node, drops or tears its unsynced writes, and starts it.
  void restart_after_power_loss(int node_index = 0);

  void set_cluster_version(FeatureVersion version);

  static NodeId get_node_id(int node_index) { return node_index + 1; }
  SimulatedHost& get_host(int node_index = 0);
  SimulatedDisk& get_disk(int disk_index = 0) { return get_host().get_disk(disk_index); }
  StorageClient& get_client(int node_index = 0);
  StorageStatus get_status(int node_index = 0);
  double get_metric(const std::string& name, int node_index = 0);

  template <typename T>
  T run(Task<T> task) {
    return simulator.run_task(client_host, std::move(task));
  }
  // These use node 0.
  Result<proto::Empty> write(Range range, FragmentKey key = kKey);
  Result<void> read(Range range, FragmentKey key = kKey);
  RangeSet get_durable_ranges(FragmentKey key = kKey);
  void wait_for_checkpoint() { simulator.run_for(2 * options.checkpoint_interval); }

  Simulator simulator;
  SimulatedHost& client_host = simulator.get_host("client");
  RpcClient rpc_client{client_host, client_host.get_network()};
  // These apply to later starts.
  StorageOptions options{.journal_bytes = 256 << 10};
  std::vector<int> disk_indexes{0};
  std::vector<SegmentId> damaged_segments;

 private:
  ClusterView view_;
  std::map<int, StorageClient> clients_;
  std::map<int, std::unique_ptr<StorageProcess>> processes_;
};

}  // namespace quorumfs
