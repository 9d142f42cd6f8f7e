// In-memory storage nodes and segment tables around a real DataPath, with fault injection.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/data/data_path.h"
#include "client/write_window.h"
#include "common/range_set.h"
#include "proto/storage.pb.h"
#include "rpc/rpc_server.h"
#include "simulation/simulator.h"
#include "storage/read_scheduler.h"

namespace quorumfs {

class FakeStorageNode {
 public:
  struct Fragment {
    std::string bytes;
    RangeSet durable_ranges;
  };

  FakeStorageNode(SimulatedHost& host, NodeId node_id);

  void start();
  // Closes the port. Fragments stay.
  void stop() { server_.reset(); }

  SimulatedHost& host;
  const NodeId node_id;
  Duration disk_delay = 100us;
  // Writes queue for this much time per byte of their shards, before `disk_delay`.
  Duration write_time_per_byte{0};
  std::optional<ErrorCode> write_error;
  // These get no response: requests for the fragments on a hung disk, and those on a connection.
  std::set<SegmentId> hung_segment_ids;
  bool ignores_connections = false;
  // Off, it answers reads like 0.7.0.
  bool has_flow_control = true;
  std::map<std::pair<SegmentId, int>, Fragment> fragments;
  uint64_t probe_count = 0;
  uint64_t write_request_count = 0;
  uint64_t read_request_count = 0;
  uint64_t read_bytes = 0;

 private:
  Task<Result<proto::Empty>> handle_write(proto::WriteShardRequest request, RequestContext context);
  Task<Result<ReadScheduler::Response>> handle_read(proto::ReadFragmentRequest request,
                                                    RequestContext context);
  Task<Result<Buffer>> read_ranges(const proto::ReadFragmentRequest& request, RangeSet ranges);

  TimePoint queue_end_time_;
  ReadScheduler read_scheduler_{host};
  std::unique_ptr<RpcServer> server_;
};

class FakeSegmentDirectory final : public SegmentDirectory {
 public:
  Task<Result<SegmentId>> open_segment(SegmentNodes nodes, Epoch min_epoch,
                                       Deadline deadline) override;
  Task<Result<std::vector<proto::SegmentLayout>>> fetch_layouts(std::vector<SegmentId> segment_ids,
                                                                Deadline deadline) override;
  void report_damage(SegmentId segment_id, bool has_checksum_mismatch) override {
    damage_reports.emplace(segment_id, has_checksum_mismatch);
  }
  Task<Result<proto::WriteAdmission>> fetch_write_admission(PartitionId owner,
                                                            Deadline deadline) override;

  Duration latency = 1ms;
  bool is_available = true;
  // A reclaimed segment is absent.
  std::map<SegmentId, proto::SegmentLayout> layouts;
  std::set<std::pair<SegmentId, bool>> damage_reports;
  proto::WriteAdmission admission;
  uint32_t open_count = 0;
  int fetch_count = 0;
  int admission_request_count = 0;
};

using Extents = std::vector<proto::Extent>;

class FakeCluster {
 public:
  static constexpr Duration kWriteTimeout = 1s;
  static constexpr Duration kReadTimeout = 10s;

  explicit FakeCluster(int node_count, const DataPathOptions& options = {}, uint64_t seed = 1);

  // Replaces the DataPath with one that knows nothing.
  void restart_client();
  void publish_map();

  std::string generate_data(size_t length);
  // These run the simulation until the operation ends, and set `last_latency`.
  Result<Extents> write_data(std::string_view data, WriteMode mode = WriteMode::kQuorum);
  Task<Result<void>> write_through_window(WriteWindow& window, Buffer data);
  Result<std::string> read_range(const Extents& extents, uint64_t offset, uint64_t length,
                                 ReadMode mode = ReadMode::kUncached);
  Result<std::string> read_data(const Extents& extents, ReadMode mode = ReadMode::kUncached);
  // Writes once and waits until its late shards have arrived. Returns the written extent.
  proto::Extent warm_up(size_t length = 1000);

  FakeStorageNode& get_holder(SegmentId segment_id, int shard_index);
  FakeStorageNode::Fragment& get_fragment(SegmentId segment_id, int shard_index) {
    return get_holder(segment_id, shard_index).fragments[{segment_id, shard_index}];
  }
  int count_durable_shards(const proto::Extent& extent);
  uint64_t sum_over_nodes(uint64_t FakeStorageNode::* counter) const;
  double get_metric(const std::string& name) {
    return client_host.get_metrics().get_values()[name];
  }

  Simulator simulator;
  SimulatedHost& client_host;
  std::vector<std::unique_ptr<FakeStorageNode>> nodes;
  proto::ClusterMap map;
  ClusterView view;
  FakeSegmentDirectory directory;
  DataPathOptions options;
  RpcClient rpc_client;
  std::unique_ptr<DataPath> data_path;
  Duration last_latency{0};
};

}  // namespace quorumfs
