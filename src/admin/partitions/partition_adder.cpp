#include "admin/partitions/partition_adder.h"

#include "admin/group_replicas.h"
#include "admin/partitions/empty_partition.h"
#include "cluster/map_records.h"
#include "cluster/partition_counts.h"
#include "common/log.h"
#include "controller/controller.h"
#include "controller/replica_placement.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/partition_calls.h"
#include "metadata/state/command_codec.h"
#include "protocol/controller_methods.h"
#include "protocol/replication_methods.h"
#include "protocol/segment_methods.h"
#include "protocol/snapshot_methods.h"
#include "replication/lineage.h"

namespace quorumfs {
namespace {

constexpr Duration kPollInterval = 250ms;
// Every attempt to start groups costs a map version.
constexpr Duration kMaxRetryDelay = 10s;
constexpr Duration kAdditionTimeout = 10min;
constexpr size_t kConcurrentGroupCount = 16;

// Exists while this node leads the controller.
class PartitionAdder {
 public:
  PartitionAdder(AdminContext cluster, Controller& controller)
      : cluster_(std::move(cluster)), controller_(controller) {}

  Task<void> finish_additions() {
    const auto is_pending = [this] {
      return get_map().partition_addition().pending_count() > 0 &&
             !get_map().are_partitions_suspended();
    };
    for (Duration delay = kPollInterval;; co_await cluster_.runtime.sleep_for(delay)) {
      if (!is_pending()) continue;
      if (get_map().partition_addition().are_groups_started()) {
        delay = kPollInterval;
        if (co_await enable_allocation()) {
          QFS_LOG_INFO("{} partitions are allocatable", get_map().partition_count());
        }
      } else if (const Result<void> result = co_await start_groups(); result) {
        delay = 0s;
      } else {
        QFS_LOG_WARNING("the added partitions have not started: {}", format_error(result.error()));
        delay = std::min(2 * delay, kMaxRetryDelay);
      }
    }
  }

 private:
  // Valid until the caller suspends.
  const proto::ClusterMap& get_map() const { return controller_.get_map(); }

  Task<Result<void>> change_map(Controller::ChangePlanner planner) {
    co_return co_await controller_.change_map(
        [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
          if (!map.are_partitions_suspended()) return planner(map, change);
          return make_error(ErrorCode::kBusy, "a restore has suspended the partitions");
        },
        cluster_.get_deadline(kPartitionCallTimeout));
  }

  std::vector<proto::GroupRecord> list_unstarted_groups() const {
    std::vector<proto::GroupRecord> groups;
    for (const proto::GroupRecord& group : get_map().groups()) {
      if (is_group_starting(get_map(), group.group_id()) &&
          !started_lineages_.contains({group.group_id(), group.lineage()})) {
        groups.push_back(group);
      }
    }
    return groups;
  }

  // Two imports in one lineage could found two groups, so every attempt assigns a new one.
  Task<Result<void>> start_groups() {
    std::vector<proto::GroupRecord> groups;
    QFS_CO_RETURN_IF_ERROR(co_await change_map(
        [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
          groups = assign_founders(map, list_unstarted_groups());
          for (proto::GroupRecord& group : groups) {
            group.set_lineage(make_lineage(map.version() + 1));
            *change.add_groups() = group;
          }
          return {};
        }));
    Result<void> result;
    co_await run_with_concurrency(
        groups.size(), kConcurrentGroupCount, [&](size_t index) -> Task<void> {
          if (const Result<void> started = co_await start_group(groups[index]); !started) {
            result = Failure(make_partition_error(groups[index].group_id(), started.error()));
          }
        });
    QFS_CO_RETURN_IF_ERROR(std::move(result));
    co_return co_await change_map(
        [this](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
          if (!list_unstarted_groups().empty()) {
            return make_error(ErrorCode::kConflict, "a restore has replaced the groups");
          }
          *change.mutable_partition_addition() = map.partition_addition();
          change.mutable_partition_addition()->set_are_groups_started(true);
          return {};
        });
  }

  Task<Result<void>> start_group(proto::GroupRecord group) {
    std::vector<NodeId> node_ids(group.member_ids().begin(), group.member_ids().end());
    std::erase_if(node_ids, [&](NodeId node_id) {
      const proto::NodeRecord* node = cluster_.view.find_node(node_id);
      return node == nullptr || node->state() != proto::NODE_STATE_UP;
    });
    if (node_ids.size() < kMinWritableVoterCount) {
      co_return make_error(ErrorCode::kUnavailable, "only {} members are up", node_ids.size());
    }
    proto::ImportGroupRequest request;
    request.set_group_id(group.group_id());
    request.set_is_last(true);
    request.set_lineage(group.lineage());
    add_empty_partition_records(
        group.group_id(),
        {.commit_watermark = get_map().epoch(), .unwatched_lineage = group.lineage()}, request);
    // A recovery of the controller may have undone an addition that had issued ids. Other clusters
    // omit the fence, because it makes inode numbers exceed 32 bits.
    if (find_group_record(get_map(), kControllerGroupId)->lineage() != 0) {
      request.set_first_command(encode_fence_command(get_map().epoch()));
    }
    const NodeId founder_id = node_ids[cluster_.runtime.get_random_below(node_ids.size())];
    QFS_CO_RETURN_IF_ERROR(
        co_await cluster_.rpc_client.call(*cluster_.view.find_peer(founder_id), kImportGroup,
                                          request, cluster_.get_deadline(kPartitionCallTimeout)));
    QFS_CO_RETURN_IF_ERROR(co_await promote_replicas(cluster_, group.group_id()));
    QFS_CO_RETURN_IF_ERROR(co_await check_voter_count(group.group_id(), kMinWritableVoterCount));
    started_lineages_.emplace(group.group_id(), group.lineage());
    co_return {};
  }

  Task<Result<void>> check_voter_count(PartitionId partition_id, int min_voter_count) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ReplaceVoterResponse response,
        co_await call_partition(cluster_.group_client, partition_id, kReplaceVoter));
    if (response.lineage() == find_group_record(get_map(), partition_id)->lineage() &&
        response.membership().voter_ids_size() >= min_voter_count) {
      co_return {};
    }
    co_return make_error(
        ErrorCode::kUnavailable, "lineage={} has {} voters, expected {} in the lineage of the map",
        response.lineage(), response.membership().voter_ids_size(), min_voter_count);
  }

  Task<Result<void>> check_partition_ready(PartitionId partition_id) {
    QFS_CO_RETURN_IF_ERROR(co_await check_voter_count(partition_id, kVoterCount));
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::UpdateSnapshotStateResponse response,
        co_await call_partition(cluster_.group_client, partition_id, kUpdateSnapshotState));
    if (!response.needs_initial_state()) co_return {};
    co_return make_error(ErrorCode::kUnavailable, "partition {} has not joined the catalog",
                         partition_id);
  }

  // A backup whose snapshots precede the first segment of the partition refers to none of them.
  Task<Result<void>> exclude_from_backups(PartitionId partition_id) {
    const proto::BackupRetention retention = get_map().backup_retention();
    for (const proto::RetainedBackup& backup : retention.backups()) {
      if (backup.backup_id() == 0 || backup.map_version() == UINT64_MAX) continue;
      proto::RetentionScope scope;
      scope.set_holder_id(backup.backup_id());
      QFS_CO_RETURN_IF_ERROR(
          co_await call_partition(cluster_.group_client, partition_id, kSetRetentionScope, scope));
    }
    co_return {};
  }

  Task<Result<void>> enable_allocation() {
    const PartitionId first_id = get_allocatable_partition_count(get_map());
    const proto::PartitionAddition addition = get_map().partition_addition();
    QFS_CO_RETURN_IF_ERROR(co_await run_until_error(
        addition.pending_count(), kConcurrentGroupCount,
        [&](size_t index) { return check_partition_ready(first_id + index); }));
    QFS_CO_RETURN_IF_ERROR(co_await run_until_error(
        addition.pending_count(), kConcurrentGroupCount,
        [&](size_t index) { return exclude_from_backups(first_id + index); }));
    co_return co_await change_map(
        [&](const proto::ClusterMap& map, proto::MapChange& change) -> Result<void> {
          // An earlier proposal with an unknown outcome may have ended `addition`.
          if (map.partition_addition().request_id() != addition.request_id()) {
            return make_error(ErrorCode::kConflict, "another addition has started");
          }
          change.mutable_partition_addition()->set_request_id(addition.request_id());
          return {};
        });
  }

  AdminContext cluster_;
  Controller& controller_;
  std::set<std::pair<PartitionId, uint64_t>> started_lineages_;
};

}  // namespace

Task<Result<uint64_t>> start_partition_addition(AdminContext& cluster, uint32_t added_count) {
  proto::AddPartitionsRequest request;
  request.set_request_id(cluster.runtime.get_random() | 1);
  request.set_added_count(added_count);
  QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kAddPartitions, request));
  co_return request.request_id();
}

Task<Result<void>> wait_for_partition_addition(AdminContext& cluster, uint64_t request_id) {
  const auto is_complete = [&] {
    const proto::PartitionAddition& addition = cluster.view.get_map()->partition_addition();
    return addition.request_id() != request_id || addition.pending_count() == 0;
  };
  if (co_await cluster.view.get_change_queue().wait_until(is_complete,
                                                          cluster.get_deadline(kAdditionTimeout))) {
    co_return {};
  }
  co_return make_error(ErrorCode::kDeadlineExceeded,
                       "the new partitions need {} voters each, and a leader of partition 0. The "
                       "controller continues the addition; see `quorumfs status`",
                       kVoterCount);
}

void register_partition_adder(GroupHost& group_host, GroupClient& group_client, ClusterView& view) {
  RpcClient& rpc_client = group_host.get_rpc_client();
  const AdminContext cluster{rpc_client.get_runtime(), rpc_client, view, group_client,
                             [](std::string_view message) { QFS_LOG_INFO("{}", message); }};
  group_host.add_leader_task([cluster](Replica& replica) -> Task<void> {
    auto* controller = dynamic_cast<Controller*>(&replica.get_state_machine());
    if (controller != nullptr) co_await PartitionAdder(cluster, *controller).finish_additions();
  });
}

}  // namespace quorumfs
