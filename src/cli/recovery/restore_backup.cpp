#include <set>

#include "cli/recovery/backup.h"
#include "cli/recovery/backup_file.h"
#include "cli/recovery/group_replicas.h"
#include "controller/methods.h"
#include "io/run_all_to_completion.h"
#include "maintenance/partition_calls.h"
#include "metadata/command_codec.h"
#include "replication/methods.h"

namespace quorumfs {
namespace {

constexpr Duration kPollInterval = 100ms;

// Stages each partition on one of its members while the cluster runs. Only the switch needs the
// partitions suspended, so that an old and a restored partition never exchange messages. The
// controller removes no replica of a suspended partition, so an import that a replica move or a
// restart has ended is staged again after the suspension.
class BackupRestoration {
 public:
  BackupRestoration(ClusterConnection& cluster, std::string path)
      : cluster_(cluster),
        path_(std::move(path)),
        imports_(cluster.view.get_map()->partition_count()) {}

  Task<Result<void>> run(bool allows_expired) {
    QFS_CO_RETURN_IF_ERROR(co_await stage_missing_partitions());

    // An interrupted restore may have switched only some of the partitions.
    const bool was_suspended = cluster_.view.get_map()->are_partitions_suspended();
    Result<void> result = co_await prepare_switch(allows_expired);
    if (!result && !was_suspended && co_await resume_partitions()) co_return result;
    if (result) result = co_await switch_partitions();
    if (!result) {
      co_return make_error(result.error().code,
                           "{}; the partitions may stay suspended until a restore succeeds",
                           result.error().message);
    }
    co_return co_await run_for_all_partitions(
        cluster_.view, [this](PartitionId id) { return wait_for_locations(cluster_, id); });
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
    QFS_CO_RETURN_IF_ERROR(co_await suspend_partitions(0));
    for (int attempt = 1;; ++attempt) {
      const Result<void> confirmed = co_await confirm_imports();
      if (confirmed) break;
      if (attempt == kMaxRecoveryAttemptCount) co_return confirmed;
      fmt::print(stderr, "Staging again: {}\n", confirmed.error().message);
      QFS_CO_RETURN_IF_ERROR(co_await stage_missing_partitions());
    }
    // Suspended partitions delete no segment, so this result stays valid until the switch.
    co_return check_backup_usable(cluster_.loop, cluster_.view, *header_, allows_expired);
  }

  Task<Result<void>> switch_partitions() {
    QFS_CO_RETURN_IF_ERROR(co_await suspend_partitions(header_->map_version()));
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(
        cluster_.view, std::bind_front(&BackupRestoration::finish_import, this)));
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_nodes(&BackupRestoration::check_lineages));
    const NodeObservations observations = co_await survey_nodes(cluster_);
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(cluster_.view, [&](PartitionId id) {
      return promote_replicas(cluster_, id,
                              list_reachable_replicas(cluster_.view, id, observations));
    }));
    co_return co_await resume_partitions();
  }

  Task<Result<void>> suspend_partitions(uint64_t restored_map_version) {
    proto::SuspendPartitionsRequest request;
    request.set_is_suspended(true);
    request.set_restored_map_version(restored_map_version);
    QFS_CO_ASSIGN_OR_RETURN(suspension_,
                            co_await change_cluster_map(cluster_, kSuspendPartitions, request));
    co_return co_await wait_for_nodes(&BackupRestoration::check_suspension);
  }

  Task<Result<void>> resume_partitions() {
    QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster_, kSuspendPartitions, {}));
    co_return {};
  }

  // Returns the partitions that were not staged, each of which now has a new Import.
  Result<std::set<PartitionId>> choose_targets(const NodeObservations& observations) {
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
      imports_[id] = {.target = replicas.front()};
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

  // A request without records succeeds if the target still has the replica and the import.
  Task<Result<void>> confirm_imports() {
    std::vector<Task<Result<void>>> requests;
    requests.reserve(imports_.size());
    for (PartitionId id = 0; id < imports_.size(); ++id) {
      requests.push_back(send_import_request(id, {}));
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

  Task<Result<void>> wait_for_nodes(
      Result<void> (BackupRestoration::*check)(const NodeObservations&)) {
    const Deadline deadline = cluster_.get_deadline(kRecoveryRequestTimeout);
    while (true) {
      const Result<void> result = (this->*check)(co_await survey_nodes(cluster_));
      if (result || cluster_.loop.get_time() >= deadline) co_return result;
      co_await cluster_.loop.sleep_for(kPollInterval);
    }
  }

  Result<void> check_suspension(const NodeObservations& observations) {
    for (const auto& [node_id, observation] : observations) {
      if (observation.status && observation.status->map_version() < suspension_.map_version()) {
        return make_error(ErrorCode::kUnavailable, "{} does not receive the cluster map",
                          observation.status->node().name());
      }
    }
    return {};
  }

  // Until then, the leader of the old state could answer in place of the restored one.
  Result<void> check_lineages(const NodeObservations& observations) {
    for (PartitionId id = 0; id < imports_.size(); ++id) {
      const uint64_t old_lineage = imports_[id].target.status.lineage();
      for (const auto& replica : list_reachable_replicas(cluster_.view, id, observations)) {
        if (replica.status.lineage() > old_lineage || replica.status.last_index() == 0) continue;
        return make_error(ErrorCode::kUnavailable, "{} keeps the old state of partition {}",
                          replica.peer.address, id);
      }
    }
    return {};
  }

  Task<Result<void>> finish_import(PartitionId id) {
    proto::ImportGroupRequest request;
    request.set_is_last(true);
    request.set_last_index(imports_[id].last_index);
    request.set_first_command(
        encode_fence_command(suspension_.epoch(), /*discards_write_leases=*/true));
    return send_import_request(id, std::move(request));
  }

  ClusterConnection& cluster_;
  const std::string path_;
  std::optional<proto::BackupHeader> header_;
  std::vector<Import> imports_;
  proto::MapVersionResponse suspension_;
};

}  // namespace

Result<void> check_backup_usable(const Runtime& runtime, const ClusterView& view,
                                 const proto::BackupHeader& header, bool allows_expired) {
  const proto::ClusterMap& map = *view.get_map();
  if (header.cluster_id() != map.cluster_id() ||
      header.partition_count() != map.partition_count()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the backup is of cluster {:016x}, whose nodes hold its data; this is "
                      "cluster {:016x}",
                      header.cluster_id(), map.cluster_id());
  }
  if (allows_expired) return {};
  const proto::BackupRetention& retention = map.backup_retention();
  const Duration age(runtime.get_wall_time_ns() - header.creation_time_ns());
  if (retention.epoch() == 0 || header.map_version() < retention.start_version() ||
      std::cmp_greater_equal(age / 1s, header.retention_seconds())) {
    return make_error(ErrorCode::kNotPermitted,
                      "the retention of the backup has ended, so files that were deleted or "
                      "compacted since may be unreadable; --allow-expired accepts that");
  }
  for (const proto::VersionRange& range : retention.discarded_versions()) {
    if (header.map_version() < range.begin() || header.map_version() >= range.end()) continue;
    return make_error(ErrorCode::kNotPermitted,
                      "a restore has discarded the state of this backup, so data that was written "
                      "or compacted after the restored backup may be unreadable; --allow-expired "
                      "accepts that");
  }
  return {};
}

Task<Result<void>> restore_backup(ClusterConnection& cluster, std::string path,
                                  bool allows_expired) {
  BackupRestoration restoration(cluster, std::move(path));
  co_return co_await restoration.run(allows_expired);
}

}  // namespace quorumfs
