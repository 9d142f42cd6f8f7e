#include "controller/controller_service.h"

#include "cluster/capacity.h"
#include "cluster/map_records.h"
#include "cluster/map_update.h"
#include "controller/credential_planning.h"
#include "controller/joining_node_probe.h"
#include "controller/maintenance_planning.h"
#include "controller/node_administration.h"
#include "controller/partition_planning.h"
#include "controller/replica_mover.h"
#include "controller/replica_placement.h"
#include "controller/retention_planning.h"
#include "controller/rollback_planning.h"
#include "controller/upgrade_planning.h"
#include "io/runtime/task_scope.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kProposalTimeout = 2s;
// Every version is sent to every process, so changes that arrive together share one.
constexpr Duration kMinChangeInterval = 50ms;

Task<Result<proto::ClusterMapUpdate>> handle_heartbeat(CloneDetector& clone_detector,
                                                       Controller& controller,
                                                       proto::HeartbeatRequest request) {
  if (controller.is_node_banned(request.node().node_id())) {
    co_return make_error(
        ErrorCode::kNotPermitted,
        "node_id={:016x} was removed; erase its directories to add it as a new node",
        request.node().node_id());
  }
  QFS_CO_RETURN_IF_ERROR(co_await clone_detector.check_sender(
      request, find_node_record(controller.get_map(), request.node().node_id())));
  const uint64_t known_version = request.known_map_version();
  QFS_CO_ASSIGN_OR_RETURN(const bool is_changed, controller.get_monitor().record_heartbeat(
                                                     controller.get_map(), std::move(request)));
  if (is_changed) controller.get_heartbeat_queue().notify_all();
  co_return create_map_update(controller.get_map(), known_version);
}

Task<Result<proto::RaiseEpochResponse>> handle_raise_epoch(Replica& replica, Controller& controller,
                                                           proto::Empty request,
                                                           RequestContext context) {
  proto::RaiseEpochResponse response;
  QFS_CO_RETURN_IF_ERROR(co_await controller.change_map(
      [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
        change.set_epoch(map.epoch() + 1);
        response.set_epoch(change.epoch());
        return {};
      },
      context.deadline));
  co_return response;
}

// The barrier keeps a deposed leader from refusing or skipping a request because of an old map.
Task<Result<proto::MapVersionResponse>> change_current_map(Replica& replica, Controller& controller,
                                                           Controller::ChangePlanner planner,
                                                           Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));
  QFS_CO_RETURN_IF_ERROR(co_await controller.change_map(std::move(planner), deadline));
  proto::MapVersionResponse response;
  response.set_map_version(controller.get_map().version());
  response.set_epoch(controller.get_map().epoch());
  co_return response;
}

template <auto plan_change, typename Request>
Task<Result<proto::MapVersionResponse>> handle_map_request(Replica& replica, Controller& controller,
                                                           Request request,
                                                           RequestContext context) {
  co_return co_await change_current_map(
      replica, controller,
      [&](const proto::ClusterMap& map, proto::MapChange& change) {
        return plan_change(map, request, change);
      },
      context.deadline);
}

Task<Result<proto::MapVersionResponse>> handle_remove_node(GroupClient& group_client,
                                                           Replica& replica, Controller& controller,
                                                           NodeId node_id, Deadline deadline) {
  std::optional<uint64_t> segment_count;
  const proto::NodeRecord* node = find_node_record(controller.get_map(), node_id);
  if (node != nullptr && node->state() == proto::NODE_STATE_UP && node->is_draining()) {
    QFS_CO_ASSIGN_OR_RETURN(segment_count, co_await count_node_segments(
                                               group_client, controller.get_map().partition_count(),
                                               node_id, deadline));
  }
  co_return co_await change_current_map(
      replica, controller,
      [&](const proto::ClusterMap& map, proto::MapChange& change) {
        return plan_removal(map, node_id, segment_count, change);
      },
      deadline);
}

Task<Result<proto::MapVersionResponse>> handle_replace_down_voters(ControllerOptions options,
                                                                   Replica& replica,
                                                                   Controller& controller,
                                                                   Deadline deadline) {
  co_return co_await change_current_map(
      replica, controller,
      [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
        for (auto& group :
             plan_down_node_replacements(map, options, controller.get_unreachable_node_ids()))
          *change.add_groups() = std::move(group);
        return {};
      },
      deadline);
}

Task<Result<proto::MapVersionResponse>> handle_finalize_upgrade(
    Replica& replica, Controller& controller, proto::FinalizeUpgradeRequest request,
    RequestContext context) {
  return change_current_map(
      replica, controller,
      [version = request.cluster_version()](const proto::ClusterMap& map,
                                            proto::MapChange& change) {
        return plan_finalization(map, version, change);
      },
      context.deadline);
}

Task<Result<proto::DeletionConstraints>> handle_get_deletion_constraints(Replica& replica,
                                                                         Controller& controller,
                                                                         proto::Empty,
                                                                         RequestContext context) {
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(context.deadline));
  proto::DeletionConstraints constraints;
  *constraints.mutable_backup_retention() = controller.get_map().backup_retention();
  constraints.set_rollback_epoch(controller.get_map().rollback_epoch());
  co_return constraints;
}

// `plan_change` is a function of controller/rollback_planning.h.
template <typename Request>
Task<Result<proto::MapVersionResponse>> handle_rollback_request(
    Result<void> (*plan_change)(const proto::ClusterMap&, const Request&, proto::MapChange&),
    Replica& replica, Controller& controller, Request request, RequestContext context) {
  uint64_t lineage = 0;
  const auto planner = [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
    QFS_RETURN_IF_ERROR(plan_change(map, request, change));
    if (!change.groups().empty()) lineage = change.groups(0).lineage();
    return {};
  };
  QFS_CO_ASSIGN_OR_RETURN(
      proto::MapVersionResponse response,
      co_await change_current_map(replica, controller, planner, context.deadline));
  response.set_lineage(lineage);
  co_return response;
}

Task<Result<proto::StorageUsage>> handle_get_cluster_usage(Replica& replica, Controller& controller,
                                                           proto::Empty request,
                                                           RequestContext context) {
  co_return controller.get_monitor().get_usage_tracker().sum_usage(controller.get_map());
}

// The gauges of the controller's leader. They are 0 on every other node.
class MapGauges {
 public:
  explicit MapGauges(Metrics& metrics) : metrics_(metrics) {}
  ~MapGauges() { update({}); }

  void update(const proto::ClusterMap& map) {
    for (const proto::NodeState state :
         {proto::NODE_STATE_UP, proto::NODE_STATE_DOWN, proto::NODE_STATE_DEAD}) {
      metrics_
          .get_gauge("controller_nodes", "Nodes by state", {{"state", get_node_state_name(state)}})
          .Set(std::ranges::count(map.nodes(), state, &proto::NodeRecord::state));
    }
    metrics_.get_gauge("controller_full_nodes", "Nodes that refuse writes for lack of space")
        .Set(std::ranges::count_if(map.nodes(), &proto::NodeRecord::is_full));
    const ClusterSpace space = estimate_cluster_space(map);
    metrics_.get_gauge("controller_capacity_bytes", "File data that fits into the empty cluster")
        .Set(static_cast<double>(space.capacity_bytes));
    metrics_.get_gauge("controller_writable_bytes", "File data that can still be written")
        .Set(static_cast<double>(space.writable_bytes));
    metrics_.get_gauge("controller_partitions", "Metadata partitions").Set(map.partition_count());
    metrics_.get_gauge("controller_epoch", "The reclamation epoch").Set(map.epoch());
  }

 private:
  Metrics& metrics_;
};

}  // namespace

ControllerService::ControllerService(Runtime& runtime, GroupClient& group_client, ClusterView& view,
                                     ControllerOptions options)
    : runtime_(runtime), group_client_(group_client), view_(view), options_(options) {}

std::unique_ptr<StateMachine> ControllerService::create_controller(Replica& replica) {
  return std::make_unique<Controller>(replica, view_, options_);
}

void ControllerService::register_with(GroupHost& group_host, CloneDetector& clone_detector) {
  group_host.register_handler<Controller>(
      kHeartbeat,
      [&clone_detector](Replica&, Controller& controller, auto request, RequestContext) {
        return handle_heartbeat(clone_detector, controller, std::move(request));
      });
  group_host.register_handler<Controller>(kRaiseEpoch, &handle_raise_epoch);
  group_host.register_handler<Controller>(kDrainNode,
                                          &handle_map_request<plan_drain, proto::DrainNodeRequest>);
  group_host.register_handler<Controller>(
      kSetRackMaintenance, &handle_map_request<plan_rack_maintenance, proto::RackMaintenance>);
  group_host.register_handler<Controller>(
      kCreateCredential, &handle_map_request<plan_credential_creation, proto::Credential>);
  group_host.register_handler<Controller>(
      kRevokeCredential,
      &handle_map_request<plan_credential_revocation, proto::RevokeCredentialRequest>);
  group_host.register_handler<Controller>(
      kAddPartitions, &handle_map_request<plan_partition_addition, proto::AddPartitionsRequest>);
  group_host.register_handler<Controller>(
      kRemoveNode,
      [this](Replica& replica, Controller& controller, auto request, RequestContext context) {
        return handle_remove_node(group_client_, replica, controller, request.node_id(),
                                  context.deadline);
      });
  group_host.register_handler<Controller>(
      kReplaceDownVoters,
      [this](Replica& replica, Controller& controller, auto, RequestContext context) {
        return handle_replace_down_voters(options_, replica, controller, context.deadline);
      });
  group_host.register_handler<Controller>(
      kRetainData, &handle_map_request<plan_retention, proto::RetainDataRequest>);
  group_host.register_handler<Controller>(kGetDeletionConstraints,
                                          &handle_get_deletion_constraints);
  group_host.register_handler<Controller>(
      kAnnounceRecovery,
      std::bind_front(&handle_rollback_request<proto::AnnounceRecoveryRequest>, &plan_recovery));
  group_host.register_handler<Controller>(
      kSuspendPartitions,
      std::bind_front(&handle_rollback_request<proto::SuspendPartitionsRequest>, &plan_suspension));
  group_host.register_handler<Controller>(
      kUpdateNamespaceRepair,
      std::bind_front(&handle_rollback_request<proto::NamespaceRepairState>, &plan_repair_update));
  group_host.register_handler<Controller>(kFinalizeUpgrade, &handle_finalize_upgrade);
  group_host.register_handler<Controller>(kGetClusterUsage, &handle_get_cluster_usage);
  group_host.add_leader_task([this, &group_host](Replica& replica) -> Task<void> {
    auto* controller = dynamic_cast<Controller*>(&replica.get_state_machine());
    if (controller != nullptr) co_await run_leader_tasks(*controller, group_host.get_rpc_client());
  });
}

Task<void> ControllerService::run_leader_tasks(Controller& controller, RpcClient& rpc_client) {
  TaskScope scope(Runtime::get_current());
  scope.spawn(run_replica_mover(controller, group_client_, options_));
  scope.spawn(probe_joining_nodes(controller, rpc_client));
  co_await monitor_nodes(controller);
}

Task<void> ControllerService::monitor_nodes(Controller& controller) {
  NodeMonitor& monitor = controller.get_monitor();
  MapGauges gauges(runtime_.get_metrics());
  TimePoint retention_step_start_time = runtime_.get_time();
  TimePoint maintenance_step_start_time = runtime_.get_time();
  const auto plan_change = [&](const proto::ClusterMap& map,
                               proto::MapChange& change) -> Result<void> {
    const TimePoint now = runtime_.get_time();
    for (proto::NodeRecord& node : monitor.check_nodes(map, now)) {
      if (node.state() != proto::NODE_STATE_UP && node.failure_time_ns() == 0) {
        node.set_failure_time_ns(runtime_.get_wall_time_ns() -
                                 monitor.get_heartbeat_age(node.node_id()) / 1ns);
      }
      *change.add_nodes() = std::move(node);
    }
    if (const auto limits = monitor.check_space_limits(map))
      *change.mutable_space_limits() = *limits;
    if (now - controller.get_epoch_start_time() >= options_.epoch_interval) {
      change.set_epoch(map.epoch() + 1);
    }
    plan_retention_clock(map, now, retention_step_start_time, change);
    plan_maintenance_clock(map, now, maintenance_step_start_time, change);
    // A version above 1 tells `cluster bootstrap` that it has nothing left to do.
    if (map.version() == 1) change.set_base_version(1);
    return {};
  };
  while (true) {
    // The next iteration plans a failed change again.
    std::ignore =
        co_await controller.change_map(plan_change, runtime_.get_time() + kProposalTimeout);
    gauges.update(controller.get_map());
    const TimePoint now = runtime_.get_time();
    const Duration interval = monitor.get_check_interval();
    co_await controller.get_heartbeat_queue().wait(now + interval);
    co_await runtime_.sleep_until(now + std::min(kMinChangeInterval, interval));
  }
}

}  // namespace quorumfs
