#include "controller/maintenance_planning.h"

#include <algorithm>

#include "cluster/cluster_view.h"
#include "cluster/map_records.h"
#include "cluster/placement.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

// Of one segment's fragments, and of one group's voters.
constexpr int kMaxAbsentCount = kShardCount - kWriteQuorum;
constexpr Duration kClockStep = 1min;

Result<void> check_nodes(const proto::ClusterMap& map, const std::string& rack) {
  int inside_count = 0;
  int outside_count = 0;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.rack() == rack) {
      inside_count += node.has_storage_role() ? 1 : 0;
    } else if (node.state() == proto::NODE_STATE_DOWN) {
      return make_error(ErrorCode::kBusy, "{} is down, and is not in rack '{}'", node.name(), rack);
    } else if (is_node_writable(node, /*may_use_reserve=*/false)) {
      ++outside_count;
    }
  }
  if (outside_count < kShardCount) {
    return make_error(
        ErrorCode::kNotPermitted,
        "{} storage nodes would remain writable without rack '{}', and a segment needs {}",
        outside_count, rack, kShardCount);
  }
  if (std::min(inside_count, get_rack_limit(map)) > kMaxAbsentCount) {
    return make_error(ErrorCode::kNotPermitted,
                      "with so few racks, rack '{}' can have over {} fragments of a segment", rack,
                      kMaxAbsentCount);
  }
  return {};
}

Result<void> check_voters(const proto::ClusterMap& map, const proto::GroupRecord& group,
                          const std::string& rack, const VoterPredicate& is_voter_healthy) {
  int inside_count = 0;
  int failed_count = 0;
  for (const NodeId node_id : group.member_ids()) {
    const proto::NodeRecord* node = find_node_record(map, node_id);
    if (node != nullptr && node->rack() == rack) {
      ++inside_count;
    } else if (node == nullptr || node->state() != proto::NODE_STATE_UP ||
               !is_voter_healthy(group.group_id(), node_id)) {
      ++failed_count;
    }
  }
  if (inside_count == 0 || inside_count + failed_count <= kMaxAbsentCount) return {};
  const bool is_temporary = inside_count <= kMaxAbsentCount || group.joining_node_id() != 0;
  return make_error(is_temporary ? ErrorCode::kBusy : ErrorCode::kNotPermitted,
                    "{} has {} members in rack '{}' and {} failed ones elsewhere; the limit is {}",
                    get_group_name(group.group_id()), inside_count, rack, failed_count,
                    kMaxAbsentCount);
}

}  // namespace

Result<void> check_rack_can_stop(const proto::ClusterMap& map, const std::string& rack,
                                 const VoterPredicate& is_voter_healthy) {
  QFS_RETURN_IF_ERROR(check_nodes(map, rack));
  for (const proto::GroupRecord& group : map.groups()) {
    QFS_RETURN_IF_ERROR(check_voters(map, group, rack, is_voter_healthy));
  }
  return {};
}

Result<void> plan_rack_maintenance(const proto::ClusterMap& map,
                                   const proto::RackMaintenance& request,
                                   proto::MapChange& change) {
  QFS_RETURN_IF_ERROR(check_feature(kRackMaintenanceFeature, get_cluster_version(map)));
  const std::string& rack = request.rack();
  const std::string& current_rack = map.rack_maintenance().rack();
  if (rack.empty() || (rack != current_rack &&
                       std::ranges::count(map.nodes(), rack, &proto::NodeRecord::rack) == 0)) {
    return make_error(ErrorCode::kNotFound, "no node has the rack label '{}'", rack);
  }
  if (request.remaining_ms() == 0) {
    if (rack == current_rack) change.mutable_rack_maintenance();
    return {};
  }
  if (request.remaining_ms() > kMaxMaintenanceDuration / 1ms) {
    return make_error(ErrorCode::kInvalidArgument, "a maintenance lasts at most {} hours",
                      kMaxMaintenanceDuration / 1h);
  }
  if (rack != current_rack) {
    if (!current_rack.empty())
      return make_error(ErrorCode::kBusy, "rack '{}' is in maintenance", current_rack);
    QFS_RETURN_IF_ERROR(check_rack_can_stop(map, rack, [](GroupId, NodeId) { return true; }));
  }
  *change.mutable_rack_maintenance() = request;
  return {};
}

void plan_maintenance_clock(const proto::ClusterMap& map, TimePoint now, TimePoint& step_start_time,
                            proto::MapChange& change) {
  const Duration remaining = map.rack_maintenance().remaining_ms() * 1ms;
  if (remaining == 0s) step_start_time = now;
  if (remaining == 0s || now - step_start_time < std::min(remaining, kClockStep)) return;
  step_start_time = now;
  proto::RackMaintenance& maintenance = *change.mutable_rack_maintenance();
  if (remaining <= kClockStep) return;
  maintenance.set_rack(map.rack_maintenance().rack());
  maintenance.set_remaining_ms((remaining - kClockStep) / 1ms);
}

}  // namespace quorumfs
