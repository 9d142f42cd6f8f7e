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
// partitions suspended, so that an old and a restored partition never exchange messages.
class BackupRestoration {
 public:
  explicit BackupRestoration(ClusterConnection& cluster)
      : cluster_(cluster), imports_(cluster.view.get_map()->partition_count()) {}

  Task<Result<void>> run(BackupReader& reader) {
    QFS_CO_RETURN_IF_ERROR(choose_targets(co_await survey_nodes(cluster_)));
    QFS_CO_RETURN_IF_ERROR(co_await stage_pages(reader));

    proto::SuspendPartitionsRequest request;
    request.set_is_suspended(true);
    QFS_CO_ASSIGN_OR_RETURN(suspension_,
                            co_await change_cluster_map(cluster_, kSuspendPartitions, request));
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_nodes(&BackupRestoration::check_suspension));
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(
        cluster_.view, std::bind_front(&BackupRestoration::finish_import, this)));
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_nodes(&BackupRestoration::check_lineages));
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(cluster_.view, [this](PartitionId id) {
      return promote_replicas(cluster_, id, imports_[id].replicas);
    }));
    request.set_is_suspended(false);
    QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster_, kSuspendPartitions, request));
    co_return {};
  }

 private:
  struct Import {
    // The first one receives the records.
    std::vector<ReachableReplica> replicas;
    uint64_t import_id = 0;
    uint64_t last_index = 0;
  };

  Result<void> choose_targets(const NodeObservations& observations) {
    for (PartitionId id = 0; id < imports_.size(); ++id) {
      imports_[id].replicas = list_reachable_replicas(cluster_.view, id, observations);
      if (imports_[id].replicas.empty()) {
        return make_error(ErrorCode::kUnavailable,
                          "no member of partition {} answers; the controller assigns a new one "
                          "once they are dead",
                          id);
      }
    }
    return {};
  }

  Task<Result<void>> send_import_request(PartitionId id, proto::ImportGroupRequest request) {
    request.set_group_id(id);
    request.set_import_id(imports_[id].import_id);
    QFS_CO_ASSIGN_OR_RETURN(const proto::ImportGroupResponse response,
                            co_await cluster_.rpc_client.call(
                                imports_[id].replicas.front().peer, kImportGroup, request,
                                cluster_.get_deadline(kRecoveryRequestTimeout), Lane::kBulk));
    imports_[id].import_id = response.import_id();
    co_return {};
  }

  // Sends consecutive pages at the same time, for as long as their partitions differ.
  Task<Result<void>> stage_pages(BackupReader& reader) {
    QFS_CO_ASSIGN_OR_RETURN(std::optional<proto::BackupPage> page, reader.read_page());
    while (page) {
      std::vector<Task<Result<void>>> requests;
      for (std::set<PartitionId> ids; page && ids.insert(page->partition_id()).second;) {
        imports_[page->partition_id()].last_index = page->last_index();
        proto::ImportGroupRequest request;
        request.mutable_records()->Swap(page->mutable_records());
        requests.push_back(send_import_request(page->partition_id(), std::move(request)));
        QFS_CO_ASSIGN_OR_RETURN(page, reader.read_page());
      }
      QFS_CO_RETURN_IF_ERROR(co_await run_all_to_completion(std::move(requests)));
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
      const uint64_t old_lineage = imports_[id].replicas.front().status.lineage();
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
    request.set_first_command(encode_fence_command(suspension_.epoch()));
    return send_import_request(id, std::move(request));
  }

  ClusterConnection& cluster_;
  std::vector<Import> imports_;
  proto::MapVersionResponse suspension_;
};

}  // namespace

Task<Result<void>> restore_backup(ClusterConnection& cluster, std::string path) {
  QFS_CO_ASSIGN_OR_RETURN(BackupReader reader, BackupReader::open(path));
  const proto::ClusterMap& map = *cluster.view.get_map();
  const proto::BackupHeader& header = reader.get_header();
  if (header.cluster_id() != map.cluster_id() ||
      header.partition_count() != map.partition_count()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{} is a backup of cluster {:016x}, whose nodes hold its data; this is "
                         "cluster {:016x}",
                         path, header.cluster_id(), map.cluster_id());
  }
  BackupRestoration restoration(cluster);
  co_return co_await restoration.run(reader);
}

}  // namespace quorumfs
