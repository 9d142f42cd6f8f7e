// A rename is a transaction of the source directory's partition, with these steps:
// 1. ENTRY for the source, and ENTRY for the target unless it is the same entry.
// 2. If both name one inode: OPEN_INODE, which changes nothing and is the last step.
// 3. For a directory with a new parent: LOCK_DIRECTORY_MOVES, and READ_PARENT for each ancestor.
// 4. MOVE_INODE.
// 5. If the target exists: DROP_LINK for its inode, as in a removal.
#include "metadata/operations/rename_entry.h"

#include "metadata/operations/operation.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

using Step = proto::TransactionStep;

// Bounds the number of ancestors that a directory move examines.
constexpr int kMaxStepCount = 2048;

MutationTargets list_rename_targets(const proto::MutationRequest& request) {
  const proto::RenameEntry& rename = request.rename_entry();
  const EntryName source{rename.source_directory_id(), rename.source_name()};
  const EntryName target{rename.target_directory_id(), rename.target_name()};
  MutationTargets targets{.created_entry = target, .unlinked_entries = {source, target}};
  if (rename.expected_source_id() != 0 || rename.expected_target_id() != 0) {
    targets.required_feature = &kCorrectionsFeature;
  }
  return targets;
}

bool is_directory_move(const proto::RenameEntry& rename, const proto::DirectoryEntry& source) {
  return rename.source_directory_id() != rename.target_directory_id() &&
         S_ISDIR(source.file_type());
}

// `target` is `source` if both have the same directory and name.
NextStep plan_rename_of_locked_entries(const proto::RenameEntry& rename, const Step& source,
                                       const Step& target) {
  const InodeId moved_id = source.old_entry().inode_id();
  if (rename.expected_source_id() != 0 && rename.expected_source_id() != moved_id) {
    return make_entry_error(ErrorCode::kNotFound, source, "refers to another inode");
  }
  if (rename.expected_target_id() != 0 &&
      rename.expected_target_id() != target.old_entry().inode_id()) {
    return make_entry_error(ErrorCode::kAlreadyExists, target, "is not the expected inode");
  }
  if (rename.must_not_replace()) QFS_RETURN_IF_ERROR(check_entry_absent(target));
  if (target.old_entry().inode_id() == moved_id) return make_inode_step(Step::OPEN_INODE, moved_id);
  if (target.has_old_entry()) {
    QFS_RETURN_IF_ERROR(check_entry_type(target, S_ISDIR(source.old_entry().file_type())));
  }
  if (is_directory_move(rename, source.old_entry())) {
    return make_inode_step(Step::LOCK_DIRECTORY_MOVES, kRootInodeId);
  }
  return make_inode_step(Step::MOVE_INODE, moved_id);
}

// Walks from the target directory up, and refuses to move a directory below itself.
NextStep plan_ancestor_check(const proto::Transaction& transaction, InodeId ancestor_id) {
  const Step& source = transaction.steps(0);
  const InodeId moved_id = source.old_entry().inode_id();
  if (ancestor_id == moved_id) {
    return make_entry_error(ErrorCode::kInvalidArgument, source, "cannot move below itself");
  }
  if (ancestor_id == kRootInodeId || ancestor_id == source.inode_id()) {
    return make_inode_step(Step::MOVE_INODE, moved_id);
  }
  if (transaction.steps_size() >= kMaxStepCount) {
    return make_error(ErrorCode::kNameTooLong, "the target directory is more than {} levels deep",
                      kMaxStepCount - 3);
  }
  return make_inode_step(Step::READ_PARENT, ancestor_id);
}

// A conversion would miss an unfinished directory or a nested volume that moved behind its walk.
Result<void> check_volumes(const Step& source, const Step& target,
                           const proto::InodeAttributes& moved_inode) {
  // A volume's root moves within its parent volume.
  const proto::InodeAttributes& origin =
      is_volume_root(moved_inode) ? source.attributes() : moved_inode;
  if (origin.is_converting()) {
    return make_entry_error(ErrorCode::kCrossVolume, source,
                            "is in a tree that is being converted");
  }
  return check_entry_volume(target, origin.volume_id());
}

NextStep plan_rename(const proto::Transaction& transaction) {
  const proto::RenameEntry& rename = transaction.request().rename_entry();
  if (transaction.steps().empty()) {
    return make_entry_step(rename.source_directory_id(), rename.source_name());
  }
  const Step& source = transaction.steps(0);
  const Step& last_step = *transaction.steps().rbegin();
  QFS_RETURN_IF_ERROR(check_entry_exists(source));
  switch (last_step.kind()) {
    case Step::ENTRY:
      if (last_step.inode_id() != rename.target_directory_id() ||
          last_step.name() != rename.target_name()) {
        return make_entry_step(rename.target_directory_id(), rename.target_name());
      }
      return plan_rename_of_locked_entries(rename, source, last_step);
    case Step::LOCK_DIRECTORY_MOVES:
      return plan_ancestor_check(transaction, rename.target_directory_id());
    case Step::READ_PARENT:
      return plan_ancestor_check(transaction, last_step.attributes().parent_id());
    case Step::MOVE_INODE:
      QFS_RETURN_IF_ERROR(check_volumes(source, transaction.steps(1), last_step.attributes()));
      if (!transaction.steps(1).has_old_entry()) return std::nullopt;
      return make_inode_step(Step::DROP_LINK, transaction.steps(1).old_entry().inode_id());
    default:
      return std::nullopt;
  }
}

void move_entry(proto::Transaction& transaction) {
  StepList& steps = *transaction.mutable_steps();
  const auto move = std::ranges::find(steps, Step::MOVE_INODE, &Step::kind);
  if (move == steps.end()) return;
  steps[0].set_changes_entry(true);
  link_entry(steps[1], move->attributes());
}

Result<proto::MutationResponse> move_inode(const Mutation& mutation, InodeUpdate& inode) {
  proto::InodeAttributes& attributes = inode.change_attributes(mutation.time_ns);
  const proto::RenameEntry& rename = mutation.request.rename_entry();
  if (S_ISDIR(attributes.mode())) attributes.set_parent_id(rename.target_directory_id());
  inode.remove_directory_id(rename.source_directory_id());
  inode.add_directory_id(rename.target_directory_id());
  return make_attributes_response(inode);
}

}  // namespace

const Operation kRenameEntryOperation{.list_targets = list_rename_targets,
                                      .plan_next_step = plan_rename,
                                      .plan_entry_changes = move_entry,
                                      .apply_change = move_inode};

bool starts_directory_move(const PartitionTables& tables, const proto::MutationRequest& request) {
  const proto::RenameEntry& rename = request.rename_entry();
  proto::DirectoryEntry source;
  return request.has_rename_entry() &&
         tables.store.get_record(
             keys::make_entry_key(rename.source_directory_id(), rename.source_name()), source) &&
         is_directory_move(rename, source);
}

// A move takes the lock after its two entries.
bool takes_move_lock(const Partition& partition, const proto::PartitionCommand& command) {
  const PartitionTables& tables = partition.get_tables();
  if (tables.partition_id != get_inode_partition(kRootInodeId)) return false;
  const auto has_local_target = [&](const proto::MutationRequest& request) {
    return get_inode_partition(request.rename_entry().target_directory_id()) == tables.partition_id;
  };
  if (command.has_mutation()) {
    return has_local_target(command.mutation()) &&
           starts_directory_move(tables, command.mutation());
  }
  const proto::Transaction* transaction = partition.find_continued_transaction(command);
  if (transaction == nullptr || transaction->steps().empty() ||
      !is_directory_move(transaction->request().rename_entry(),
                         transaction->steps(0).old_entry())) {
    return false;
  }
  const int step_count = transaction->steps_size() + command.advance_transaction().steps_size();
  return step_count == (has_local_target(transaction->request()) ? 1 : 2);
}

}  // namespace quorumfs
