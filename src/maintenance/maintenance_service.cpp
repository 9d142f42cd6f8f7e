#include "maintenance/maintenance_service.h"

#include "maintenance/rebalancing/rebalancer.h"
#include "maintenance/reclamation/reclaimer.h"
#include "maintenance/reclamation/swap_confirmation.h"
#include "maintenance/repair/broken_link_monitor.h"
#include "maintenance/repair/partition_debt.h"
#include "maintenance/repair/segment_adoption.h"
#include "metadata/segments/segment_service.h"
#include "protocol/maintenance_methods.h"
#include "protocol/segment_methods.h"

namespace quorumfs {

namespace {

// All background work of one partition. It exists while this node leads the partition.
struct PartitionMaintenance {
  using Registry = std::map<PartitionId, PartitionMaintenance*>;

  PartitionMaintenance(const LeaderContext& leader_context, Registry& registry_to_join)
      : context(leader_context),
        registry(registry_to_join),
        reclaimer(context, context.shared.space, epochs, segments, sweeper, reporter) {
    registry[context.get_partition_id()] = this;
    tasks.spawn(monitor_broken_links(context, segments));
  }
  ~PartitionMaintenance() { registry.erase(context.get_partition_id()); }

  const LeaderContext context;
  Registry& registry;
  EpochTracker epochs{context, context.shared.space};
  FragmentSweeper sweeper{context};
  SegmentMonitor segments{context, epochs, sweeper};
  NodeFragmentMonitor nodes{context, segments, sweeper};
  RackBalancer racks{context, segments};
  StatusReporter reporter{context, epochs, segments, nodes, racks};
  Reclaimer reclaimer;
  Rebalancer rebalancer{context, segments, sweeper};
  TaskScope tasks{context.runtime};
};

}  // namespace

struct MaintenanceService::State {
  State(Runtime& runtime, Network& network, const proto::ConnectionHello& hello,
        ClusterView& cluster_view, const MaintenanceOptions& maintenance_options)
      : rpc_client(runtime, network, hello),
        group_client(rpc_client, cluster_view),
        view(cluster_view),
        options(maintenance_options) {}

  Task<void> maintain_partition(Replica& replica) {
    auto* partition = dynamic_cast<Partition*>(&replica.get_state_machine());
    if (partition == nullptr) co_return;
    set_work_source(WorkSource::kMaintenance);
    co_await view.get_change_queue().wait_until([&] { return view.get_map()->nodes_size() > 0; });
    const LeaderContext context{replica.get_runtime(),
                                rpc_client,
                                group_client,
                                view,
                                options,
                                shared,
                                replica,
                                *partition,
                                partition->get_segment_table()};
    // Otherwise repair would rebuild fragments that have only moved.
    const bool is_adoption_complete =
        !context.table.get_header().has_stale_locations() || co_await adopt_all_fragments(context);
    PartitionMaintenance maintenance(context, partitions);
    if (!is_adoption_complete) co_await retry_adoption(context);
    co_await std::suspend_always();
  }

  // `handler` does not suspend, because the leadership can end at any suspension.
  template <typename Request, typename Response, typename Handler>
  void register_leader_handler(GroupHost& group_host, GroupMethod<Request, Response> method,
                               Handler handler) {
    group_host.register_handler<Partition>(
        method,
        [this, handler](Replica& replica, Partition&, Request request,
                        RequestContext) -> Task<Result<Response>> {
          const auto entry = partitions.find(replica.get_group_id());
          if (entry == partitions.end()) {
            co_return make_error(ErrorCode::kUnavailable,
                                 "the maintenance of partition {} has not started",
                                 replica.get_group_id());
          }
          set_work_source(WorkSource::kMaintenance);
          co_return handler(*entry->second, request);
        });
  }

  RpcClient rpc_client;
  GroupClient group_client;
  ClusterView& view;
  MaintenanceOptions options;
  SharedMaintenance shared{rpc_client.get_runtime(), group_client, view};
  PartitionMaintenance::Registry partitions;
};

MaintenanceService::MaintenanceService(Runtime& runtime, Network& network,
                                       const proto::ConnectionHello& hello,
                                       ClusterView& cluster_view, MaintenanceOptions options)
    : state_(std::make_unique<State>(runtime, network, hello, cluster_view, options)) {
  // A zero interval would make its loop spin.
  for (Duration* interval : {&state_->options.check_interval, &state_->options.reclamation_interval,
                             &state_->options.admission_debt_age, &state_->options.sweep_period}) {
    *interval = std::max<Duration>(*interval, 10ms);
  }
}

MaintenanceService::~MaintenanceService() = default;

void MaintenanceService::add_partition_debts(proto::HeartbeatRequest& heartbeat) const {
  for (const auto& [partition_id, maintenance] : state_->partitions) {
    *heartbeat.add_partition_debts() =
        compute_partition_debt(maintenance->context, maintenance->segments, maintenance->nodes);
  }
}

void MaintenanceService::register_with(GroupHost& group_host) {
  register_segment_handlers(
      group_host, state_->view, [state = state_.get()](PartitionId partition_id, NodeId node_id) {
        const auto entry = state->partitions.find(partition_id);
        return entry != state->partitions.end() && entry->second->sweeper.has_swept_node(node_id);
      });
  group_host.register_handler<Partition>(
      kConfirmSwaps, [state = state_.get()](Replica& replica, Partition& partition,
                                            const proto::Empty&, const RequestContext&) {
        return handle_confirm_swaps(state->group_client, state->view, replica, partition);
      });
  group_host.add_leader_task(std::bind_front(&State::maintain_partition, state_.get()));
  state_->register_leader_handler(
      group_host, kGetMaintenanceStatus,
      [](PartitionMaintenance& maintenance, const proto::GetMaintenanceStatusRequest& request) {
        proto::MaintenanceStatus status = maintenance.reporter.compute_status(request);
        *status.mutable_retention_usage() = maintenance.reclaimer.get_retention_usage();
        return status;
      });
  state_->register_leader_handler(group_host, kGetWriteAdmission,
                                  [](PartitionMaintenance& maintenance, const proto::Empty&) {
                                    return maintenance.reporter.get_admission();
                                  });
  state_->register_leader_handler(
      group_host, kWaitForBackfill,
      [](PartitionMaintenance& maintenance, const proto::WaitForBackfillRequest& request) {
        return maintenance.segments.poll_wait(request.wait_id(),
                                              maintenance.nodes.list_suspect_segments(request));
      });
  state_->register_leader_handler(
      group_host, kRunReclamation,
      [](PartitionMaintenance& maintenance, const proto::RunReclamationRequest& request) {
        return maintenance.reclaimer.poll_step(request);
      });
  state_->register_leader_handler(
      group_host, kPollReclamation,
      [](PartitionMaintenance& maintenance, const proto::RunReclamationRequest& request) {
        return maintenance.reclaimer.poll_started_step(request);
      });
  state_->register_leader_handler(group_host, kCheckUnsealedSegments,
                                  [](PartitionMaintenance& maintenance, const proto::Empty&) {
                                    maintenance.segments.check_unsealed_segments();
                                    return proto::Empty();
                                  });
}

}  // namespace quorumfs
