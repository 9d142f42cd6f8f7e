#include "admin/backup/backup.h"
#include "admin/backup/backup_completeness.h"
#include "admin/backup/backup_file.h"
#include "admin/backup/base_backup.h"
#include "admin/backup/page_difference.h"
#include "admin/group_replicas.h"
#include "admin/replica_snapshot.h"
#include "cluster/backup_retention.h"
#include "cluster/partition_counts.h"
#include "io/runtime/run_all_to_completion.h"
#include "maintenance/operations/backup_references.h"
#include "maintenance/operations/lease_migration_check.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"
#include "protocol/segment_methods.h"
#include "replication/record_digest.h"

namespace quorumfs {
namespace {

constexpr Duration kLeaderTimeout = 2s;
constexpr Duration kRetryDelay = 1s;

// One attempt, which fails if a leader changes during the pause or a source loses its replica.
class BackupCreation {
 public:
  // `base` is null for a full backup.
  BackupCreation(AdminContext& cluster, BackupWriter& writer, BaseBackup* base,
                 BackupOptions options)
      : cluster_(cluster), writer_(writer), base_(base), options_(std::move(options)) {}

  // Returns the size of the file.
  Task<Result<uint64_t>> run() {
    QFS_CO_RETURN_IF_ERROR(co_await remove_abandoned_backups());
    writer_.set_may_be_retained(true);
    const auto retained = co_await retain_data(/*follows_snapshots=*/false);
    if (has_error(retained, ErrorCode::kInvalidArgument)) writer_.set_may_be_retained(false);
    QFS_CO_RETURN_IF_ERROR(retained);
    const Result<uint64_t> result = co_await write_file(*retained);
    if (!result) {
      // Otherwise they expire.
      std::ignore = co_await run_step(&BackupCreation::release_snapshots);
      if (co_await release_data(backup_id_)) writer_.set_may_be_retained(false);
    }
    co_return result;
  }

 private:
  Task<Result<void>> remove_abandoned_backups() {
    for (const PartialFile& file : claim_abandoned_files(writer_.get_partial_file())) {
      QFS_CO_RETURN_IF_ERROR(co_await release_data(file.backup_id));
      if (std::remove(file.path.c_str()) == 0)
        cluster_.report_progress("Removed the unfinished backup {}", file.path);
    }
    co_return {};
  }

  Task<Result<uint64_t>> write_file(const proto::MapVersionResponse& retained) {
    // The other partitions are empty.
    snapshots_.resize(get_allocatable_partition_count(*cluster_.view.get_map()));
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
    header.set_retention_seconds(options_.retention_seconds);
    header.set_map_version(retained.map_version());
    header.set_backup_id(backup_id_);
    if (base_ != nullptr) base_->add_reference(header);
    QFS_CO_RETURN_IF_ERROR(writer_.write_record(header));
    // New epochs may have started meanwhile, and the retention must cover their segments.
    QFS_CO_RETURN_IF_ERROR(co_await retain_data(/*follows_snapshots=*/true));
    QFS_CO_RETURN_IF_ERROR(check_no_later_repair(completed_repair_id));
    if (get_allocatable_partition_count(*cluster_.view.get_map()) != snapshots_.size()) {
      co_return make_error(ErrorCode::kConflict, "partitions were added during the pause");
    }
    // A snapshot expires when it is not read, so all are read at the same time.
    QFS_CO_RETURN_IF_ERROR(co_await run_step(&BackupCreation::copy_partition));
    if (!options_.allows_incomplete) QFS_CO_RETURN_IF_ERROR(completeness_.check_complete());
    QFS_CO_RETURN_IF_ERROR(references_.check_references());
    QFS_CO_RETURN_IF_ERROR(co_await run_step(&BackupCreation::narrow_retention));
    QFS_CO_ASSIGN_OR_RETURN(const proto::DeletionConstraints constraints,
                            co_await query_partition(cluster_.group_client, kControllerGroupId,
                                                     kGetDeletionConstraints));
    if (base_ != nullptr) QFS_CO_RETURN_IF_ERROR(base_->check_exists());
    if (is_backup_retained(constraints.backup_retention(), backup_id_)) co_return writer_.finish();
    co_return make_error(ErrorCode::kConflict, "the retention ended while the snapshots were read");
  }

  // A restore would allow removals although the backup's link counts may be wrong.
  Result<void> check_no_later_repair(uint64_t completed_repair_id) const {
    if (cluster_.view.get_map()->namespace_repair().repair_id() == completed_repair_id) return {};
    return make_error(ErrorCode::kUnavailable,
                      "`quorumfs admin recover` has not corrected the link counts");
  }

  Task<Result<proto::MapVersionResponse>> retain_data(bool follows_snapshots) {
    proto::RetainDataRequest request;
    request.set_backup_id(backup_id_);
    request.set_duration_seconds(options_.retention_seconds);
    request.set_follows_snapshots(follows_snapshots);
    request.set_name(options_.name);
    request.set_creation_time_ns(cluster_.runtime.get_wall_time_ns());
    return change_cluster_map(cluster_, kRetainData, request);
  }

  Task<Result<proto::MapVersionResponse>> release_data(uint64_t backup_id) {
    proto::RetainDataRequest request;
    request.set_backup_id(backup_id);
    return change_cluster_map(cluster_, kRetainData, request);
  }

  Task<Result<void>> run_step(Task<Result<void>> (BackupCreation::*step)(PartitionId)) {
    co_return co_await run_for_first_partitions(snapshots_.size(), std::bind_front(step, this));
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
      std::erase_if(replicas, std::not_fn(&ReachableReplica::is_active_voter));
      if (replicas.size() == 1 && replicas[0].status.membership().voter_ids_size() > 1)
        return make_error(ErrorCode::kUnavailable, "no follower of partition {} answers", id);
      std::ranges::shuffle(replicas, cluster_.runtime.get_random_engine());
      std::ranges::sort(replicas, {}, [&](const ReachableReplica& replica) {
        return std::pair(replica.is_slow, replica.status.role() != "follower");
      });
      snapshots_[id].clear();
      using enum ReplicaSnapshot::Contents;
      snapshots_[id].emplace_back(cluster_, replicas[0].peer, id, kRecords);
      if (replicas.size() > 1)
        snapshots_[id].emplace_back(cluster_, replicas[1].peer, id, kDigestOnly);
    }
    return {};
  }

  // If no partition has committed anything between its snapshot and the creation of the last
  // snapshot, all had their states at that instant. The pause only makes that likely.
  Task<Result<void>> create_consistent_snapshots() {
    Result<void> result = co_await run_step(&BackupCreation::pause_partition);
    if (result) result = co_await run_step(&BackupCreation::create_snapshots);
    const Result<void> resumed = co_await run_step(&BackupCreation::resume_partition);
    co_return result ? resumed : result;
  }

  Task<Result<void>> pause_partition(PartitionId id) { return pause_group(cluster_, id); }

  Task<Result<void>> create_snapshots(PartitionId id) {
    return run_for_snapshots(snapshots_[id], &ReplicaSnapshot::read_next_page);
  }

  Task<Result<void>> resume_partition(PartitionId id) {
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t last_index, co_await resume_group(cluster_, id));
    for (const ReplicaSnapshot& snapshot : snapshots_[id]) {
      if (snapshot.get_last_index() != last_index)
        co_return make_error(ErrorCode::kConflict, "partition {} changed during the pause", id);
    }
    co_return {};
  }

  Task<Result<void>> copy_partition(PartitionId id) {
    ReplicaSnapshot& source = snapshots_[id].front();
    ReplicaSnapshot& digest_source = snapshots_[id].back();
    proto::RecordDigest written_digest;
    std::vector<Task<Result<void>>> reads;
    reads.push_back(write_pages(id, source, written_digest));
    if (&digest_source != &source) reads.push_back(digest_source.read_remaining_pages());
    QFS_CO_RETURN_IF_ERROR(co_await run_all_to_completion(std::move(reads)));
    if (is_same_digest(written_digest, digest_source.get_digest())) co_return {};
    co_return make_error(ErrorCode::kCorruption,
                         "the replicas of partition {} differ: {} has {} records, and {} has {}; "
                         "run `quorumfs admin verify-replicas`",
                         id, get_node_name(cluster_.view, source.get_node_id()),
                         written_digest.record_count(),
                         get_node_name(cluster_.view, digest_source.get_node_id()),
                         digest_source.get_digest().record_count());
  }

  Task<Result<void>> write_pages(PartitionId id, ReplicaSnapshot& source,
                                 proto::RecordDigest& written_digest) {
    BaseBackup::Page base_page;
    for (uint64_t page_index = 0;; ++page_index) {
      const proto::ReadSnapshotResponse& response = source.get_page();
      proto::BackupPage page;
      page.set_partition_id(id);
      page.set_page_index(page_index);
      proto::KeyValueRecordList list;
      if (response.has_known_records()) {
        list.Swap(&base_page.known_records);
      } else if (!list.ParseFromString(response.encoded_records())) {
        co_return make_error(ErrorCode::kProtocolError,
                             "page_index={} of partition {} is malformed", page_index, id);
      }
      references_.add_page(list.records());
      page.mutable_records()->Swap(list.mutable_records());
      page.set_is_last(response.next_key().empty());
      page.set_last_index(response.metadata().last_index());
      completeness_.add_page(page);
      for (const proto::KeyValueRecord& record : page.records())
        add_record_to_digest(record.key(), record.value(), written_digest);
      if (base_ != nullptr) subtract_base_page(page, base_page.contents, base_page.offset);
      QFS_CO_RETURN_IF_ERROR(writer_.write_record(page));
      if (page.is_last()) co_return {};
      if (base_ != nullptr) {
        QFS_CO_ASSIGN_OR_RETURN(base_page, base_->read_page(id, response.next_key()));
      }
      QFS_CO_RETURN_IF_ERROR(co_await source.read_limited_page(base_page.request));
    }
  }

  Task<Result<void>> narrow_retention(PartitionId id) {
    QFS_CO_RETURN_IF_ERROR(co_await call_partition(cluster_.group_client, id, kSetRetentionScope,
                                                   references_.make_scope(backup_id_, id)));
    co_return {};
  }

  Task<Result<void>> release_snapshots(PartitionId id) {
    return run_for_snapshots(snapshots_[id], &ReplicaSnapshot::release_snapshot);
  }

  AdminContext& cluster_;
  BackupWriter& writer_;
  BaseBackup* const base_;
  const BackupOptions options_;
  // Per partition: the source of the records, and then that of the digest, unless it has only
  // one voter.
  std::vector<std::vector<ReplicaSnapshot>> snapshots_;
  BackupReferences references_;
  BackupCompleteness completeness_;
  const uint64_t backup_id_ = writer_.get_partial_file().backup_id;
};

}  // namespace

Task<Result<uint64_t>> create_backup(AdminContext& cluster, std::string path,
                                     BackupOptions options) {
  const uint64_t cluster_id = cluster.view.get_map()->cluster_id();
  std::unique_ptr<BaseBackup> base;
  if (!options.base_path.empty()) {
    QFS_CO_ASSIGN_OR_RETURN(base, BaseBackup::open(options.base_path, path, cluster_id));
  }
  for (int attempt = 1;; ++attempt) {
    QFS_CO_ASSIGN_OR_RETURN(const std::unique_ptr<BackupWriter> writer,
                            BackupWriter::create(path, cluster_id, cluster.runtime.get_random() | 1,
                                                 /*is_incremental=*/base != nullptr));
    const Result<uint64_t> result =
        co_await BackupCreation(cluster, *writer, base.get(), options).run();
    if (result || writer->has_failed() || has_error(result, ErrorCode::kInvalidArgument) ||
        has_error(result, ErrorCode::kAlreadyExists))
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
