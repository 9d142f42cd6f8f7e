#include "controller/rollback_planning.h"

#include "cluster/partition_counts.h"
#include "controller/retention_planning.h"
#include "replication/lineage.h"

namespace quorumfs {
namespace {

void plan_rollback(const proto::ClusterMap& map, proto::MapChange& change) {
  // A segment may have been opened one epoch ahead.
  change.set_epoch(map.epoch() + 2);
  change.set_announces_rollback(true);
}

void plan_new_lineage(const proto::ClusterMap& map, PartitionId partition_id,
                      proto::MapChange& change) {
  proto::GroupRecord& group = *change.add_groups() = map.groups(static_cast<int>(partition_id));
  group.set_lineage(make_lineage(map.version() + 1));
}

// Not below any id that a command has derived from `map` or an earlier version.
uint64_t get_superseding_repair_id(const proto::ClusterMap& map) {
  return make_lineage(map.version() + 1, UINT64_MAX);
}

}  // namespace

Result<void> plan_recovery(const proto::ClusterMap& map,
                           const proto::AnnounceRecoveryRequest& request,
                           proto::MapChange& change) {
  const PartitionId partition_id = request.partition_id();
  if (partition_id >= map.partition_count()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a partition_id below {}, actual {}",
                      map.partition_count(), partition_id);
  }
  if (map.are_partitions_suspended()) {
    return make_error(ErrorCode::kNotPermitted,
                      "a restore is running, or was interrupted and must be repeated; it replaces "
                      "partition {} too",
                      partition_id);
  }
  if (is_group_starting(map, partition_id)) {
    return make_error(ErrorCode::kNotPermitted,
                      "partition {} is being added, and the controller starts it", partition_id);
  }
  if (map.groups(static_cast<int>(partition_id)).modified_version() != request.expected_version()) {
    return make_error(ErrorCode::kConflict,
                      "the members or the lineage of partition {} changed during the command",
                      partition_id);
  }
  plan_rollback(map, change);
  plan_new_lineage(map, partition_id, change);
  plan_retention_for_recovery(map, change);
  change.mutable_namespace_repair()->set_repair_id(get_superseding_repair_id(map));
  change.mutable_namespace_repair()->set_partition_id(partition_id);
  return {};
}

Result<void> plan_suspension(const proto::ClusterMap& map,
                             const proto::SuspendPartitionsRequest& request,
                             proto::MapChange& change) {
  const bool is_old_state_intact =
      !map.are_partitions_suspended() || map.suspension_owner().is_old_state_intact();
  const bool takes_ownership = request.is_suspended() && request.restored_map_version() == 0;
  if (!takes_ownership && request.restore_id() != map.suspension_owner().restore_id()) {
    return make_error(ErrorCode::kConflict, "restore_id={:016x} does not own the suspension",
                      request.restore_id());
  }
  if (request.restored_map_version() != 0 && !map.are_partitions_suspended()) {
    return make_error(ErrorCode::kConflict,
                      "the controller has ended restore_id={:016x}, because its command was silent",
                      request.restore_id());
  }
  // A repetition of a request that has applied.
  if (!takes_ownership && !map.are_partitions_suspended()) return {};
  if (request.is_cancellation() && !is_old_state_intact) {
    return make_error(ErrorCode::kConflict, "an earlier restore has switched some partitions");
  }
  change.set_are_partitions_suspended(request.is_suspended());
  change.mutable_suspension_owner()->set_restore_id(request.restore_id());
  change.mutable_suspension_owner()->set_is_old_state_intact(takes_ownership &&
                                                             is_old_state_intact);
  if (request.is_suspended()) plan_rollback(map, change);
  if (request.restored_map_version() != 0) {
    *change.mutable_suspension_owner()->mutable_staged_imports() = request.staged_imports();
    plan_restoration(map, request.restored_backup_id(), request.restored_map_version(), change);
    for (PartitionId id = 0; id < map.partition_count(); ++id) plan_new_lineage(map, id, change);
    // The restore replaces the state that a repair has scanned, or would scan.
    change.mutable_namespace_repair()->set_repair_id(get_superseding_repair_id(map));
    change.mutable_namespace_repair()->set_completed_repair_id(get_superseding_repair_id(map));
  }
  return {};
}

Result<void> plan_repair_update(const proto::ClusterMap& map,
                                const proto::NamespaceRepairState& request,
                                proto::MapChange& change) {
  if (map.are_partitions_suspended()) {
    return make_error(ErrorCode::kNotPermitted,
                      "a restore is running, or was interrupted and must be repeated");
  }
  if (request.repair_id() < map.namespace_repair().repair_id()) {
    return make_error(ErrorCode::kConflict, "a later command has superseded repair_id={:x}",
                      request.repair_id());
  }
  *change.mutable_namespace_repair() = request;
  return {};
}

}  // namespace quorumfs
