#include "admin/backup/backup.h"
#include "admin/backup/backup_file.h"
#include "admin/group_replicas.h"
#include "cluster/backup_retention.h"
#include "maintenance/operations/backup_reference_check.h"
#include "maintenance/operations/lease_migration_check.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"
#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kPauseDuration = 500ms;
constexpr Duration kResumeTimeout = 2s;
constexpr Duration kLeaderTimeout = 2s;
constexpr Duration kRetryDelay = 1s;

// One attempt, which fails if a leader changes during the pause or a source loses its replica.
class BackupCreation {
 public:
  BackupCreation(AdminContext& cluster, BackupWriter& writer)
      : cluster_(cluster), writer_(writer), snapshots_(cluster.view.get_map()->partition_count()) {}

  // Returns the size of the file.
  Task<Result<uint64_t>> run(uint64_t retention_seconds) {
    const Result<uint64_t> result = co_await write_file(retention_seconds);
    if (!result) {
      // Otherwise both expire.
      std::ignore = co_await run_step(&BackupCreation::release_snapshot);
      if (has_retention_) std::ignore = co_await retain_data(0, /*follows_snapshots=*/false);
    }
    co_return result;
  }

 private:
  struct Snapshot {
    Peer source;
    proto::ReadSnapshotResponse page;
  };

  Task<Result<uint64_t>> write_file(uint64_t retention_seconds) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::MapVersionResponse retained,
                            co_await retain_data(retention_seconds, /*follows_snapshots=*/false));
    has_retention_ = true;
    const uint64_t completed_repair_id =
        cluster_.view.get_map()->namespace_repair().completed_repair_id();
    QFS_CO_RETURN_IF_ERROR(check_no_later_repair(completed_repair_id));
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_nodes(
        cluster_, kLeaderTimeout, [&](const NodeObservations& observations) {
          return choose_sources(observations, retained.map_version());
        }));
    QFS_CO_RETURN_IF_ERROR(co_await check_leases_migrated(cluster_.group_client, cluster_.view));
    QFS_CO_RETURN_IF_ERROR(co_await create_consistent_snapshots());
    proto::BackupHeader header;
    header.set_cluster_id(cluster_.view.get_map()->cluster_id());
    header.set_partition_count(snapshots_.size());
    header.set_creation_time_ns(cluster_.runtime.get_wall_time_ns());
    header.set_retention_seconds(retention_seconds);
    header.set_map_version(retained.map_version());
    header.set_backup_id(backup_id_);
    QFS_CO_RETURN_IF_ERROR(writer_.write_record(header));
    // New epochs may have started meanwhile, and the retention must cover their segments.
    QFS_CO_RETURN_IF_ERROR(co_await retain_data(retention_seconds, /*follows_snapshots=*/true));
    QFS_CO_RETURN_IF_ERROR(check_no_later_repair(completed_repair_id));
    // A snapshot expires when it is not read, so all are read at the same time.
    QFS_CO_RETURN_IF_ERROR(co_await run_step(&BackupCreation::copy_snapshot));
    QFS_CO_RETURN_IF_ERROR(reference_check_.check_references());
    QFS_CO_ASSIGN_OR_RETURN(const proto::DeletionConstraints constraints,
                            co_await query_partition(cluster_.group_client, kControllerGroupId,
                                                     kGetDeletionConstraints));
    if (is_backup_retained(constraints.backup_retention(), backup_id_)) co_return writer_.finish();
    co_return make_error(ErrorCode::kConflict, "the retention ended while the snapshots were read");
  }

  // A restore would allow removals although the backup's link counts may be wrong.
  Result<void> check_no_later_repair(uint64_t completed_repair_id) const {
    if (cluster_.view.get_map()->namespace_repair().repair_id() == completed_repair_id) return {};
    return make_error(ErrorCode::kUnavailable,
                      "`quorumfs admin recover` has not corrected the link counts");
  }

  Task<Result<proto::MapVersionResponse>> retain_data(uint64_t retention_seconds,
                                                      bool follows_snapshots) {
    proto::RetainDataRequest request;
    request.set_backup_id(backup_id_);
    request.set_duration_seconds(retention_seconds);
    request.set_follows_snapshots(follows_snapshots);
    return change_cluster_map(cluster_, kRetainData, request);
  }

  Task<Result<void>> run_step(Task<Result<void>> (BackupCreation::*step)(PartitionId)) {
    co_return co_await run_for_all_partitions(cluster_.view, std::bind_front(step, this));
  }

  // A leader with an older map would not know that it must retain data.
  Result<void> choose_sources(const NodeObservations& observations, uint64_t min_map_version) {
    for (PartitionId id = 0; id < snapshots_.size(); ++id) {
      auto replicas = list_reachable_replicas(cluster_.view, id, observations);
      const bool has_informed_leader = std::ranges::any_of(replicas, [&](const auto& replica) {
        return replica.status.role() == "leader" &&
               observations.at(replica.peer.node_id).status->map_version() >= min_map_version;
      });
      if (!has_informed_leader) {
        return make_error(ErrorCode::kUnavailable, "partition {} has no leader with map version {}",
                          id, min_map_version);
      }
      std::ranges::shuffle(replicas, cluster_.runtime.get_random_engine());
      snapshots_[id].source =
          std::ranges::min(replicas, {}, [&](const ReachableReplica& replica) {
            return std::pair(replica.is_slow, replica.status.role() != "follower");
          }).peer;
    }
    return {};
  }

  // If no partition has committed anything between its snapshot and the creation of the last
  // snapshot, all had their states at that instant. The pause only makes that likely.
  Task<Result<void>> create_consistent_snapshots() {
    pause_deadline_ = cluster_.get_deadline(kPauseDuration);
    Result<void> result = co_await run_step(&BackupCreation::pause_partition);
    if (result) result = co_await run_step(&BackupCreation::create_snapshot);
    const Result<void> resumed = co_await run_step(&BackupCreation::resume_partition);
    co_return result ? resumed : result;
  }

  Task<Result<void>> pause_partition(PartitionId id) {
    proto::PauseProposalsRequest request;
    request.set_duration_ms(kPauseDuration / 1ms);
    QFS_CO_RETURN_IF_ERROR(co_await cluster_.group_client.call(
        id, kPauseProposals, request, pause_deadline_, {.is_long_running = true}));
    co_return {};
  }

  Task<Result<void>> create_snapshot(PartitionId id) {
    proto::ReadSnapshotRequest request;
    request.set_group_id(id);
    request.set_is_linearizable(true);
    QFS_CO_ASSIGN_OR_RETURN(snapshots_[id].page, co_await cluster_.rpc_client.call(
                                                     snapshots_[id].source, kReadSnapshot, request,
                                                     pause_deadline_ + kResumeTimeout));
    co_return {};
  }

  Task<Result<void>> resume_partition(PartitionId id) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::PauseProposalsResponse response,
                            co_await cluster_.group_client.call(
                                id, kPauseProposals, {}, cluster_.get_deadline(kResumeTimeout),
                                {.is_long_running = true}));
    if (response.last_index() == snapshots_[id].page.metadata().last_index()) co_return {};
    co_return make_error(ErrorCode::kConflict, "partition {} changed during the pause", id);
  }

  Task<Result<void>> copy_snapshot(PartitionId id) {
    auto& [source, response] = snapshots_[id];
    for (uint64_t page_index = 0;; ++page_index) {
      proto::BackupPage page;
      page.set_partition_id(id);
      page.set_page_index(page_index);
      proto::KeyValueRecordList list;
      if (!list.ParseFromString(response.encoded_records())) {
        co_return make_error(ErrorCode::kProtocolError,
                             "page_index={} of partition {} is malformed", page_index, id);
      }
      reference_check_.add_page(list);
      page.mutable_records()->Swap(list.mutable_records());
      page.set_is_last(response.next_key().empty());
      page.set_last_index(response.metadata().last_index());
      QFS_CO_RETURN_IF_ERROR(writer_.write_record(page));
      if (page.is_last()) co_return {};

      proto::ReadSnapshotRequest request;
      request.set_group_id(id);
      request.set_snapshot_id(response.snapshot_id());
      request.set_start_key(response.next_key());
      QFS_CO_ASSIGN_OR_RETURN(response,
                              co_await cluster_.rpc_client.call(
                                  source, kReadSnapshot, request,
                                  cluster_.get_deadline(kRecoveryRequestTimeout), Lane::kBulk));
    }
  }

  Task<Result<void>> release_snapshot(PartitionId id) {
    const auto& [source, page] = snapshots_[id];
    if (page.next_key().empty()) co_return {};
    proto::ReleaseSnapshotRequest request;
    request.set_snapshot_id(page.snapshot_id());
    QFS_CO_RETURN_IF_ERROR(co_await cluster_.rpc_client.call(
        source, kReleaseSnapshot, request, cluster_.get_deadline(kResumeTimeout)));
    co_return {};
  }

  AdminContext& cluster_;
  BackupWriter& writer_;
  std::vector<Snapshot> snapshots_;
  BackupReferenceCheck reference_check_;
  Deadline pause_deadline_;
  const uint64_t backup_id_ = cluster_.runtime.get_random() | 1;
  bool has_retention_ = false;
};

}  // namespace

Task<Result<uint64_t>> create_backup(AdminContext& cluster, std::string path,
                                     uint64_t retention_seconds) {
  for (int attempt = 1;; ++attempt) {
    QFS_CO_ASSIGN_OR_RETURN(const std::unique_ptr<BackupWriter> writer, BackupWriter::create(path));
    const Result<uint64_t> result =
        co_await BackupCreation(cluster, *writer).run(retention_seconds);
    if (result || writer->has_failed() || has_error(result, ErrorCode::kInvalidArgument))
      co_return result;
    if (attempt == kMaxRecoveryAttemptCount) {
      co_return make_error(result.error().code, "no consistent snapshot in {} attempts: {}",
                           attempt, result.error().message);
    }
    cluster.report_progress("Starting again: {}", result.error().message);
    co_await cluster.runtime.sleep_for(kRetryDelay);
  }
}

}  // namespace quorumfs
