#include <set>

#include "admin/backup/backup.h"
#include "admin/backup/backup_file.h"
#include "admin/backup/restore_switch.h"
#include "admin/group_replicas.h"
#include "admin/partitions/empty_partition.h"
#include "admin/procedure_resumer.h"
#include "cluster/backup_retention.h"
#include "cluster/partition_counts.h"
#include "io/runtime/run_all_to_completion.h"
#include "maintenance/operations/backup_references.h"
#include "maintenance/partition_calls.h"
#include "metadata/segments/retention_scope_table.h"
#include "metadata/snapshots/snapshot_table.h"
#include "metadata/state/keys.h"
#include "protocol/controller_methods.h"
#include "protocol/replication_methods.h"
#include "replication/memory_group_store.h"

namespace quorumfs {
namespace {

// Stages each partition on one of its members while the cluster runs. Only the switch needs the
// partitions suspended, so that an old and a restored partition never exchange messages. The
// controller removes no replica of a suspended partition, so an import that a replica move or a
// restart has ended is staged again after the suspension.
class BackupRestoration {
 public:
  BackupRestoration(AdminContext& cluster, std::string path, SegmentIdsByOwner required_segments)
      : cluster_(cluster),
        path_(std::move(path)),
        required_segments_(std::move(required_segments)) {}

  Task<Result<void>> run(bool allows_expired) {
    QFS_CO_RETURN_IF_ERROR(co_await stage_missing_partitions());

    TaskScope scope(cluster_.runtime);
    scope.spawn(postpone_procedure_takeover(cluster_));
    Result<void> result = co_await prepare_switch(allows_expired);
    if (!result && co_await cancel_restore(cluster_, restore_id_)) co_return result;
    if (result) result = co_await switch_partitions();
    QFS_CO_RETURN_IF_ERROR(check_ownership());
    if (!result) {
      co_return make_error(result.error().code,
                           "{}; the partitions may stay suspended until a restore succeeds",
                           result.error().message);
    }
    result = co_await wait_until_writable(cluster_, list_all_partitions(*cluster_.view.get_map()));
    QFS_CO_RETURN_IF_ERROR(check_ownership());
    co_return result;
  }

 private:
  struct Import {
    ReachableReplica target;
    uint64_t import_id = 0;
    uint64_t last_index = 0;
    // Of the last request. No further page is sent after an error.
    Result<void> result;

    bool is_staged() const { return import_id != 0 && result; }
  };

  Task<Result<void>> prepare_switch(bool allows_expired) {
    QFS_CO_RETURN_IF_ERROR(co_await suspend_partitions(/*starts_switch=*/false));
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_map_on_nodes(cluster_, suspension_.map_version()));
    // Partitions may have been added before the suspension.
    if (imports_.size() < cluster_.view.get_map()->partition_count()) {
      QFS_CO_RETURN_IF_ERROR(co_await stage_missing_partitions());
    }
    for (int attempt = 1;; ++attempt) {
      const Result<void> confirmed = co_await confirm_imports();
      QFS_CO_RETURN_IF_ERROR(check_ownership());
      if (confirmed) break;
      if (attempt == kMaxRecoveryAttemptCount) co_return confirmed;
      cluster_.report_progress("Staging again: {}", confirmed.error().message);
      QFS_CO_RETURN_IF_ERROR(co_await stage_missing_partitions());
    }
    // Suspended partitions delete no segment, so these results stay valid until the switch.
    QFS_CO_RETURN_IF_ERROR(co_await check_backup_segments_exist(cluster_, required_segments_));
    co_return check_backup_usable(cluster_.runtime, cluster_.view, *header_, allows_expired);
  }

  Task<Result<void>> switch_partitions() {
    QFS_CO_RETURN_IF_ERROR(co_await suspend_partitions(/*starts_switch=*/true));
    co_return co_await finish_restore_switch(cluster_, restore_id_);
  }

  Task<Result<void>> suspend_partitions(bool starts_switch) {
    proto::SuspendPartitionsRequest request;
    request.set_is_suspended(true);
    request.set_restore_id(restore_id_);
    if (starts_switch) {
      request.set_restored_map_version(header_->map_version());
      request.set_restored_backup_id(header_->backup_id());
      for (const Import& import : imports_) {
        proto::StagedImport& staged = *request.add_staged_imports();
        staged.set_node_id(import.target.peer.node_id);
        staged.set_import_id(import.import_id);
        staged.set_last_index(import.last_index);
      }
    }
    QFS_CO_ASSIGN_OR_RETURN(suspension_,
                            co_await change_cluster_map(cluster_, kSuspendPartitions, request));
    co_return {};
  }

  // The controller and the replicas enforce the ownership. This only ends the command early.
  Result<void> check_ownership() const {
    const uint64_t owner_id = cluster_.view.get_map()->suspension_owner().restore_id();
    if (suspension_.map_version() == 0 || owner_id == restore_id_) return {};
    return make_error(ErrorCode::kConflict, "another `admin restore` has superseded this one");
  }

  // Returns the partitions that were not staged, each of which now has a new Import.
  Result<std::set<PartitionId>> choose_targets(const NodeObservations& observations) {
    imports_.resize(cluster_.view.get_map()->partition_count());
    std::set<PartitionId> partition_ids;
    for (PartitionId id = 0; id < imports_.size(); ++id) {
      if (imports_[id].is_staged()) continue;
      const auto replicas = list_reachable_replicas(cluster_.view, id, observations);
      if (replicas.empty()) {
        return make_error(ErrorCode::kUnavailable,
                          "no member of partition {} answers; the controller assigns a new one "
                          "once they are dead",
                          id);
      }
      imports_[id] = {.target = std::ranges::min(replicas, {}, &ReachableReplica::is_slow)};
      partition_ids.insert(id);
    }
    return partition_ids;
  }

  Task<Result<void>> send_import_request(PartitionId id, proto::ImportGroupRequest request) {
    Import& import = imports_[id];
    QFS_CO_RETURN_IF_ERROR(Result<void>(import.result));
    request.set_group_id(id);
    request.set_import_id(import.import_id);
    const Result<proto::ImportGroupResponse> response = co_await cluster_.rpc_client.call(
        import.target.peer, kImportGroup, request, cluster_.get_deadline(kRecoveryRequestTimeout),
        Lane::kBulk);
    import.result = response.map([&](const auto& value) { import.import_id = value.import_id(); });
    co_return import.result;
  }

  // Returns a request with the records that the backup lacks.
  proto::ImportGroupRequest make_final_records(PartitionId id) {
    proto::ImportGroupRequest request;
    // The backup precedes its own scope, and has the records of segments that the scope has freed.
    if (const uint64_t backup_id = header_->backup_id(); backup_id != 0) {
      proto::KeyValueRecord& record = *request.add_records();
      record.set_key(RetentionScopeTable::make_key(backup_id));
      record.set_value(references_.make_scope(backup_id, id).SerializeAsString());
    }
    if (id >= header_->partition_count()) {
      proto::PartitionHeader catalog_header;
      catalog_store_.get_record(keys::FixedKey(keys::kHeaderTag), catalog_header);
      const SnapshotTable snapshots(catalog_store_, catalog_header);
      add_empty_partition_records(id, {.snapshot_state = snapshots.make_initial_state()}, request);
    }
    return request;
  }

  void collect_catalog_records(const proto::BackupPage& page) {
    if (page.partition_id() != kCatalogPartitionId) return;
    for (const proto::KeyValueRecord& record : page.records()) {
      if (record.key().starts_with(keys::kHeaderTag) ||
          record.key().starts_with(keys::kSnapshotStateTag)) {
        catalog_store_.put(record.key(), record.value());
      }
    }
  }

  // Succeeds if each target still has the replica and the import.
  Task<Result<void>> confirm_imports() {
    std::vector<Task<Result<void>>> requests;
    requests.reserve(imports_.size());
    for (PartitionId id = 0; id < imports_.size(); ++id) {
      requests.push_back(send_import_request(id, make_final_records(id)));
    }
    return run_all_to_completion(std::move(requests));
  }

  // Sends consecutive pages at the same time, for as long as their partitions differ. The errors of
  // those requests are left to confirm_imports().
  Task<Result<void>> stage_missing_partitions() {
    QFS_CO_ASSIGN_OR_RETURN(BackupReader reader, BackupReader::open(path_));
    if (header_ && header_->SerializeAsString() != reader.get_header().SerializeAsString()) {
      co_return make_error(ErrorCode::kConflict, "{} was replaced during the restore", path_);
    }
    header_ = reader.get_header();
    QFS_CO_ASSIGN_OR_RETURN(const std::set<PartitionId> missing_ids,
                            choose_targets(co_await survey_nodes(cluster_)));
    QFS_CO_ASSIGN_OR_RETURN(std::optional<proto::BackupPage> page, reader.read_page());
    while (page) {
      std::vector<Task<Result<void>>> requests;
      for (std::set<PartitionId> ids; page && !ids.contains(page->partition_id());) {
        references_.add_page(page->records());
        collect_catalog_records(*page);
        if (const PartitionId id = page->partition_id(); missing_ids.contains(id)) {
          ids.insert(id);
          imports_[id].last_index = page->last_index();
          proto::ImportGroupRequest request;
          request.mutable_records()->Swap(page->mutable_records());
          requests.push_back(send_import_request(id, std::move(request)));
        }
        QFS_CO_ASSIGN_OR_RETURN(page, reader.read_page());
      }
      std::ignore = co_await run_all_to_completion(std::move(requests));
    }
    co_return {};
  }

  AdminContext& cluster_;
  const std::string path_;
  const SegmentIdsByOwner required_segments_;
  const uint64_t restore_id_ = cluster_.runtime.get_random() | 1;
  std::optional<proto::BackupHeader> header_;
  std::vector<Import> imports_;
  BackupReferences references_;
  // The header and the snapshot ids of kCatalogPartitionId.
  MemoryGroupStore catalog_store_;
  proto::MapVersionResponse suspension_;
};

// Backups of format version 1 share one record, and have no time of the retention clock. A wrong
// wall clock can make this true, which check_backup_segments_exist() makes harmless.
bool is_version_1_backup_retained(const Runtime& runtime, const proto::BackupRetention& retention,
                                  const proto::BackupHeader& header) {
  const Duration age(runtime.get_wall_time_ns() - header.creation_time_ns());
  return header.map_version() >= retention.start_version() &&
         std::cmp_less(age / 1s, header.retention_seconds()) &&
         std::ranges::none_of(
             retention.discarded_versions(), [&](const proto::VersionRange& range) {
               return header.map_version() >= range.begin() && header.map_version() < range.end();
             });
}

}  // namespace

Result<void> check_backup_usable(const Runtime& runtime, const ClusterView& view,
                                 const proto::BackupHeader& header, bool allows_expired) {
  const proto::ClusterMap& map = *view.get_map();
  if (header.cluster_id() != map.cluster_id()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the backup is of cluster {:016x}, whose nodes hold its data; this is "
                      "cluster {:016x}",
                      header.cluster_id(), map.cluster_id());
  }
  if (header.partition_count() > get_allocatable_partition_count(map)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the backup has {} partitions, and the cluster {}; run `quorumfs admin "
                      "partitions add` first",
                      header.partition_count(), get_allocatable_partition_count(map));
  }
  if (allows_expired) return {};
  const proto::BackupRetention& retention = map.backup_retention();
  if (is_backup_retained(retention, header.backup_id()) &&
      (header.backup_id() != 0 || is_version_1_backup_retained(runtime, retention, header))) {
    return {};
  }
  return make_error(ErrorCode::kNotPermitted,
                    "the retention of the backup has ended, or a restore has discarded its state, "
                    "so its files may be unreadable; --allow-expired accepts that");
}

Task<Result<void>> restore_backup(AdminContext& cluster, std::string path, bool allows_expired,
                                  SegmentIdsByOwner required_segments) {
  BackupRestoration restoration(cluster, std::move(path), std::move(required_segments));
  co_return co_await restoration.run(allows_expired);
}

}  // namespace quorumfs
