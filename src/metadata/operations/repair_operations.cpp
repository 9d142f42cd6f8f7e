#include "metadata/operations/repair_operations.h"

#include <sys/stat.h>

#include "cluster/namespace_repair_state.h"
#include "metadata/operations/operation.h"
#include "protocol/repair_methods.h"

namespace quorumfs {
namespace {

using Request = proto::CorrectNamespaceRequest;
using Step = proto::TransactionStep;

// Returns a step that has the present entry as `old_entry`.
// Errors: kUnavailable if a creation has locked the entry.
Result<Step> read_entry_step(const PartitionTables& tables, InodeId directory_id,
                             const std::string& name) {
  const std::string key = keys::make_entry_key(directory_id, name);
  if (tables.key_locks.find_lock(key) != nullptr) {
    return make_entry_error(ErrorCode::kUnavailable, directory_id, name, "is locked");
  }
  Step step;
  step.set_inode_id(directory_id);
  step.set_name(name);
  if (!tables.store.get_record(key, *step.mutable_old_entry())) step.clear_old_entry();
  return step;
}

Result<void> apply_entry_step(PartitionTables& tables, const Step& step, int64_t time_ns) {
  InodeUpdate directory(tables, step.inode_id());
  QFS_RETURN_IF_ERROR(check_directory(directory.find_record(), step.inode_id()));
  directory.replace_entry(step, time_ns, tables.header.cut_id());
  return {};
}

// Only root may enter it, because the directories that protected the orphans are unknown.
proto::InodeAttributes make_private_directory(VolumeId volume_id, InodeId parent_id,
                                              int64_t time_ns) {
  auto attributes = make_initial_attributes(S_IFDIR | S_IRWXU, parent_id, time_ns);
  attributes.set_volume_id(volume_id);
  return attributes;
}

// Also creates the volume's root if a recovery has lost it. A later correction sets its parent.
Result<InodeId> find_or_create_orphan_directory(PartitionTables& tables, VolumeId volume_id,
                                                uint64_t repair_id, int64_t time_ns) {
  const InodeId root_id = get_volume_root_id(volume_id);
  proto::InodeRecord buffer;
  if (tables.inodes.find_inode(root_id, buffer) == nullptr &&
      tables.inodes.is_known_gone({root_id, 0})) {
    InodeUpdate::create_inode(tables, make_private_directory(volume_id, kRootInodeId, time_ns),
                              root_id);
  }
  QFS_RETURN_IF_ERROR(check_directory(tables.inodes.find_inode(root_id, buffer), root_id));
  QFS_ASSIGN_OR_RETURN(Step step,
                       read_entry_step(tables, root_id, get_orphan_directory_name(repair_id)));
  if (step.has_old_entry()) return step.old_entry().inode_id();
  const InodeId directory_id =
      InodeUpdate::create_inode(tables, make_private_directory(volume_id, root_id, time_ns))
          .get_inode_id();
  step.mutable_new_entry()->set_inode_id(directory_id);
  step.mutable_new_entry()->set_file_type(S_IFDIR);
  QFS_RETURN_IF_ERROR(apply_entry_step(tables, step, time_ns));
  return directory_id;
}

// Returns the id of the orphan directory.
Result<InodeId> add_orphan_entry(PartitionTables& tables, const Request& request, int64_t time_ns) {
  QFS_ASSIGN_OR_RETURN(const InodeId directory_id,
                       find_or_create_orphan_directory(tables, request.orphan_volume_id(),
                                                       request.state().repair_id(), time_ns));
  QFS_ASSIGN_OR_RETURN(Step step,
                       read_entry_step(tables, directory_id, std::to_string(request.inode_id())));
  if (step.has_old_entry() && step.old_entry().inode_id() != request.inode_id()) {
    return make_entry_error(ErrorCode::kAlreadyExists, directory_id, step.name(), "exists");
  }
  step.mutable_new_entry()->set_inode_id(request.inode_id());
  step.mutable_new_entry()->set_file_type(request.orphan_file_type());
  QFS_RETURN_IF_ERROR(apply_entry_step(tables, step, time_ns));
  return directory_id;
}

Result<void> remove_surplus_entry(PartitionTables& tables, const Request& request,
                                  int64_t time_ns) {
  const proto::SurplusEntry& entry = request.surplus_entry();
  QFS_ASSIGN_OR_RETURN(const Step step,
                       read_entry_step(tables, entry.directory_id(), entry.name()));
  if (step.old_entry().inode_id() != request.inode_id()) return {};
  return apply_entry_step(tables, step, time_ns);
}

Result<void> set_volume_root_flag(PartitionTables& tables, const Request& request,
                                  int64_t time_ns) {
  const proto::VolumeRootFlag& flag = request.volume_root_flag();
  QFS_ASSIGN_OR_RETURN(Step step, read_entry_step(tables, flag.directory_id(), flag.name()));
  if (!step.has_old_entry() || step.old_entry().inode_id() != request.inode_id()) return {};
  *step.mutable_new_entry() = step.old_entry();
  step.mutable_new_entry()->set_is_volume_root(flag.is_volume_root());
  return apply_entry_step(tables, step, time_ns);
}

Result<void> correct_inode(PartitionTables& tables, const Request& request, int64_t time_ns) {
  InodeUpdate inode(tables, request.inode_id());
  QFS_RETURN_IF_ERROR(check_writable(inode.find_record(), request.inode_id(), 0));
  if (request.has_volume_id()) {
    // As in a conversion, the ctime stays and no version is preserved.
    proto::InodeAttributes& attributes = *inode.change_internal_state().mutable_attributes();
    attributes.set_volume_id(request.volume_id());
    attributes.clear_is_converting();
    return {};
  }
  proto::InodeAttributes& attributes = inode.change_attributes(time_ns);
  if (request.has_link_count()) attributes.set_link_count(request.link_count());
  if (request.has_parent_id()) attributes.set_parent_id(request.parent_id());
  return {};
}

}  // namespace

void add_repair_state(const proto::ClusterMap& map, proto::PartitionCommand& command) {
  if (!map.has_namespace_repair()) return;
  *command.mutable_namespace_repair() = map.namespace_repair();
}

Result<void> check_repair_allows_mutation(const proto::NamespaceRepairState& state,
                                          const proto::MutationRequest& request) {
  if (!is_repair_pending(state) || !list_targets(request).changes_existing_names()) return {};
  return check_no_repair_pending(state);
}

Result<proto::CorrectNamespaceResponse> correct_namespace(PartitionTables& tables,
                                                          const Request& request, int64_t time_ns) {
  proto::NamespaceRepairState& state = *tables.header.mutable_namespace_repair();
  merge_repair_state(state, request.state());
  proto::CorrectNamespaceResponse response;
  if (request.correction_case() == Request::CORRECTION_NOT_SET) return response;
  if (!is_repair_pending(state) || state.repair_id() != request.state().repair_id()) {
    return make_error(ErrorCode::kConflict, "a later command has superseded repair_id={:x}",
                      request.state().repair_id());
  }
  QFS_RETURN_IF_ERROR(
      tables.read_leases.check_not_leased(request.inode_id()).map_error([](const Error& error) {
        return Error{ErrorCode::kUnavailable, error.message};
      }));
  if (((request.has_catalog_change() || request.has_volume_root_flag()) &&
       !tables.has_feature(kVolumesFeature)) ||
      ((request.orphan_volume_id() != kRootVolumeId || request.has_volume_id() ||
        request.deletes_snapshots()) &&
       !tables.has_feature(kCorrectionsFeature))) {
    return make_error(ErrorCode::kUnavailable, "the leader has not raised the format version yet");
  }
  if (request.has_catalog_change()) {
    if (request.deletes_snapshots()) {
      QFS_RETURN_IF_ERROR(
          tables.snapshot_catalog.delete_all_snapshots(request.catalog_change().volume_id()));
    }
    tables.catalog.apply_change(request.catalog_change());
  } else if (request.has_volume_root_flag()) {
    QFS_RETURN_IF_ERROR(set_volume_root_flag(tables, request, time_ns));
  } else if (request.has_orphan_file_type()) {
    QFS_ASSIGN_OR_RETURN(const InodeId directory_id, add_orphan_entry(tables, request, time_ns));
    response.set_orphan_directory_id(directory_id);
  } else if (request.has_surplus_entry()) {
    QFS_RETURN_IF_ERROR(remove_surplus_entry(tables, request, time_ns));
  } else {
    QFS_RETURN_IF_ERROR(correct_inode(tables, request, time_ns));
  }
  return response;
}

}  // namespace quorumfs
