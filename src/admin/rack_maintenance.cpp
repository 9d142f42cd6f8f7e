#include "admin/rack_maintenance.h"

#include "admin/node_survey.h"
#include "admin/segment_closure.h"
#include "controller/maintenance_planning.h"
#include "maintenance/operations/maintenance_summary.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kSummaryTimeout = 10s;
constexpr Duration kPollInterval = 500ms;
// For a slow answer, or for the checks that follow an election.
constexpr Duration kSafetyTimeout = 10s;
// The deadline of backfill.
constexpr Duration kSealTimeout = 10min;

Task<MaintenanceSummary> collect_rack_summary(AdminContext& cluster, const std::string& rack) {
  proto::GetMaintenanceStatusRequest request;
  request.set_rack(rack);
  return collect_maintenance_summary(cluster.group_client, cluster.view, request,
                                     cluster.get_deadline(kSummaryTimeout));
}

Task<Result<void>> check_rack_segments(AdminContext& cluster, const std::string& rack) {
  const MaintenanceSummary summary = co_await collect_rack_summary(cluster, rack);
  const proto::RackSegmentCounts& counts = summary.total.rack_segments();
  if (!summary.total.is_redundancy_known() || summary.total.unchecked_segment_count() > 0) {
    co_return make_error(ErrorCode::kBusy, "the redundancy of some segments is not known yet");
  }
  if (counts.damaged_count() > 0) {
    co_return make_error(ErrorCode::kBusy, "{} segments in rack '{}' await repair",
                         counts.damaged_count(), rack);
  }
  if (counts.misplaced_count() > 0) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "rack '{}' has over 2 fragments of {} segments; wait until `status` "
                         "reports no segments with too many fragments in one rack",
                         rack, counts.misplaced_count());
  }
  co_return {};
}

// Asks the nodes, because the map shows a failure late, and does not show the state of a replica.
Task<Result<void>> check_rack_is_safe(AdminContext& cluster, const std::string& rack) {
  const NodeObservations observations = co_await survey_nodes(cluster);
  proto::ClusterMap map = *cluster.view.get_map();
  std::map<GroupId, const proto::ReplicaStatus*> leaders;
  bool is_rack_running = false;
  for (proto::NodeRecord& node : *map.mutable_nodes()) {
    const auto entry = observations.find(node.node_id());
    if (entry == observations.end()) continue;
    const NodeObservation& observation = entry->second;
    is_rack_running |=
        node.rack() == rack &&
        (observation.status || (observation.has_timed_out && node.state() == proto::NODE_STATE_UP));
    if (!observation.status) {
      if (node.state() == proto::NODE_STATE_UP) node.set_state(proto::NODE_STATE_DOWN);
      continue;
    }
    for (const proto::ReplicaStatus& replica : observation.status->replicas()) {
      if (replica.role() != "leader") continue;
      const proto::ReplicaStatus*& leader = leaders[replica.group_id()];
      if (leader == nullptr || leader->term() < replica.term()) leader = &replica;
    }
  }
  // The command then only sets the duration.
  if (!is_rack_running) co_return {};
  QFS_CO_RETURN_IF_ERROR(check_rack_can_stop(map, rack, [&](GroupId group_id, NodeId node_id) {
    return leaders.contains(group_id) &&
           std::ranges::count(leaders.at(group_id)->healthy_voter_ids(), node_id) > 0;
  }));
  co_return co_await check_rack_segments(cluster, rack);
}

Task<Result<void>> wait_until_rack_is_safe(AdminContext& cluster, const std::string& rack) {
  const Deadline deadline = cluster.get_deadline(kSafetyTimeout);
  while (true) {
    const Result<void> result = co_await check_rack_is_safe(cluster, rack);
    if (result) co_return result;
    if (cluster.runtime.get_time() >= deadline) {
      co_return make_error(result.error().code,
                           "{}; the maintenance continues, but do not stop the rack's nodes",
                           result.error().message);
    }
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
}

}  // namespace

Task<Result<void>> start_rack_maintenance(AdminContext& cluster, std::string rack,
                                          Duration duration) {
  proto::RackMaintenance request;
  request.set_rack(rack);
  request.set_remaining_ms(duration / 1ms);
  proto::MapChange unused_change;
  QFS_CO_RETURN_IF_ERROR(plan_rack_maintenance(*cluster.view.get_map(), request, unused_change));
  if (cluster.view.get_map()->rack_maintenance().rack() != rack) {
    QFS_CO_RETURN_IF_ERROR(co_await check_rack_segments(cluster, rack));
  }
  QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kSetRackMaintenance, request));

  cluster.report_progress("Waiting until the segments in the rack are sealed.");
  co_await close_segments(cluster);
  const Deadline deadline = cluster.get_deadline(kSealTimeout);
  while (cluster.view.get_map()->rack_maintenance().rack() == rack) {
    const MaintenanceSummary summary = co_await collect_rack_summary(cluster, rack);
    const uint64_t unsealed_count = summary.total.rack_segments().unsealed_count();
    if (summary.total.is_redundancy_known() && unsealed_count == 0) {
      QFS_CO_RETURN_IF_ERROR(co_await wait_until_rack_is_safe(cluster, rack));
      if (cluster.view.get_map()->rack_maintenance().rack() != rack) break;
      co_return {};
    }
    if (cluster.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kDeadlineExceeded,
                           "{} segments in rack '{}' are not sealed, and {} partitions did not "
                           "answer; the maintenance continues",
                           unsealed_count, rack, summary.unknown_partition_count);
    }
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::kAborted, "the maintenance of rack '{}' has ended", rack);
}

Task<Result<void>> end_rack_maintenance(AdminContext& cluster, std::string rack) {
  proto::RackMaintenance request;
  request.set_rack(rack);
  QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kSetRackMaintenance, request));
  co_return {};
}

}  // namespace quorumfs
