#include "node/node.h"

#include <algorithm>

#include "cluster/credentials.h"
#include "cluster/foreign_seeds.h"
#include "cluster/map_records.h"
#include "cluster/map_update.h"
#include "common/log.h"
#include "config/experiments.h"
#include "node/credential_enforcement.h"
#include "node/membership_check.h"
#include "node/record_file.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxMapWait = 30s;
constexpr Duration kDiskProbeTimeout = 250ms;
constexpr Duration kMinScrubInterval = 1s;
// Lets requests that are in flight finish, and the new map reach the clients.
constexpr Duration kStopDelay = 100ms;

}  // namespace

Task<Result<std::unique_ptr<Node>>> Node::start(NodeEnvironment environment, NodeOptions options) {
  if (options.advertised_address.empty()) options.advertised_address = options.listen_address;
  if (options.name.empty()) options.name = options.advertised_address;
  QFS_CO_ASSIGN_OR_RETURN(
      NodeIdentity identity,
      establish_identity(environment.runtime, environment.disks, options.cluster_name));
  std::unique_ptr<Node> node(
      new Node(std::move(environment), std::move(options), std::move(identity)));
  QFS_CO_RETURN_IF_ERROR(co_await node->start_roles());
  co_return node;
}

Node::Node(NodeEnvironment environment, NodeOptions options, NodeIdentity identity)
    : environment_(std::move(environment)),
      options_(std::move(options)),
      identity_(std::move(identity)),
      start_id_(environment_.runtime.get_random()),
      rpc_client_(environment_.runtime, environment_.network,
                  make_node_hello(options_.max_feature_version)),
      rpc_server_(environment_.runtime, environment_.network, identity_.node_id),
      group_client_(rpc_client_, view_),
      map_cache_(environment_.runtime, identity_.disks, view_),
      disk_prober_(environment_.runtime, identity_.disks),
      damage_reporter_(environment_.runtime, group_client_) {}

Node::~Node() { rpc_server_.stop(); }

Task<Result<void>> Node::start_roles() {
  view_.set_cluster_version_handler(std::bind_front(&Node::handle_cluster_version, this));
  QFS_CO_RETURN_IF_ERROR(map_cache_.load_map());
  had_fragments_without_map_ =
      view_.get_map()->version() == 0 && may_hold_fragments(environment_.disks);
  if (options_.has_storage_role) {
    std::vector<Disk*> disks = identity_.disks;
    disks.resize(environment_.disks.size(), nullptr);
    StorageOptions storage_options = options_.storage;
    storage_options.dead_timeout = options_.controller.dead_timeout;
    storage_options.has_replaced_disk = identity_.has_replaced_disk;
    for (const NodeDisk& source : environment_.disks) {
      if (!source.is_fast) continue;
      // The disks that were left out are null, and come last.
      const size_t index = std::ranges::find(disks, source.disk) - disks.begin();
      storage_options.fast_disk_index = std::min(index, disks.size() - 1);
    }
    QFS_CO_ASSIGN_OR_RETURN(
        storage_, StorageService::open(environment_.runtime, rpc_server_, rpc_client_, view_,
                                       get_node_id(), disks, storage_options));
    storage_->set_damage_handler(
        std::bind_front(&SegmentDamageReporter::report_damage, &damage_reporter_));
    storage_->set_parity_checker(
        std::bind_front(&ParityScrubber::check_segment, &parity_scrubber_));
    storage_->set_suspect_segment_handler(
        std::bind_front(&ParityScrubber::request_check, &parity_scrubber_));
    extent_copier_.emplace(rpc_server_, rpc_client_, group_client_, view_,
                           storage_->get_background_pacer());
  }
  if (options_.has_metadata_role && identity_.may_lack_replica_disk) {
    // With replicas on two disks, a later start could not tell which are current.
    QFS_LOG_ERROR("running without replicas until all disks are mounted or replaced");
  } else if (options_.has_metadata_role) {
    Network* maintenance_network = environment_.maintenance_network;
    metadata_.emplace(get_metadata_disk(), rpc_client_, rpc_server_, group_client_,
                      maintenance_network != nullptr ? *maintenance_network : environment_.network,
                      view_, get_node_id(), options_);
    const Result<void> started = co_await metadata_->get_host().start();
    has_started_replicas_ = started.has_value();
    if (started) {
      metadata_space_monitor_.emplace(environment_.runtime, get_metadata_disk(),
                                      metadata_->get_host(), options_.replication.journal_bytes);
    }
    if (started && options_.storage.scrub_bytes_per_second != 0) {
      metadata_->get_host().start_scrubber(
          std::max(options_.storage.scrub_interval, kMinScrubInterval),
          [this](uint64_t byte_count) -> Task<void> {
            co_await metadata_scrub_limiter_.acquire_bytes(byte_count);
          });
    }
    // The fragments are still worth serving. The controller replaces the replicas.
    const bool is_damaged = has_error(started, ErrorCode::kCorruption) ||
                            has_error(started, ErrorCode::kIoError) ||
                            has_error(started, ErrorCode::kNoSpace);
    if (!started && !(is_damaged && storage_)) co_return started;
    if (!started) QFS_LOG_ERROR("running without replicas: {}", format_error(started.error()));
  }
  register_handlers();
  QFS_CO_RETURN_IF_ERROR(rpc_server_.listen(options_.listen_address));
  if (storage_) QFS_CO_RETURN_IF_ERROR(rpc_server_.listen_for_datagrams(options_.listen_address));
  if (has_fragments_without_map()) {
    seed_check_.spawn(subscribe_to_map_once_listed());
  } else {
    subscribe_to_map();
  }
  heartbeat_sender_.emplace(
      rpc_client_, view_, options_.controller,
      [this] {
        proto::HeartbeatRequest heartbeat = create_report();
        if (metadata_) metadata_->get_maintenance_service().add_partition_debts(heartbeat);
        if (has_working_replicas())
          heartbeat.set_latency_ms(disk_prober_.sample_first_disk() / 1ms);
        return heartbeat;
      },
      [this] { stop_roles(); });
  seed_check_.spawn(report_foreign_seeds());
  for (size_t i = 0; i < identity_.disks.size(); ++i) scrub_tasks_.spawn(rewrite_identity(i));
  QFS_LOG_INFO("node {} ({:016x}) listens on {}{}", options_.name, get_node_id(),
               options_.listen_address,
               view_.get_map()->version() == 0 ? " and waits for a cluster map" : "");
  co_return {};
}

// The exit precedes the next command of a controller replica, which this node may not understand.
void Node::handle_cluster_version(FeatureVersion cluster_version) {
  const Result<void> supported =
      check_program_version("this node", rpc_client_.get_program_version(), cluster_version);
  if (!supported) exit_on_unsupported_version(supported.error().message);
  rpc_server_.set_cluster_version(cluster_version);
}

bool Node::has_fragments_without_map() const {
  return view_.get_map()->version() == 0 && had_fragments_without_map_;
}

void Node::subscribe_to_map() {
  map_subscriber_.emplace(rpc_client_, view_, environment_.seed_addresses,
                          MapSource::kControllerReplica);
}

Task<void> Node::subscribe_to_map_once_listed() {
  view_.update_map(
      co_await wait_for_membership(rpc_client_, environment_.seed_addresses, get_node_id()));
  subscribe_to_map();
}

// The process keeps running, because a service manager would start it again, and it could then take
// the node's place during a restart of the node.
void Node::stop_roles() {
  rpc_server_.stop();
  has_started_replicas_ = false;
  metadata_space_monitor_.reset();
  metadata_.reset();
  extent_copier_.reset();
  storage_.reset();
}

Task<void> Node::report_foreign_seeds() {
  while (true) {
    co_await environment_.runtime.sleep_for(options_.controller.down_timeout);
    const uint64_t cluster_id = view_.get_map()->cluster_id();
    if (cluster_id == 0 || heartbeat_sender_->is_confirmed()) continue;
    const std::vector<std::string> seeds =
        co_await describe_foreign_seeds(rpc_client_, environment_.seed_addresses, cluster_id);
    if (seeds.empty()) continue;
    QFS_LOG_ERROR(
        "no controller of cluster {:016x} accepts this node, and {}; erase the directories of one "
        "of the two if they are from an earlier cluster",
        cluster_id, seeds.front());
    co_return;
  }
}

Task<void> Node::rewrite_identity(size_t disk_index) {
  Disk& disk = *identity_.disks[disk_index];
  const auto write_after_delay = [&](Duration delay) -> Task<void> {
    co_await environment_.runtime.sleep_for(delay);
    const Result<void> result = co_await disk.run([&]() -> Result<void> {
      // Below the mount point of a detached disk, the file must not be created.
      QFS_RETURN_IF_ERROR(disk.open_file(kIdentityPath, {}));
      return write_record_file(disk, kIdentityPath, identity_.disk_identities[disk_index]);
    });
    if (!result) QFS_LOG_WARNING("cannot rewrite an identity: {}", format_error(result.error()));
  };
  // The record of a missing disk is what keeps the node out of another cluster.
  co_await view_.get_change_queue().wait_until([this] { return !has_fragments_without_map(); });
  if (identity_.has_replaced_disk) co_await write_after_delay(options_.controller.dead_timeout);
  // Only a start reads the file, so damage to it would accumulate unnoticed.
  while (options_.storage.scrub_bytes_per_second != 0) {
    co_await write_after_delay(std::max(options_.storage.scrub_interval, kMinScrubInterval));
  }
}

Task<void> Node::prepare_stop(Deadline deadline) {
  Runtime& runtime = environment_.runtime;
  if (has_working_replicas() && !co_await metadata_->get_host().hand_over_leaderships(deadline)) {
    QFS_LOG_WARNING("stopping while a replica still leads");
  }
  co_await heartbeat_sender_->announce_stop(deadline);
  co_await runtime.sleep_until(std::min(deadline, runtime.get_time() + kStopDelay));
}

Task<std::vector<Disk*>> Node::find_hung_disks() {
  return disk_prober_.find_hung_disks(environment_.runtime.get_time() + kDiskProbeTimeout);
}

void Node::register_handlers() {
  rpc_server_.set_authorizer(std::bind_front(&authorize_method, std::cref(view_)));
  revocation_task_.spawn(disconnect_revoked_clients(view_, rpc_server_));
  activity_table_.register_with(rpc_server_);
  rpc_server_.register_handler(
      kGetClusterMap,
      [this](proto::GetClusterMapRequest request,
             RequestContext context) -> Task<Result<proto::ClusterMapUpdate>> {
        const Duration wait = std::min<Duration>(request.wait_ms() * 1ms, kMaxMapWait);
        proto::ClusterMapUpdate update = co_await wait_for_map_update(
            view_, request.known_version(), environment_.runtime.get_time() + wait);
        update.set_is_confirmed(heartbeat_sender_->is_confirmed());
        if (context.principal.access != Access::kNode) {
          remove_other_credentials(*update.mutable_map(), context.principal.credential_id);
        } else if (request.waits_for_storage()) {
          QFS_CO_RETURN_IF_ERROR(co_await map_cache_.save_map());
        }
        co_return update;
      });
  rpc_server_.allow_any_version(kGetClusterMap.id);
  rpc_server_.register_handler(
      kListConnectedClients,
      [this](proto::Empty, RequestContext) -> Task<Result<proto::ConnectedClientList>> {
        co_return rpc_server_.list_connected_clients();
      });
  rpc_server_.register_handler(kGetNodeStatus, [this](auto request, RequestContext) {
    return get_status(std::move(request));
  });
  rpc_server_.register_handler(
      kGetNodeTime, [this](proto::Empty, RequestContext) -> Task<Result<proto::NodeTime>> {
        proto::NodeTime response;
        response.set_clock_id(start_id_);
        response.set_time_ns(environment_.runtime.get_time().time_since_epoch() / 1ns);
        co_return response;
      });
  rpc_server_.register_handler(kBootstrapNode, [this](auto request, RequestContext) {
    return bootstrap_node(std::move(request));
  });
  rpc_server_.register_handler(
      kInstallMap,
      [this](proto::ClusterMapUpdate update, RequestContext) -> Task<Result<proto::Empty>> {
        QFS_CO_RETURN_IF_ERROR(apply_map_update(view_, std::move(update)));
        QFS_CO_RETURN_IF_ERROR(co_await map_cache_.save_map());
        co_return proto::Empty();
      });
  rpc_server_.register_handler(kInjectFault, [this](auto request, RequestContext) {
    return inject_fault(std::move(request));
  });
}

bool Node::has_working_replicas() {
  return has_started_replicas_ && !metadata_->get_host().get_disk_error() &&
         !metadata_stall_detector_.has_timed_out();
}

Result<void> Node::check_disk(const Disk* disk) {
  const auto position = std::ranges::find(identity_.disks, disk);
  if (position == identity_.disks.end()) {
    return make_error(ErrorCode::kIoError, "it was unusable when the node started");
  }
  if (storage_) QFS_RETURN_IF_ERROR(storage_->check_disk(position - identity_.disks.begin()));
  if (metadata_ && disk == &get_metadata_disk() && !has_working_replicas()) {
    return make_error(ErrorCode::kIoError, "its replicas have stopped");
  }
  return {};
}

// A role whose disks have failed is reported as lost, so that the cluster rebuilds it elsewhere.
proto::HeartbeatRequest Node::create_report() {
  proto::HeartbeatRequest report;
  report.set_start_id(start_id_);
  proto::NodeRecord& node = *report.mutable_node();
  node.set_node_id(get_node_id());
  node.set_name(options_.name);
  node.set_address(options_.advertised_address);
  node.set_rack(options_.rack);
  *node.mutable_program_version() = rpc_client_.get_program_version();
  node.set_has_storage_role(options_.has_storage_role);
  node.set_has_metadata_role(has_working_replicas());
  node.set_is_metadata_space_low(has_started_replicas_ && metadata_space_monitor_->is_space_low());
  node.set_incarnation(start_id_);
  if (!storage_) {
    if (!node.has_metadata_role()) node.set_state(proto::NODE_STATE_DOWN);
    return report;
  }
  const StorageStatus status = storage_->get_status();
  if (status.failed_disk_count == status.disk_count) node.set_state(proto::NODE_STATE_DOWN);
  node.set_incarnation(status.incarnation);
  node.set_capacity_bytes(status.capacity_bytes);
  node.set_is_full(status.is_full);
  node.set_is_reserve_exhausted(status.is_reserve_exhausted);
  node.set_is_repair_space_exhausted(status.is_repair_space_exhausted);
  node.set_usable_bytes(status.usable_bytes);
  node.set_working_disk_count(status.disk_count - status.failed_disk_count);
  node.set_failed_disk_count(status.failed_disk_count);
  node.set_used_percent(status.used_bytes >= status.usable_bytes
                            ? 100
                            : status.used_bytes * 100 / status.usable_bytes);
  proto::StorageUsage& usage = *report.mutable_usage();
  usage.set_capacity_bytes(status.capacity_bytes);
  usage.set_usable_bytes(status.usable_bytes);
  usage.set_used_bytes(status.used_bytes);
  usage.set_available_bytes(status.available_bytes);
  usage.set_fragment_count(status.fragment_count);
  return report;
}

Task<Result<proto::NodeStatus>> Node::get_status(proto::GetNodeStatusRequest request) {
  proto::NodeStatus status;
  std::vector<proto::DiskStatus> probes(identity_.disks.size());
  if (request.probe_disks()) {
    const TimePoint start_time = environment_.runtime.get_time();
    probes = co_await disk_prober_.probe_disks(start_time + kDiskProbeTimeout);
    status.set_disk_probe_seconds(to_seconds(environment_.runtime.get_time() - start_time));
  }
  for (const NodeDisk& source : environment_.disks) {
    proto::DiskStatus& disk = *status.add_disks();
    const auto position = std::ranges::find(identity_.disks, source.disk);
    if (position != identity_.disks.end()) disk = probes[position - identity_.disks.begin()];
    disk.set_directory(source.name);
    disk.set_is_fast(source.is_fast);
    if (source.is_fast && storage_) {
      const StorageStatus storage_status = storage_->get_status();
      disk.set_capacity_bytes(storage_status.fast_capacity_bytes);
      disk.set_used_bytes(storage_status.fast_used_bytes);
    }
    const Result<void> health = source.open_result ? check_disk(source.disk) : source.open_result;
    if (!health) disk.set_error(health.error().message);
  }
  const proto::HeartbeatRequest report = create_report();
  *status.mutable_node() = report.node();
  *status.mutable_usage() = report.usage();
  status.set_cluster_id(view_.get_map()->cluster_id());
  status.set_map_version(view_.get_map()->version());
  status.set_start_id(start_id_);
  for (const std::string& key : list_disabled_features(options_)) status.add_disabled_features(key);
  if (metadata_) {
    for (std::string& clone : metadata_->get_clone_detector().describe_clones()) {
      status.add_clone_reports(std::move(clone));
    }
  }
  status.set_refusal(heartbeat_sender_->get_refusal());
  if (has_started_replicas_) {
    for (proto::ReplicaStatus& replica : metadata_->get_host().get_statuses()) {
      *status.add_replicas() = std::move(replica);
    }
  }
  if (request.metric_prefixes().empty()) co_return status;

  if (environment_.update_process_metrics) environment_.update_process_metrics();
  for (const auto& [key, value] : environment_.runtime.get_metrics().get_values()) {
    const auto matches = [&key](const std::string& prefix) { return key.starts_with(prefix); };
    if (std::ranges::any_of(request.metric_prefixes(), matches)) {
      (*status.mutable_metric_values())[key] = value;
    }
  }
  co_return status;
}

Task<Result<proto::Empty>> Node::bootstrap_node(proto::BootstrapNodeRequest request) {
  const proto::ClusterMap& map = request.map();
  QFS_CO_RETURN_IF_ERROR(validate_map(map));
  if (map.version() != 1 || find_node_record(map, get_node_id()) == nullptr) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "expected version 1 of a map that has node {:016x}", get_node_id());
  }
  if (has_fragments_without_map()) co_return make_foreign_fragments_error(get_node_id());
  const proto::ClusterMap& current = *view_.get_map();
  if (current.version() != 0 && current.cluster_id() != map.cluster_id()) {
    co_return make_error(ErrorCode::kAlreadyExists, "node {} belongs to cluster {:016x} already",
                         options_.name, current.cluster_id());
  }
  // The groups are in use by now, and a founder would vote without catching up.
  if (current.version() > 1) co_return proto::Empty();
  view_.update_map(map);
  QFS_CO_RETURN_IF_ERROR(co_await map_cache_.save_map());
  if (metadata_) QFS_CO_RETURN_IF_ERROR(co_await metadata_->bootstrap_groups(request));
  co_return proto::Empty();
}

Task<Result<proto::Empty>> Node::inject_fault(proto::InjectFaultRequest request) {
  if (!options_.allow_fault_injection) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "node {} is not configured with allow_fault_injection = true",
                         options_.name);
  }
  if (request.has_network_delay_ms()) {
    if (!environment_.set_network_delay) {
      co_return make_error(ErrorCode::kNotSupported, "node {} cannot delay its network",
                           options_.name);
    }
    QFS_LOG_INFO("injected network_delay_ms={}", request.network_delay_ms());
    environment_.set_network_delay(request.network_delay_ms() * 1ms);
  }
  if (request.has_disk_delay_ms()) {
    QFS_LOG_INFO("injected disk_delay_ms={}", request.disk_delay_ms());
    for (Disk* disk : identity_.disks) disk->set_injected_delay(request.disk_delay_ms() * 1ms);
  }
  co_return proto::Empty();
}

}  // namespace quorumfs
