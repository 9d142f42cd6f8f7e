#include "metadata/transactions/transaction_steps.h"

#include "metadata/access/mutation_rights.h"
#include "metadata/lease_migration/write_lease_operations.h"
#include "metadata/operations/immutability.h"
#include "metadata/operations/operation.h"
#include "metadata/operations/update_writers.h"
#include "metadata/snapshots/preserved_parents.h"
#include "metadata/snapshots/snapshot_operations.h"

namespace quorumfs {
namespace {

using Step = proto::TransactionStep;

constexpr Duration kMaxTimestampLag = 1min;

// Returns the key that must be unlocked when the step is prepared.
std::string get_step_key(const Step& step) {
  if (step.kind() == Step::ENTRY) return keys::make_entry_key(step.inode_id(), step.name());
  if (step.kind() == Step::LOCK_DIRECTORY_MOVES) return make_directory_move_lock_key();
  if (step.kind() == Step::UPDATE_CATALOG) return keys::get_tag_begin(keys::kCatalogTag);
  return make_inode_lock_key(step.inode_id());
}

bool holds_lock(const PartitionTables& tables, const Step& step) {
  return step.partition_id() == tables.partition_id && step.kind() != Step::NEW_INODE &&
         step.kind() != Step::READ_PARENT;
}

Mutation get_mutation(const proto::Transaction& transaction) {
  return {transaction.request(), transaction.principal(), transaction.time_ns(),
          get_log_revision(transaction), transaction.keeps_read_leases()};
}

// Returns the operation that defines the step's change of an existing inode.
const Operation& get_step_operation(const Step& step) {
  switch (step.kind()) {
    case Step::OPEN_INODE:
      return kCreateInodeOperation;
    case Step::ADD_LINK:
      return kLinkInodeOperation;
    case Step::DROP_LINK:
      return kRemoveEntryOperation;
    case Step::MOVE_INODE:
      return kRenameEntryOperation;
    case Step::CONVERT_INODE:
      return kConvertEntryOperation;
    default:
      return kSetAttributesOperation;
  }
}

void copy_volume_fields(const proto::InodeAttributes& attributes, Step& step) {
  step.mutable_attributes()->set_volume_id(attributes.volume_id());
  step.mutable_attributes()->set_is_converting(attributes.is_converting());
}

Result<void> prepare_entry(const PartitionTables& tables, const proto::InodeRecord* directory,
                           Step& step) {
  QFS_RETURN_IF_ERROR(check_directory(directory, step.inode_id()));
  const KeyLockTable::Lock* lock = tables.key_locks.find_lock(make_inode_lock_key(step.inode_id()));
  if (lock != nullptr && (lock->is_removal || lock->is_conversion))
    return make_conflict_error(step.inode_id());
  step.mutable_attributes()->set_mode(directory->attributes().mode());
  step.mutable_attributes()->set_gid(directory->attributes().gid());
  copy_inherited_flags(directory->attributes(), *step.mutable_attributes());
  copy_volume_fields(directory->attributes(), step);
  if (!tables.store.get_record(get_step_key(step), *step.mutable_old_entry())) {
    step.clear_old_entry();
  }
  return {};
}

Result<void> prepare_inode_change(const Mutation& mutation, const MutationTargets& targets,
                                  const InodeUpdate& inode, Step& step) {
  const bool drops_link = step.kind() == Step::DROP_LINK;
  step.mutable_attributes()->set_inode_id(step.inode_id());
  // A recovery can lose an inode whose entry is in another partition.
  if (drops_link && !inode.exists() && mutation.log_revision >= LogRevision::kRelease05) return {};
  const WriteLeaseTable& write_leases = inode.get_tables().write_leases;
  if (!drops_link || !write_leases.has_blocked_lease(step.inode_id())) {
    QFS_RETURN_IF_ERROR(write_leases.check_not_leased(step.inode_id()));
  }
  // A file that has lost its last name never gets another.
  const uint64_t linking_client_id = inode.exists() && inode.get_record().is_linkable()
                                         ? mutation.request.session().client_id()
                                         : 0;
  if (step.kind() == Step::ADD_LINK &&
      !check_writable(inode.find_record(), step.inode_id(), 0, linking_client_id)) {
    return make_error(ErrorCode::kNotFound, "inode_id={} was deleted", step.inode_id());
  }
  QFS_RETURN_IF_ERROR(check_readable(inode.find_record(), step.inode_id(), 0));
  QFS_RETURN_IF_ERROR(authorize_change(get_step_operation(step), mutation, inode));
  const proto::InodeAttributes& attributes = inode.get_attributes();
  step.mutable_attributes()->set_mode(attributes.mode());
  copy_volume_fields(attributes, step);
  const bool drops_last_link = drops_link && attributes.link_count() == 1;
  step.set_discards_contents(S_ISREG(attributes.mode()) &&
                             (drops_last_link || targets.truncates_existing_file));
  return {};
}

void register_creator(const Mutation& mutation, InodeUpdate& inode) {
  const proto::CreateInode& creation = mutation.request.create_inode();
  if (creation.registers_writer()) register_writer(mutation, inode);
  if (creation.is_unnamed()) {
    inode.change_internal_state().set_is_linkable(true);
    inode.get_tables().retained_files.add_file(inode.get_record(), mutation.time_ns);
  } else {
    inode.add_directory_id(creation.directory_id());
  }
}

Result<void> prepare_step(PartitionTables& tables, const Mutation& mutation,
                          const MutationTargets& targets, Step& step) {
  if (step.kind() == Step::NEW_INODE) {
    if (tables.header.is_joining_catalog()) {
      return make_error(ErrorCode::kConflict, "partition {} is being added", tables.partition_id);
    }
    const bool creates_volume = mutation.request.create_inode().creates_volume();
    if (!creates_volume) QFS_RETURN_IF_ERROR(tables.quotas.check_creation(step.attributes()));
    InodeUpdate inode = InodeUpdate::create_inode(tables, step.attributes());
    step.set_inode_id(inode.get_inode_id());
    register_creator(mutation, inode);
    step.mutable_attributes()->set_inode_id(step.inode_id());
    if (creates_volume) {
      inode.change_attributes(mutation.time_ns).set_volume_id(step.inode_id());
      copy_volume_fields(inode.get_attributes(), step);
    }
    if (replay_lease_grant(tables, mutation.request, step.inode_id())) {
      step.mutable_attributes()->set_write_lease_id(mutation.request.requested_lease().lease_id());
    }
    return {};
  }
  if (tables.key_locks.find_lock(get_step_key(step)) != nullptr)
    return make_conflict_error(step.inode_id());
  if (step.kind() == Step::LOCK_DIRECTORY_MOVES) return {};
  if (step.kind() == Step::UPDATE_CATALOG) {
    QFS_RETURN_IF_ERROR(
        check_snapshots_allow_change(tables, mutation.request, step.catalog_change()));
    return tables.catalog.prepare_step(mutation.request, step.catalog_change());
  }

  const InodeUpdate inode(tables, step.inode_id());
  if (step.kind() == Step::READ_PARENT) {
    QFS_RETURN_IF_ERROR(check_directory(inode.find_record(), step.inode_id()));
    step.mutable_attributes()->set_parent_id(inode.get_attributes().parent_id());
    return {};
  }
  if (step.kind() == Step::ENTRY) {
    QFS_RETURN_IF_ERROR(prepare_entry(tables, inode.find_record(), step));
    QFS_RETURN_IF_ERROR(
        check_volume_in_scope(mutation.principal, inode.get_attributes().volume_id()));
    QFS_RETURN_IF_ERROR(check_entry_mutable(mutation.request, inode, step));
    if (mutation.request.has_create_inode() && !inode.get_attributes().default_acl().empty()) {
      step.mutable_attributes()->set_default_acl(inode.get_attributes().default_acl());
    }
    if (targets.unlinked_entries.empty()) return {};
    return tables.read_leases.check_not_leased(step.old_entry().inode_id());
  }
  QFS_RETURN_IF_ERROR(prepare_inode_change(mutation, targets, inode, step));
  if (mutation.keeps_read_leases) return {};
  return tables.read_leases.check_not_leased(step.inode_id());
}

// A transaction has the time of its start, by another leader's clock. A directory's times still
// increase with each change, unless a clock was wrong by more than kMaxTimestampLag.
int64_t get_entry_change_time(const proto::Transaction& transaction,
                              const proto::InodeAttributes& directory) {
  const Duration lag(directory.ctime_ns() - transaction.time_ns());
  const bool may_adjust_time = get_log_revision(transaction) >= LogRevision::kRelease05;
  return may_adjust_time && lag > 0s && lag < kMaxTimestampLag ? directory.ctime_ns() + 1
                                                               : transaction.time_ns();
}

void commit_step(PartitionTables& tables, const proto::Transaction& transaction, Step& step) {
  if (step.kind() == Step::LOCK_DIRECTORY_MOVES) return;
  if (step.kind() == Step::UPDATE_CATALOG) {
    if (step.catalog_change().erases_record()) {
      tables.snapshot_catalog.erase_schedule(step.catalog_change().volume_id());
    }
    return tables.catalog.commit_step(transaction.request(), step.catalog_change());
  }
  InodeUpdate inode(tables, step.inode_id());
  // The locks keep the inode alive, so only a failed disk or a dangling entry makes it absent.
  if (!inode.exists()) return;
  if (step.kind() == Step::ENTRY) {
    if (!step.changes_entry()) return;
    return inode.replace_entry(step, get_entry_change_time(transaction, inode.get_attributes()),
                               transaction.cut_id());
  }
  const Operation& operation = get_step_operation(step);
  const Mutation mutation = get_mutation(transaction);
  // A recovery can undo the preparation, and with it the lock that keeps the owner unchanged.
  const bool is_refused =
      step.kind() == Step::SET_ATTRIBUTES && !authorize_change(operation, mutation, inode);
  *step.mutable_attributes() = is_refused ? export_attributes(inode.get_record())
                                          : operation.apply_change(mutation, inode)->attributes();
  const proto::InodeAttributes& attributes = step.attributes();
  const SnapshotId stamp = tables.snapshots.get_stamp(attributes.volume_id(), transaction.cut_id());
  if (!tables.has_feature(kCorrectionsFeature) ||
      stamp == tables.snapshots.get_stamp(attributes.volume_id())) {
    return;
  }
  if (step.kind() == Step::MOVE_INODE && S_ISDIR(attributes.mode())) {
    update_preserved_inodes(tables.store, attributes, stamp, [&](proto::InodeAttributes& version) {
      version.set_parent_id(attributes.parent_id());
    });
  } else if (step.kind() == Step::ADD_LINK) {
    update_preserved_inodes(tables.store, attributes, stamp, [](proto::InodeAttributes& version) {
      version.set_link_count(version.link_count() + 1);
    });
  }
}

}  // namespace

Step make_inode_step(Step::Kind kind, InodeId inode_id) {
  Step step;
  step.set_kind(kind);
  step.set_partition_id(get_inode_partition(inode_id));
  step.set_inode_id(inode_id);
  return step;
}

Step make_entry_step(InodeId directory_id, const std::string& name) {
  Step step = make_inode_step(Step::ENTRY, directory_id);
  step.set_name(name);
  return step;
}

Step make_catalog_step(const Step& entry_step) {
  Step step = make_inode_step(Step::UPDATE_CATALOG, kRootInodeId);
  step.mutable_catalog_change()->set_volume_id(entry_step.old_entry().inode_id());
  step.mutable_catalog_change()->set_parent_volume_id(entry_step.attributes().volume_id());
  return step;
}

Failure make_entry_error(ErrorCode code, const Step& entry_step, std::string_view problem) {
  return make_entry_error(code, entry_step.inode_id(), entry_step.name(), problem);
}

Result<void> check_entry_exists(const Step& entry_step) {
  if (entry_step.has_old_entry()) return {};
  return make_entry_error(ErrorCode::kNotFound, entry_step, "does not exist");
}

Result<void> check_entry_absent(const Step& entry_step) {
  if (!entry_step.has_old_entry()) return {};
  return make_entry_error(ErrorCode::kAlreadyExists, entry_step, "exists");
}

Result<void> check_entry_type(const Step& entry_step, bool expects_directory) {
  if (S_ISDIR(entry_step.old_entry().file_type()) == expects_directory) return {};
  return expects_directory
             ? make_entry_error(ErrorCode::kNotDirectory, entry_step, "is not a directory")
             : make_entry_error(ErrorCode::kIsDirectory, entry_step, "is a directory");
}

Result<void> check_entry_volume(const Step& entry_step, VolumeId volume_id) {
  if (entry_step.attributes().volume_id() == volume_id) return {};
  return make_entry_error(ErrorCode::kCrossVolume, entry_step,
                          "is in another volume than the source");
}

Result<void> check_no_entry_locked(const PartitionTables& tables, InodeId directory_id) {
  if (!tables.key_locks.has_lock_with_prefix(keys::make_entry_key(directory_id))) return {};
  return make_conflict_error(directory_id);
}

void copy_inherited_flags(const proto::InodeAttributes& source, proto::InodeAttributes& target) {
  target.set_is_buffered(source.is_buffered());
  target.set_is_write_once(source.is_write_once());
  target.set_allows_unlinked_writes(source.allows_unlinked_writes());
}

void link_entry(Step& entry_step, const proto::InodeAttributes& attributes) {
  entry_step.set_changes_entry(true);
  entry_step.mutable_new_entry()->set_inode_id(attributes.inode_id());
  entry_step.mutable_new_entry()->set_file_type(attributes.mode() & S_IFMT);
  entry_step.mutable_new_entry()->set_is_volume_root(is_volume_root(attributes));
}

Failure make_conflict_error(InodeId inode_id) {
  return make_error(ErrorCode::kConflict, "another transaction uses inode_id={}", inode_id);
}

Result<std::optional<PartitionId>> prepare_steps(PartitionTables& tables,
                                                 proto::Transaction& transaction,
                                                 uint64_t branch_id) {
  const Operation& operation = get_operation(transaction.request());
  if (operation.plan_next_step == nullptr) return std::nullopt;
  const MutationTargets targets = list_targets(transaction.request());
  while (true) {
    QFS_ASSIGN_OR_RETURN(std::optional<Step> step, operation.plan_next_step(transaction));
    if (!step) return std::nullopt;
    if (step->partition_id() != tables.partition_id) return step->partition_id();
    QFS_RETURN_IF_ERROR(prepare_step(tables, get_mutation(transaction), targets, *step));
    step->set_branch_id(branch_id);
    *transaction.add_steps() = std::move(*step);
  }
}

void lock_steps(PartitionTables& tables, const StepList& steps, LockOwner owner,
                bool blocks_readers) {
  for (const Step& step : steps) {
    if (!holds_lock(tables, step)) continue;
    tables.key_locks.lock_key(get_step_key(step),
                              {owner, blocks_readers, step.kind() == Step::DROP_LINK,
                               step.discards_contents(), step.kind() == Step::CONVERT_INODE});
  }
}

void commit_steps(PartitionTables& tables, proto::Transaction& transaction) {
  for (Step& step : *transaction.mutable_steps()) {
    if (!holds_lock(tables, step)) continue;
    commit_step(tables, transaction, step);
    tables.key_locks.unlock_key(get_step_key(step));
  }
}

void abort_steps(PartitionTables& tables, const StepList& steps) {
  for (const Step& step : steps) {
    if (holds_lock(tables, step)) {
      tables.key_locks.unlock_key(get_step_key(step));
    } else if (step.kind() == Step::NEW_INODE && step.partition_id() == tables.partition_id) {
      if (InodeUpdate inode(tables, step.inode_id()); inode.exists()) inode.delete_inode();
      tables.write_leases.erase_lease(step.inode_id());
    }
  }
}

}  // namespace quorumfs
