#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "client/data/segment_damage_reporter.h"
#include "cluster/map_subscriber.h"
#include "cluster/methods.h"
#include "config/node_config.h"
#include "io/disk/stall_detector.h"
#include "maintenance/reclamation/extent_copier.h"
#include "maintenance/repair/parity_scrubber.h"
#include "node/activity_table.h"
#include "node/disk_prober.h"
#include "node/heartbeat_sender.h"
#include "node/map_cache.h"
#include "node/metadata_role.h"
#include "node/metadata_space_monitor.h"
#include "node/node_identity.h"
#include "relay/heartbeat_relay.h"
#include "rpc/rpc_server.h"
#include "storage/rate_limiter.h"
#include "storage/storage_service.h"

namespace quorumfs {

// The machine that a node runs on, real or simulated. What it refers to must outlive the node.
struct NodeEnvironment {
  Runtime& runtime;
  Network& network;
  std::vector<NodeDisk> disks;
  // Where a node without a stored map fetches its first one. Must not be empty.
  std::vector<std::string> seed_addresses;
  // Optional. Serves `quorumfs fault --network-delay-ms`.
  std::function<void(Duration)> set_network_delay;
  // Optional. Called before metric values are reported.
  std::function<void()> update_process_metrics;
  // Optional. Replaces `network` for the background work of partition leaders, which calls every
  // storage node. Its handshakes and system calls should take no time of `runtime`.
  Network* maintenance_network = nullptr;
};

// One node with all its roles. Destroying it is a crash.
class Node {
 public:
  // Formats or recovers the disks and listens. A node that is in no cluster yet then waits for
  // bootstrap_cluster(), or joins the cluster of its seeds. It ends the process when it loads or
  // receives a map whose cluster version it does not support.
  // Errors: those of establish_identity(), StorageService::open() and RpcServer::listen().
  static Task<Result<std::unique_ptr<Node>>> start(NodeEnvironment environment,
                                                   NodeOptions options);
  ~Node();

  // Has the controller mark the node down and hands its leaderships over, so that destroying it
  // afterwards delays no write. Gives up at `deadline`.
  Task<void> prepare_stop(Deadline deadline);
  // Returns the disks that destroying the node would wait for. Takes up to 250 ms.
  Task<std::vector<Disk*>> find_hung_disks();

  NodeId get_node_id() const { return identity_.node_id; }
  ClusterView& get_cluster_view() { return view_; }
  RpcServer& get_rpc_server() { return rpc_server_; }
  // Null without the metadata role.
  GroupHost* find_group_host() { return metadata_ ? &metadata_->get_host() : nullptr; }
  // The disk of the Raft state.
  Disk& get_metadata_disk() { return *identity_.disks.front(); }

 private:
  Node(NodeEnvironment environment, NodeOptions options, NodeIdentity identity);

  Task<Result<void>> start_roles();
  void stop_roles();
  void handle_cluster_version(FeatureVersion cluster_version);
  bool has_fragments_without_map() const;
  void subscribe_to_map();
  Task<void> subscribe_to_map_once_listed();
  Task<void> report_foreign_seeds();
  Task<void> rewrite_identity(size_t disk_index);
  void register_handlers();
  bool has_working_replicas();
  // Returns why `disk`, one of those of the environment, counts as failed.
  Result<void> check_disk(const Disk* disk);
  proto::HeartbeatRequest create_report();
  Task<Result<proto::NodeStatus>> get_status(proto::GetNodeStatusRequest request);
  Task<Result<proto::Empty>> bootstrap_node(proto::BootstrapNodeRequest request);
  Task<Result<proto::Empty>> inject_fault(proto::InjectFaultRequest request);

  const NodeEnvironment environment_;
  const NodeOptions options_;
  const NodeIdentity identity_;
  // Also the incarnation of a node without the storage role.
  const uint64_t start_id_;
  ClusterView view_;
  RpcClient rpc_client_;
  RpcServer rpc_server_;
  GroupClient group_client_;
  HeartbeatRelay heartbeat_relay_{rpc_server_, group_client_, view_};
  MapCache map_cache_;
  ActivityTable activity_table_{environment_.runtime};
  DiskProber disk_prober_;
  StallDetector metadata_stall_detector_{environment_.runtime, get_metadata_disk(), [] {}};
  SegmentDamageReporter damage_reporter_;
  ParityScrubber parity_scrubber_{rpc_client_, group_client_, view_, damage_reporter_};
  std::unique_ptr<StorageService> storage_;
  std::optional<ExtentCopier> extent_copier_;
  RateLimiter metadata_scrub_limiter_{environment_.runtime,
                                      options_.storage.scrub_bytes_per_second};
  std::optional<MetadataRole> metadata_;
  std::optional<MetadataSpaceMonitor> metadata_space_monitor_;
  bool had_fragments_without_map_ = false;
  bool has_started_replicas_ = false;
  std::optional<MapSubscriber> map_subscriber_;
  std::optional<HeartbeatSender> heartbeat_sender_;
  TaskScope seed_check_{environment_.runtime};
  TaskScope scrub_tasks_{environment_.runtime};
  TaskScope revocation_task_{environment_.runtime};
};

}  // namespace quorumfs
