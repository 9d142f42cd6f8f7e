#include "admin/recovery/link_count_repair.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include "admin/group_replicas.h"
#include "admin/procedure_resumer.h"
#include "admin/recovery/correction_plan.h"
#include "admin/recovery/orphaned_branches.h"
#include "admin/recovery/stray_inodes.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/operations/partition_check.h"
#include "maintenance/operations/volume_check.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"
#include "protocol/repair_methods.h"
#include "protocol/snapshot_methods.h"
#include "replication/lineage.h"

namespace quorumfs {
namespace {

constexpr int kScanAttemptCount = 3;
// Bounds the memory, because the repair can run on a node.
constexpr size_t kConcurrentScanCount = 4;
constexpr size_t kConcurrentCorrectionCount = 32;
// Until its directory is corrected, a new inode gets the volume of an undone conversion too.
constexpr int kMaxReversalPassCount = 3;
// Directories and then their files need one pass each, and both again for those created meanwhile.
constexpr int kMaxStrayPassCount = 8;

// The result is above the ids in the map, and differs from that of a concurrent command.
uint64_t make_repair_id(AdminContext& cluster) {
  return make_lineage(cluster.view.get_map()->version() + 1, cluster.runtime.get_random());
}

Task<Result<void>> complete_repair(AdminContext& cluster, proto::NamespaceRepairState state) {
  state.set_completed_repair_id(state.repair_id());
  QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kUpdateNamespaceRepair, state));
  // Otherwise a leader refuses removals until it has the new map.
  std::ignore = co_await distribute_repair_state(cluster, state, kRepairStateTimeout);
  co_return {};
}

class NamespaceRepair {
 public:
  explicit NamespaceRepair(AdminContext& cluster) : cluster_(cluster) {}

  Task<Result<void>> run(PartitionId partition_id) {
    QFS_CO_ASSIGN_OR_RETURN(std::set<PartitionId> read_only_ids,
                            co_await list_read_only_partitions(
                                cluster_, list_all_partitions(*cluster_.view.get_map())));
    if (!read_only_ids.empty()) {
      QFS_CO_RETURN_IF_ERROR(co_await wait_until_writable(cluster_, read_only_ids));
      QFS_CO_ASSIGN_OR_RETURN(read_only_ids,
                              co_await list_read_only_partitions(cluster_, read_only_ids));
    }
    state_.set_repair_id(make_repair_id(cluster_));
    state_.set_partition_id(partition_id);
    QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster_, kUpdateNamespaceRepair, state_));
    statuses_.resize(cluster_.view.get_map()->partition_count());
    if (read_only_ids.empty()) {
      QFS_CO_RETURN_IF_ERROR(co_await correct_all_inodes());
    } else {
      QFS_CO_RETURN_IF_ERROR(co_await check_no_correction_needed(*read_only_ids.begin()));
    }
    co_return co_await complete_repair(cluster_, state_);
  }

 private:
  Task<Result<void>> correct_all_inodes() {
    QFS_CO_RETURN_IF_ERROR(
        co_await distribute_repair_state(cluster_, state_, kRecoveryRequestTimeout));
    QFS_CO_RETURN_IF_ERROR(co_await fetch_statuses());
    // This waits for every transaction that has started. Only creations start afterwards, so the
    // names of the inodes below each inode_id_limit are constant during the scan.
    QFS_CO_RETURN_IF_ERROR(co_await abort_orphaned_branches(cluster_));
    QFS_CO_ASSIGN_OR_RETURN(CorrectionPlan plan, co_await scan_and_plan_corrections());
    for (int pass_index = 0; pass_index < kMaxReversalPassCount; ++pass_index) {
      QFS_CO_ASSIGN_OR_RETURN(const auto enclosing_ids, co_await prepare_reversals());
      if (enclosing_ids.empty()) break;
      QFS_CO_RETURN_IF_ERROR(co_await run_until_error(
          statuses_.size(), kConcurrentScanCount,
          [&](size_t id) { return reverse_conversions(id, enclosing_ids); }));
      for (const auto& [volume_id, enclosing_id] : enclosing_ids)
        cluster_.report_progress("The conversion of {} to a volume was undone.",
                                 names_.get_path(volume_id));
      QFS_CO_ASSIGN_OR_RETURN(plan, co_await scan_and_plan_corrections());
    }
    QFS_CO_RETURN_IF_ERROR(co_await apply_corrections(plan));
    if (has_created_root_) {
      // The new root needs a name or a parent.
      QFS_CO_ASSIGN_OR_RETURN(const CorrectionPlan root_plan, co_await scan_and_plan_corrections());
      QFS_CO_RETURN_IF_ERROR(co_await apply_corrections(root_plan));
    }
    co_return co_await correct_volumes(/*have_names_changed=*/!plan.empty());
  }

  // Maps each volume that has inodes, but whose root is an ordinary directory again, to the volume
  // of that directory.
  std::map<VolumeId, VolumeId> find_undone_conversions() const {
    std::map<VolumeId, VolumeId> enclosing_ids;
    if (!cluster_.view.check_feature(kCorrectionsFeature)) return enclosing_ids;
    const NamespaceCheck::InodeStates& inodes = names_.get_inodes();
    for (const auto& [inode_id, state] : inodes) {
      if (!state.inode || state.inode->link_count == 0) continue;
      const VolumeId volume_id = state.inode->volume_id;
      const auto root = inodes.find(get_volume_root_id(volume_id));
      if (root != inodes.end() && root->second.inode && root->second.inode->volume_id != volume_id)
        enclosing_ids[volume_id] = root->second.inode->volume_id;
    }
    return enclosing_ids;
  }

  Task<Result<proto::VolumeList>> fetch_catalog() {
    return query_partition(cluster_.group_client, kCatalogPartitionId, kListVolumes);
  }

  Task<Result<proto::SnapshotList>> fetch_snapshots(VolumeId volume_id) {
    proto::ListSnapshotsRequest request;
    request.set_volume_id(volume_id);
    return query_partition(cluster_.group_client, kCatalogPartitionId, kListSnapshots, request);
  }

  // Includes the snapshots that are being taken.
  Task<Result<bool>> has_snapshots(VolumeId volume_id) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list, co_await fetch_snapshots(volume_id));
    co_return !list.snapshots().empty() || list.unfinished_count() > 0;
  }

  // Neither volume takes a snapshot until correct_volumes() corrects or erases this record.
  Task<Result<proto::CorrectNamespaceResponse>> prevent_snapshots(VolumeId volume_id,
                                                                  VolumeId enclosing_id) {
    proto::CorrectNamespaceRequest request;
    *request.mutable_state() = state_;
    request.set_inode_id(volume_id);
    request.mutable_catalog_change()->set_volume_id(volume_id);
    request.mutable_catalog_change()->set_parent_volume_id(enclosing_id);
    request.mutable_catalog_change()->set_is_converting(true);
    co_return co_await send_correction(kRootInodeId, request);
  }

  Task<Result<void>> set_volume(InodeId inode_id, VolumeId volume_id) {
    proto::CorrectNamespaceRequest request;
    *request.mutable_state() = state_;
    request.set_inode_id(inode_id);
    request.set_volume_id(volume_id);
    QFS_CO_RETURN_IF_ERROR(co_await send_correction(inode_id, request));
    co_return {};
  }

  std::map<VolumeId, StrayInodes> find_correctable_strays() const {
    if (!cluster_.view.check_feature(kCorrectionsFeature)) return {};
    return find_stray_inodes(names_.get_inodes());
  }

  // Gives them their directory's volume. As in prepare_reversals(), neither may have snapshots.
  Task<Result<void>> correct_stray_inodes() {
    std::set<VolumeId> skipped_ids;
    for (int pass_index = 0; pass_index < kMaxStrayPassCount; ++pass_index) {
      bool has_corrected_inodes = false;
      for (const auto& [volume_id, strays] : find_correctable_strays()) {
        if (skipped_ids.contains(volume_id)) continue;
        const VolumeId enclosing_id = strays.enclosing_volume_id;
        QFS_CO_RETURN_IF_ERROR(co_await prevent_snapshots(volume_id, enclosing_id));
        QFS_CO_ASSIGN_OR_RETURN(const bool has_own_snapshots, co_await has_snapshots(volume_id));
        QFS_CO_ASSIGN_OR_RETURN(const bool has_enclosing_snapshots,
                                co_await has_snapshots(enclosing_id));
        const std::string description = fmt::format(
            "{} inodes of the volume {}, such as {}, are outside its tree", strays.inode_ids.size(),
            names_.get_path(volume_id), names_.get_path(strays.inode_ids.front()));
        if (has_own_snapshots || has_enclosing_snapshots) {
          skipped_ids.insert(volume_id);
          cluster_.report_progress(
              "{}. Move them there, or delete the snapshots of both volumes and repeat this "
              "command.",
              description);
          continue;
        }
        const std::vector<InodeId>& inode_ids = strays.inode_ids;
        QFS_CO_RETURN_IF_ERROR(co_await run_until_error(
            inode_ids.size(), kConcurrentCorrectionCount,
            [&](size_t index) { return set_volume(inode_ids[index], enclosing_id); }));
        cluster_.report_progress("Corrected: {}.", description);
        has_corrected_inodes = true;
      }
      if (!has_corrected_inodes) break;
      QFS_CO_RETURN_IF_ERROR(co_await scan_names());
    }
    co_return {};
  }

  // Returns those of find_undone_conversions() where neither volume has snapshots. The inodes have
  // preserved no versions for the enclosing volume's, and would show later changes there. Their own
  // volume's snapshots would lose them.
  Task<Result<std::map<VolumeId, VolumeId>>> prepare_reversals() {
    std::map<VolumeId, VolumeId> enclosing_ids;
    for (const auto& [volume_id, enclosing_id] : find_undone_conversions()) {
      QFS_CO_RETURN_IF_ERROR(co_await prevent_snapshots(volume_id, enclosing_id));
      QFS_CO_ASSIGN_OR_RETURN(const bool has_own_snapshots, co_await has_snapshots(volume_id));
      QFS_CO_ASSIGN_OR_RETURN(const bool has_enclosing_snapshots,
                              co_await has_snapshots(enclosing_id));
      if (has_own_snapshots) {
        retained_volume_ids_.insert(volume_id);
        cluster_.report_progress(
            "The conversion of {0} to a volume is partly undone, and that volume has snapshots. "
            "The enclosing volume takes no snapshots until you {1}run "
            "`quorumfs volume create --existing {0}`.",
            names_.get_path(volume_id),
            has_enclosing_snapshots ? "delete its existing ones and " : "");
      } else if (!has_enclosing_snapshots) {
        enclosing_ids[volume_id] = enclosing_id;
      } else {
        cluster_.report_progress(
            "The conversion of {} to a volume is partly undone. Delete the snapshots of the "
            "enclosing volume, and repeat this command.",
            names_.get_path(volume_id));
      }
    }
    co_return enclosing_ids;
  }

  // `names_` lacks most files, so this scans the partition again.
  Task<Result<void>> reverse_conversions(PartitionId partition_id,
                                         const std::map<VolumeId, VolumeId>& enclosing_ids) {
    proto::ScanInodesRequest scan;
    scan.set_limit(kMaxPageLength);
    while (true) {
      QFS_CO_ASSIGN_OR_RETURN(
          const proto::ScanInodesResponse page,
          co_await query_partition(cluster_.group_client, partition_id, kScanInodes, scan));
      const auto reverse_conversion = [&](size_t index) -> Task<Result<void>> {
        const proto::InodeAttributes& inode = page.inodes(static_cast<int>(index));
        if (inode.link_count() == 0 || !enclosing_ids.contains(inode.volume_id())) co_return {};
        co_return co_await set_volume(inode.inode_id(), enclosing_ids.at(inode.volume_id()));
      };
      QFS_CO_RETURN_IF_ERROR(co_await run_until_error(
          page.inodes_size(), kConcurrentCorrectionCount, reverse_conversion));
      if (!page.has_more()) co_return {};
      scan.set_start_inode_id(page.inodes().rbegin()->inode_id() + 1);
    }
  }

  Task<Result<void>> apply_corrections(const CorrectionPlan& plan) {
    auto next_correction = plan.begin();
    const auto apply_next_correction = [&](size_t) {
      const auto& [inode_id, correction] = *next_correction++;
      return apply_correction(inode_id, correction);
    };
    co_return co_await run_until_error(plan.size(), kConcurrentCorrectionCount,
                                       apply_next_correction);
  }

  // Makes the catalog and the flags of the entries agree with the inodes.
  Task<Result<void>> correct_volumes(bool have_names_changed) {
    QFS_CO_ASSIGN_OR_RETURN(proto::VolumeList catalog, co_await fetch_catalog());
    const bool has_volumes =
        catalog.volumes_size() > 1 || !find_volume_problems(names_, catalog).empty();
    if (have_names_changed && has_volumes) QFS_CO_RETURN_IF_ERROR(co_await scan_names());
    QFS_CO_RETURN_IF_ERROR(co_await correct_stray_inodes());
    QFS_CO_ASSIGN_OR_RETURN(catalog, co_await fetch_catalog());
    for (VolumeProblem& problem : find_volume_problems(names_, catalog)) {
      if (!problem.correction) continue;
      *problem.correction->mutable_state() = state_;
      problem.correction->set_inode_id(problem.inode_id);
      if (problem.correction->catalog_change().erases_record()) {
        if (retained_volume_ids_.contains(problem.inode_id)) continue;
        QFS_CO_RETURN_IF_ERROR(co_await plan_snapshot_deletion(*problem.correction));
      }
      QFS_CO_RETURN_IF_ERROR(
          co_await send_correction(problem.routing_inode_id, *problem.correction));
      cluster_.report_progress("Corrected: {}.", problem.description);
    }
    co_return {};
  }

  // `erasure` is that of a volume's record. Once the volume has no directory, no path leads to its
  // snapshots, and no command could release or delete them.
  Task<Result<void>> plan_snapshot_deletion(proto::CorrectNamespaceRequest& erasure) {
    const VolumeId volume_id = erasure.catalog_change().volume_id();
    const bool has_inodes = std::ranges::any_of(names_.get_inodes(), [&](const auto& element) {
      const auto& inode = element.second.inode;
      return inode && inode->link_count > 0 && inode->volume_id == volume_id;
    });
    if (has_inodes || !cluster_.view.check_feature(kCorrectionsFeature)) co_return {};
    erasure.set_deletes_snapshots(true);
    QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list, co_await fetch_snapshots(volume_id));
    for (const proto::SnapshotRecord& record : list.snapshots()) {
      cluster_.report_progress(
          "Deleting the snapshot \"{}\" with {} holders, because volume_id={} no longer exists.",
          absl::CHexEscape(record.name()), record.holders_size(), volume_id);
    }
    co_return {};
  }

  // A read-only partition can neither finish a transaction nor be corrected.
  Task<Result<void>> check_no_correction_needed(PartitionId read_only_id) {
    QFS_CO_RETURN_IF_ERROR(co_await fetch_statuses());
    if (std::ranges::none_of(statuses_, &proto::NamespaceStatus::has_unfinished_transactions)) {
      QFS_CO_ASSIGN_OR_RETURN(const CorrectionPlan plan, co_await scan_and_plan_corrections());
      QFS_CO_ASSIGN_OR_RETURN(const proto::VolumeList catalog, co_await fetch_catalog());
      const auto has_correction = [](const VolumeProblem& problem) {
        return problem.correction.has_value();
      };
      if (plan.empty() && find_correctable_strays().empty() &&
          std::ranges::none_of(find_volume_problems(names_, catalog), has_correction))
        co_return {};
    }
    co_return make_error(ErrorCode::kUnavailable, "partition {} is read-only", read_only_id);
  }

  Task<Result<void>> fetch_statuses() {
    const auto fetch_status = [&](PartitionId id) -> Task<Result<void>> {
      QFS_CO_ASSIGN_OR_RETURN(statuses_[id], co_await cluster_.group_client.call(
                                                 id, kGetNamespaceStatus, {},
                                                 cluster_.get_deadline(kRecoveryRequestTimeout),
                                                 {.is_read_only = true}));
      co_return {};
    };
    co_return co_await run_for_first_partitions(statuses_.size(), fetch_status);
  }

  Task<Result<void>> scan_names() {
    names_ = {};
    const CheckSuspects suspects;
    std::atomic<uint64_t> scanned_inode_count = 0;
    const auto add_partition = [&](PartitionId id) -> Task<Result<void>> {
      QFS_CO_ASSIGN_OR_RETURN(
          PartitionFindings findings,
          co_await check_partition(cluster_.group_client, id, suspects, scanned_inode_count));
      names_.merge_inodes(std::move(findings.names), suspects.inode_ids);
      co_return {};
    };
    co_return co_await run_until_error(statuses_.size(), kConcurrentScanCount, add_partition);
  }

  Task<Result<CorrectionPlan>> scan_and_plan_corrections() {
    Result<void> scanned = co_await scan_names();
    for (int attempt = 1; !scanned && attempt < kScanAttemptCount; ++attempt) {
      scanned = co_await scan_names();
    }
    QFS_CO_RETURN_IF_ERROR(std::move(scanned));
    CorrectionPlan plan = plan_corrections(names_.get_inodes());
    std::erase_if(plan, [&](const auto& element) { return is_new_inode(element.first); });
    for (const auto& [inode_id, state] : names_.get_inodes()) {
      if (state.inode || is_new_inode(inode_id)) continue;
      QFS_CO_RETURN_IF_ERROR(co_await plan_unmatched_entries(inode_id, state, plan));
    }
    co_return plan;
  }

  bool is_new_inode(InodeId inode_id) const {
    return inode_id >= statuses_.at(get_inode_partition(inode_id)).inode_id_limit();
  }

  // The scan discards a file once it has found as many entries as links, so `state` has only the
  // further ones. The entries of a lost inode stay, so that `fsck` reports the loss.
  Task<Result<void>> plan_unmatched_entries(InodeId inode_id,
                                            const NamespaceCheck::InodeState& state,
                                            CorrectionPlan& plan) {
    proto::ScanInodesRequest request;
    request.set_start_inode_id(inode_id);
    request.set_limit(1);
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ScanInodesResponse page,
        co_await query_partition(cluster_.group_client, get_inode_partition(inode_id), kScanInodes,
                                 request));
    if (page.inodes().empty() || page.inodes(0).inode_id() != inode_id) co_return {};
    if (page.inodes(0).link_count() == 0) {
      plan[inode_id].surplus_entries = state.list_entries();
    } else {
      plan[inode_id].link_count = page.inodes(0).link_count() + state.entry_count;
    }
    co_return {};
  }

  bool is_root_lost(VolumeId volume_id) const {
    const auto root = names_.get_inodes().find(get_volume_root_id(volume_id));
    return (root == names_.get_inodes().end() || !root->second.inode) && !is_new_inode(volume_id);
  }

  // An orphan keeps its volume, so the snapshots of any other volume would lack its inode.
  VolumeId choose_orphan_volume(InodeId inode_id) const {
    const NamespaceCheck::InodeStates& inodes = names_.get_inodes();
    const VolumeId volume_id = inodes.at(inode_id).inode->volume_id;
    const auto root = inodes.find(volume_id);
    const bool has_root =
        root != inodes.end() && root->second.inode && root->second.inode->volume_id == volume_id;
    // In a cycle, or by an undone move, the volume's root can be in the orphan's own tree.
    std::set<InodeId> ancestor_ids;
    for (auto ancestor = root;
         ancestor != inodes.end() && ancestor_ids.insert(ancestor->first).second;)
      ancestor = inodes.find(ancestor->second.last_entry.directory_id);
    const bool is_usable = (has_root || is_root_lost(volume_id)) &&
                           !ancestor_ids.contains(inode_id) &&
                           cluster_.view.check_feature(kCorrectionsFeature);
    return is_usable ? volume_id : kRootVolumeId;
  }

  Task<Result<void>> apply_correction(InodeId inode_id, InodeCorrection correction) {
    proto::CorrectNamespaceRequest request;
    *request.mutable_state() = state_;
    request.set_inode_id(inode_id);
    for (const NamespaceCheck::EntryFields& entry : correction.surplus_entries) {
      request.mutable_surplus_entry()->set_directory_id(entry.directory_id);
      request.mutable_surplus_entry()->set_name(entry.name);
      QFS_CO_RETURN_IF_ERROR(co_await send_correction(entry.directory_id, request));
      cluster_.report_progress("Removed the surplus name \"{}\" of inode {} from {}.",
                               absl::CHexEscape(entry.name), inode_id,
                               names_.get_path(entry.directory_id));
    }
    if (correction.is_orphan) {
      request.set_orphan_file_type(correction.file_type);
      request.set_orphan_volume_id(choose_orphan_volume(inode_id));
      const InodeId root_id = get_volume_root_id(request.orphan_volume_id());
      QFS_CO_ASSIGN_OR_RETURN(const proto::CorrectNamespaceResponse response,
                              co_await send_correction(root_id, request));
      if (is_root_lost(request.orphan_volume_id())) {
        has_created_root_ = true;
        cluster_.report_progress("The root of volume_id={} was lost, and is a new directory.",
                                 request.orphan_volume_id());
      }
      if (S_ISDIR(correction.file_type)) correction.parent_id = response.orphan_directory_id();
      cluster_.report_progress("Inode {0} had no path, and is now {1}/{2}/{0}.", inode_id,
                               root_id == kRootInodeId ? "" : names_.get_path(root_id),
                               get_orphan_directory_name(state_.repair_id()));
    }
    if (correction.parent_id != 0) {
      request.set_parent_id(correction.parent_id);
      QFS_CO_RETURN_IF_ERROR(co_await send_correction(inode_id, request));
    }
    if (correction.link_count != 0) {
      request.set_link_count(correction.link_count);
      QFS_CO_RETURN_IF_ERROR(co_await send_correction(inode_id, request));
      cluster_.report_progress("Set the link count of {} (inode {}) to {}.",
                               names_.get_path(inode_id), inode_id, correction.link_count);
    }
    co_return {};
  }

  Task<Result<proto::CorrectNamespaceResponse>> send_correction(
      InodeId routing_inode_id, const proto::CorrectNamespaceRequest& request) {
    return cluster_.group_client.call(get_inode_partition(routing_inode_id), kCorrectNamespace,
                                      request, cluster_.get_deadline(kRecoveryRequestTimeout),
                                      {.is_long_running = true});
  }

  AdminContext& cluster_;
  proto::NamespaceRepairState state_;
  // By partition.
  std::vector<proto::NamespaceStatus> statuses_;
  NamespaceCheck names_;
  bool has_created_root_ = false;
  // Undone conversions whose volume has snapshots. Their records stay, as `converting`.
  std::set<VolumeId> retained_volume_ids_;
};

}  // namespace

Task<Result<void>> distribute_repair_state(AdminContext& cluster, proto::NamespaceRepairState state,
                                           Duration timeout,
                                           std::optional<PartitionId> skipped_id) {
  proto::CorrectNamespaceRequest request;
  *request.mutable_state() = std::move(state);
  const auto send_state = [&](PartitionId id) -> Task<Result<void>> {
    if (id == skipped_id) co_return {};
    QFS_CO_RETURN_IF_ERROR(co_await cluster.group_client.call(
        id, kCorrectNamespace, request, cluster.get_deadline(timeout), {.is_long_running = true}));
    co_return {};
  };
  co_return co_await run_for_all_partitions(cluster.view, send_state);
}

Task<Result<void>> repair_link_counts(AdminContext& cluster, PartitionId partition_id) {
  TaskScope scope(cluster.runtime);
  scope.spawn(postpone_procedure_takeover(cluster));
  co_return co_await NamespaceRepair(cluster).run(partition_id);
}

Task<Result<void>> skip_link_count_repair(AdminContext& cluster) {
  proto::NamespaceRepairState state;
  state.set_repair_id(make_repair_id(cluster));
  QFS_CO_RETURN_IF_ERROR(co_await complete_repair(cluster, state));
  cluster.report_progress("Names and link counts are not corrected. Run `quorumfs fsck`.");
  co_return {};
}

}  // namespace quorumfs
