#include "controller/partition_planning.h"

#include "cluster/cluster_view.h"
#include "cluster/namespace_repair_state.h"
#include "cluster/partition_counts.h"
#include "controller/replica_placement.h"

namespace quorumfs {
namespace {

Result<void> check_addition_allowed(const proto::ClusterMap& map, uint32_t added_count) {
  QFS_RETURN_IF_ERROR(check_feature(kPartitionAdditionFeature, get_cluster_version(map)));
  if (added_count > kMaxPartitionCount - map.partition_count()) {
    return make_error(ErrorCode::kTooLarge,
                      "the cluster has {} partitions, and {} more exceed the limit of {}",
                      map.partition_count(), added_count, kMaxPartitionCount);
  }
  if (const uint32_t pending_count = map.partition_addition().pending_count()) {
    return make_error(ErrorCode::kBusy, "the addition of {} partitions is unfinished",
                      pending_count);
  }
  if (map.are_partitions_suspended())
    return make_error(ErrorCode::kBusy, "a restore is unfinished");
  if (is_repair_pending(map.namespace_repair())) {
    return make_error(ErrorCode::kBusy, "the repair after `quorumfs admin recover` is unfinished");
  }
  return {};
}

}  // namespace

Result<void> plan_partition_addition(const proto::ClusterMap& map,
                                     const proto::AddPartitionsRequest& request,
                                     proto::MapChange& change) {
  if (request.request_id() == 0 || request.added_count() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "request_id={} and added_count={} must not be 0",
                      request.request_id(), request.added_count());
  }
  if (request.request_id() == map.partition_addition().request_id()) return {};
  QFS_RETURN_IF_ERROR(check_addition_allowed(map, request.added_count()));
  std::vector<proto::GroupRecord> groups(request.added_count());
  for (PartitionId id = map.partition_count(); auto& group : groups) group.set_group_id(id++);
  for (proto::GroupRecord& group : assign_founders(map, std::move(groups))) {
    if (group.member_ids_size() < kVoterCount) {
      return make_error(ErrorCode::kBusy,
                        "a new partition needs {} metadata nodes that are up, not draining and not "
                        "in maintenance",
                        kVoterCount);
    }
    *change.add_added_groups() = std::move(group);
  }
  change.set_epoch(get_watermark_of_unknown_partitions(map));
  change.mutable_partition_addition()->set_request_id(request.request_id());
  change.mutable_partition_addition()->set_pending_count(request.added_count());
  return {};
}

}  // namespace quorumfs
