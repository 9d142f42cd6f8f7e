#include "admin/backup/restore_switch.h"

#include "admin/group_replicas.h"
#include "cluster/map_records.h"
#include "cluster/partition_counts.h"
#include "maintenance/partition_calls.h"
#include "metadata/state/command_codec.h"
#include "protocol/controller_methods.h"
#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {

Task<Result<void>> resume_partitions(AdminContext& cluster, uint64_t restore_id,
                                     bool is_cancellation) {
  proto::SuspendPartitionsRequest request;
  request.set_restore_id(restore_id);
  request.set_is_cancellation(is_cancellation);
  QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kSuspendPartitions, request));
  co_return {};
}

Task<Result<void>> finish_import(AdminContext& cluster, const proto::ClusterMap& map,
                                 PartitionId id) {
  const proto::StagedImport& staged = map.suspension_owner().staged_imports(static_cast<int>(id));
  const std::optional<Peer> peer = cluster.view.find_peer(staged.node_id());
  if (!peer) {
    co_return make_error(ErrorCode::kNotFound, "node_id={:016x} was removed", staged.node_id());
  }
  proto::ImportGroupRequest request;
  request.set_group_id(id);
  request.set_import_id(staged.import_id());
  request.set_is_last(true);
  request.set_lineage(find_group_record(map, id)->lineage());
  request.set_last_index(staged.last_index());
  request.set_first_command(encode_fence_command(map.rollback_epoch(), {},
                                                 /*discards_write_leases=*/true,
                                                 get_allocatable_partition_count(map)));
  QFS_CO_RETURN_IF_ERROR(co_await cluster.rpc_client.call(
      *peer, kImportGroup, request, cluster.get_deadline(kRecoveryRequestTimeout), Lane::kBulk));
  co_return {};
}

// The request fails for an import that has finished earlier, which the replicas then show.
Task<Result<void>> finish_imports(AdminContext& cluster, const proto::ClusterMap& map) {
  PartitionErrors errors;
  co_await run_for_partitions(list_all_partitions(map), errors,
                              [&](PartitionId id) { return finish_import(cluster, map, id); });
  if (errors.empty()) co_return {};
  const NodeObservations observations = co_await survey_nodes(cluster);
  std::erase_if(errors, [&](const auto& entry) {
    const auto replicas = list_reachable_replicas(cluster.view, entry.first, observations);
    return !replicas.empty() && replicas.front().get_recoverable_status().lineage() ==
                                    find_group_record(map, entry.first)->lineage();
  });
  co_return get_first_error(errors);
}

}  // namespace

Task<Result<void>> wait_for_map_on_nodes(AdminContext& cluster, uint64_t map_version) {
  const auto check_versions = [map_version](const NodeObservations& observations) -> Result<void> {
    for (const auto& [node_id, observation] : observations) {
      if (observation.status && observation.status->map_version() < map_version) {
        return make_error(ErrorCode::kUnavailable, "{} does not receive the cluster map",
                          observation.status->node().name());
      }
    }
    return {};
  };
  return wait_for_nodes(cluster, kRecoveryRequestTimeout, check_versions);
}

Task<Result<void>> cancel_restore(AdminContext& cluster, uint64_t restore_id) {
  return resume_partitions(cluster, restore_id, /*is_cancellation=*/true);
}

Task<Result<void>> finish_restore_switch(AdminContext& cluster, uint64_t restore_id) {
  const std::shared_ptr<const proto::ClusterMap> map = cluster.view.get_map();
  const proto::SuspensionOwner& owner = map->suspension_owner();
  if (owner.restore_id() == restore_id && !map->are_partitions_suspended()) co_return {};
  if (owner.restore_id() != restore_id ||
      std::cmp_not_equal(owner.staged_imports_size(), map->partition_count())) {
    co_return make_error(ErrorCode::kConflict, "the map has no imports of restore_id={:016x}",
                         restore_id);
  }
  QFS_CO_RETURN_IF_ERROR(co_await wait_for_map_on_nodes(cluster, map->version()));
  QFS_CO_RETURN_IF_ERROR(co_await finish_imports(cluster, *map));
  QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(
      cluster.view, [&](PartitionId id) { return promote_replicas(cluster, id); }));
  co_return co_await resume_partitions(cluster, restore_id, /*is_cancellation=*/false);
}

}  // namespace quorumfs
