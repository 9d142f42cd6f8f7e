#include "metadata/transactions/transaction_steps.h"

#include "metadata/lease_migration/write_lease_operations.h"
#include "metadata/operations/inode_operations.h"
#include "metadata/operations/retention_operations.h"
#include "metadata/transactions/transaction_plan.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

using Step = proto::TransactionStep;

constexpr Duration kMaxTimestampLag = 1min;

// Returns the key that must be unlocked when the step is prepared.
std::string get_step_key(const Step& step) {
  if (step.kind() == Step::ENTRY) return keys::make_entry_key(step.inode_id(), step.name());
  if (step.kind() == Step::LOCK_DIRECTORY_MOVES) return make_directory_move_lock_key();
  return make_inode_lock_key(step.inode_id());
}

bool holds_lock(const PartitionTables& tables, const Step& step) {
  return step.partition_id() == tables.partition_id && step.kind() != Step::NEW_INODE &&
         step.kind() != Step::READ_PARENT;
}

Failure make_conflict_error(const Step& step) {
  return make_error(ErrorCode::kConflict, "another transaction uses inode_id={}", step.inode_id());
}

Result<void> prepare_entry(const PartitionTables& tables, const proto::InodeRecord* directory,
                           Step& step) {
  QFS_RETURN_IF_ERROR(check_directory(directory, step.inode_id()));
  const KeyLockTable::Lock* lock = tables.key_locks.find_lock(make_inode_lock_key(step.inode_id()));
  if (lock != nullptr && lock->is_removal) return make_conflict_error(step);
  step.mutable_attributes()->set_mode(directory->attributes().mode());
  step.mutable_attributes()->set_gid(directory->attributes().gid());
  step.mutable_attributes()->set_is_buffered(directory->attributes().is_buffered());
  if (!tables.store.get_record(get_step_key(step), *step.mutable_old_entry())) {
    step.clear_old_entry();
  }
  return {};
}

Result<void> check_may_add_link(const proto::InodeRecord* inode, InodeId inode_id) {
  if (inode == nullptr || inode->attributes().link_count() == 0) {
    return make_error(ErrorCode::kNotFound, "inode_id={} was deleted", inode_id);
  }
  if (is_directory(*inode)) {
    return make_error(ErrorCode::kNotPermitted, "inode_id={} is a directory", inode_id);
  }
  if (inode->attributes().link_count() >= kMaxLinkCount) {
    return make_error(ErrorCode::kTooManyLinks, "inode_id={} has {} links", inode_id,
                      kMaxLinkCount);
  }
  return {};
}

Result<void> check_directory_empty(const PartitionTables& tables,
                                   const proto::InodeRecord& directory, const Step& step) {
  if (directory.attributes().size() > 0) {
    return make_error(ErrorCode::kNotEmpty, "directory_id={} has {} entries", step.inode_id(),
                      directory.attributes().size());
  }
  if (tables.key_locks.has_lock_with_prefix(keys::make_entry_key(step.inode_id()))) {
    return make_conflict_error(step);
  }
  return {};
}

bool truncates_existing_file(const proto::MutationRequest& request) {
  const auto action = request.create_inode().existing_file_action();
  return action == proto::EXISTING_FILE_TRUNCATE || action == proto::EXISTING_FILE_RECREATE;
}

Result<void> prepare_step(PartitionTables& tables, const proto::Transaction& transaction,
                          Step& step) {
  const proto::MutationRequest& request = transaction.request();
  if (step.kind() == Step::NEW_INODE) {
    step.set_inode_id(tables.inodes.create_inode(step.attributes()).attributes().inode_id());
    step.mutable_attributes()->set_inode_id(step.inode_id());
    replay_lease_grant(tables, request, step.inode_id());
    return {};
  }
  if (tables.key_locks.find_lock(get_step_key(step)) != nullptr) return make_conflict_error(step);
  if (step.kind() == Step::LOCK_DIRECTORY_MOVES) return {};

  const proto::InodeRecord* inode = tables.inodes.find_inode_for_update(step.inode_id());
  if (step.kind() == Step::ENTRY) return prepare_entry(tables, inode, step);
  if (step.kind() == Step::READ_PARENT) {
    QFS_RETURN_IF_ERROR(check_directory(inode, step.inode_id()));
    step.mutable_attributes()->set_parent_id(inode->attributes().parent_id());
    return {};
  }
  // A recovery can lose an inode whose entry is in another partition.
  if (step.kind() == Step::DROP_LINK && inode == nullptr &&
      get_log_revision(transaction) >= LogRevision::kRelease05) {
    step.mutable_attributes()->set_inode_id(step.inode_id());
    return {};
  }
  if (step.kind() != Step::DROP_LINK || !tables.write_leases.has_blocked_lease(step.inode_id())) {
    QFS_RETURN_IF_ERROR(tables.write_leases.check_not_leased(step.inode_id()));
  }
  if (step.kind() == Step::ADD_LINK)
    QFS_RETURN_IF_ERROR(check_may_add_link(inode, step.inode_id()));
  QFS_RETURN_IF_ERROR(check_readable(inode, step.inode_id(), 0));
  if (step.kind() == Step::SET_ATTRIBUTES) {
    QFS_RETURN_IF_ERROR(check_required_owner(request.set_attributes(), inode->attributes()));
  }
  if (step.kind() == Step::DROP_LINK && is_directory(*inode)) {
    QFS_RETURN_IF_ERROR(check_directory_empty(tables, *inode, step));
  }
  step.mutable_attributes()->set_inode_id(step.inode_id());
  step.mutable_attributes()->set_mode(inode->attributes().mode());
  const bool drops_last_link =
      step.kind() == Step::DROP_LINK && inode->attributes().link_count() == 1;
  step.set_discards_contents(S_ISREG(inode->attributes().mode()) &&
                             (drops_last_link || truncates_existing_file(request)));
  return {};
}

// Returns the inode whose read leases a prepared step would break, or 0.
InodeId get_changed_inode(const proto::MutationRequest& request, const Step& step) {
  switch (step.kind()) {
    case Step::ENTRY:
      return request.has_remove_entry() || request.has_rename_entry() ? step.old_entry().inode_id()
                                                                      : 0;
    case Step::NEW_INODE:
    case Step::READ_PARENT:
    case Step::LOCK_DIRECTORY_MOVES:
      return 0;
    default:
      return step.inode_id();
  }
}

void add_to_entry_count(proto::InodeAttributes& directory, const proto::DirectoryEntry& entry,
                        int difference) {
  directory.set_size(directory.size() + difference);
  if (S_ISDIR(entry.file_type())) directory.set_link_count(directory.link_count() + difference);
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

void commit_open(PartitionTables& tables, proto::InodeRecord& inode,
                 const proto::Transaction& transaction) {
  const auto action = transaction.request().create_inode().existing_file_action();
  const bool recreates = action == proto::EXISTING_FILE_RECREATE;
  if (!S_ISREG(inode.attributes().mode())) return;
  if (recreates && get_log_revision(transaction) >= LogRevision::kRelease04) {
    retain_generation(tables, inode, transaction.time_ns());
  }
  if (truncates_existing_file(transaction.request())) {
    resize_file(tables, inode, 0, transaction.time_ns());
    if (!recreates && tables.file_change_handler) {
      tables.file_change_handler(inode.attributes().inode_id(), transaction.request());
    }
  }
  if (recreates) {
    inode.mutable_attributes()->set_generation(
        std::max(inode.attributes().generation(), tables.header.generation_floor()) + 1);
  }
}

void commit_step(PartitionTables& tables, const proto::Transaction& transaction, Step& step) {
  if (step.kind() == Step::LOCK_DIRECTORY_MOVES) return;
  proto::InodeRecord* inode = tables.inodes.find_inode_for_update(step.inode_id());
  // The locks keep the inode alive, so only a failed disk or a dangling entry makes it absent.
  if (inode == nullptr) return;
  proto::InodeAttributes& attributes = *inode->mutable_attributes();
  const proto::MutationRequest& request = transaction.request();
  const int64_t time_ns = transaction.time_ns();
  switch (step.kind()) {
    case Step::ENTRY:
      if (step.changes_entry())
        commit_entry(tables, attributes, step, get_entry_change_time(transaction, attributes));
      return;
    case Step::OPEN_INODE:
      commit_open(tables, *inode, transaction);
      break;
    case Step::ADD_LINK:
      attributes.set_link_count(attributes.link_count() + 1);
      attributes.set_ctime_ns(time_ns);
      break;
    case Step::DROP_LINK:
      attributes.set_link_count(is_directory(*inode) ? 0 : attributes.link_count() - 1);
      attributes.set_ctime_ns(time_ns);
      break;
    case Step::MOVE_INODE:
      if (is_directory(*inode)) {
        attributes.set_parent_id(request.rename_entry().target_directory_id());
      }
      attributes.set_ctime_ns(time_ns);
      break;
    default:
      set_attributes(tables, request.set_attributes(), time_ns);
      break;
  }

  *step.mutable_attributes() = export_attributes(*inode);
  if (step.kind() != Step::DROP_LINK || attributes.link_count() > 0) return;
  if (S_ISREG(attributes.mode()) &&
      (get_log_revision(transaction) >= LogRevision::kRelease04 || request.has_rename_entry())) {
    tables.retained_files.add_file(*inode, time_ns);
  } else {
    delete_inode(tables, *inode);
  }
}

}  // namespace

Result<std::optional<PartitionId>> prepare_steps(PartitionTables& tables,
                                                 proto::Transaction& transaction,
                                                 uint64_t branch_id) {
  while (true) {
    QFS_ASSIGN_OR_RETURN(std::optional<Step> step, plan_next_step(transaction));
    if (!step) return std::nullopt;
    if (step->partition_id() != tables.partition_id) return step->partition_id();
    QFS_RETURN_IF_ERROR(prepare_step(tables, transaction, *step));
    QFS_RETURN_IF_ERROR(
        tables.read_leases.check_not_leased(get_changed_inode(transaction.request(), *step)));
    step->set_branch_id(branch_id);
    *transaction.add_steps() = std::move(*step);
  }
}

void lock_steps(PartitionTables& tables, const StepList& steps, LockOwner owner,
                bool blocks_readers) {
  for (const Step& step : steps) {
    if (!holds_lock(tables, step)) continue;
    tables.key_locks.lock_key(
        get_step_key(step),
        {owner, blocks_readers, step.kind() == Step::DROP_LINK, step.discards_contents()});
  }
}

void commit_steps(PartitionTables& tables, proto::Transaction& transaction) {
  for (Step& step : *transaction.mutable_steps()) {
    if (!holds_lock(tables, step)) continue;
    commit_step(tables, transaction, step);
    tables.key_locks.unlock_key(get_step_key(step));
  }
}

void commit_entry(PartitionTables& tables, proto::InodeAttributes& directory, const Step& step,
                  int64_t time_ns) {
  if (step.has_old_entry()) add_to_entry_count(directory, step.old_entry(), -1);
  if (step.has_new_entry()) {
    add_to_entry_count(directory, step.new_entry(), 1);
    tables.store.put_record(get_step_key(step), step.new_entry());
  } else {
    tables.store.erase(get_step_key(step));
  }
  directory.set_mtime_ns(time_ns);
  directory.set_ctime_ns(time_ns);
}

void abort_steps(PartitionTables& tables, const StepList& steps) {
  for (const Step& step : steps) {
    if (holds_lock(tables, step)) {
      tables.key_locks.unlock_key(get_step_key(step));
    } else if (step.kind() == Step::NEW_INODE && step.partition_id() == tables.partition_id) {
      if (proto::InodeRecord* inode = tables.inodes.find_inode_for_update(step.inode_id())) {
        delete_inode(tables, *inode);
      }
      tables.write_leases.erase_lease(step.inode_id());
    }
  }
}

}  // namespace quorumfs
