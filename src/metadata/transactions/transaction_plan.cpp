#include "metadata/transactions/transaction_plan.h"

#include <sys/stat.h>

#include "common/ids.h"
#include "metadata/operations/entry_errors.h"

namespace quorumfs {
namespace {

using Step = proto::TransactionStep;
using NextStep = Result<std::optional<Step>>;

// Bounds the number of ancestors that a directory move examines.
constexpr int kMaxStepCount = 2048;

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

Step make_new_inode_step(const proto::Transaction& transaction, const Step& entry_step) {
  const proto::CreateInode& request = transaction.request().create_inode();
  const proto::InodeAttributes& parent = entry_step.attributes();
  const bool is_directory = S_ISDIR(request.mode());
  const bool inherits_group = (parent.mode() & S_ISGID) != 0;

  Step step;
  step.set_kind(Step::NEW_INODE);
  step.set_partition_id(transaction.inode_partition_id());
  proto::InodeAttributes& attributes = *step.mutable_attributes();
  attributes.set_generation(1);
  attributes.set_version(1);
  attributes.set_mode(request.mode() | (inherits_group && is_directory ? S_ISGID : 0));
  attributes.set_uid(request.uid());
  attributes.set_gid(inherits_group ? parent.gid() : request.gid());
  attributes.set_link_count(is_directory ? 2 : 1);
  attributes.set_atime_ns(transaction.time_ns());
  attributes.set_mtime_ns(transaction.time_ns());
  attributes.set_ctime_ns(transaction.time_ns());
  attributes.set_device(request.device());
  attributes.set_symlink_target(request.symlink_target());
  attributes.set_size(request.symlink_target().size());
  attributes.set_is_buffered(parent.is_buffered() && (is_directory || S_ISREG(request.mode())));
  if (is_directory) attributes.set_parent_id(request.directory_id());
  return step;
}

Failure make_entry_error(ErrorCode code, const Step& entry_step, std::string_view problem) {
  return quorumfs::make_entry_error(code, entry_step.inode_id(), entry_step.name(), problem);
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

NextStep plan_create(const proto::Transaction& transaction) {
  const proto::CreateInode& request = transaction.request().create_inode();
  if (transaction.steps().empty()) return make_entry_step(request.directory_id(), request.name());
  if (transaction.steps_size() > 1) return std::nullopt;
  const Step& entry_step = transaction.steps(0);
  if (!entry_step.has_old_entry()) return make_new_inode_step(transaction, entry_step);
  if (request.existing_file_action() == proto::EXISTING_FILE_FAIL) {
    QFS_RETURN_IF_ERROR(check_entry_absent(entry_step));
  }
  QFS_RETURN_IF_ERROR(check_entry_type(entry_step, false));
  return make_inode_step(Step::OPEN_INODE, entry_step.old_entry().inode_id());
}

NextStep plan_remove(const proto::Transaction& transaction) {
  const proto::RemoveEntry& request = transaction.request().remove_entry();
  if (transaction.steps().empty()) return make_entry_step(request.directory_id(), request.name());
  if (transaction.steps_size() > 1) return std::nullopt;
  const Step& entry_step = transaction.steps(0);
  QFS_RETURN_IF_ERROR(check_entry_exists(entry_step));
  if (request.expected_inode_id() != 0 &&
      request.expected_inode_id() != entry_step.old_entry().inode_id()) {
    return make_entry_error(ErrorCode::kNotFound, entry_step, "refers to another inode");
  }
  QFS_RETURN_IF_ERROR(check_entry_type(entry_step, request.is_directory()));
  return make_inode_step(Step::DROP_LINK, entry_step.old_entry().inode_id());
}

NextStep plan_link(const proto::Transaction& transaction) {
  const proto::LinkInode& request = transaction.request().link_inode();
  if (transaction.steps().empty()) return make_entry_step(request.directory_id(), request.name());
  if (transaction.steps_size() > 1) return std::nullopt;
  QFS_RETURN_IF_ERROR(check_entry_absent(transaction.steps(0)));
  return make_inode_step(Step::ADD_LINK, request.inode_id());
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

// `target` is `source` if both have the same directory and name.
NextStep plan_rename_of_locked_entries(const Step& source, const Step& target,
                                       bool must_not_replace) {
  const InodeId moved_id = source.old_entry().inode_id();
  const bool is_directory = S_ISDIR(source.old_entry().file_type());
  if (must_not_replace) QFS_RETURN_IF_ERROR(check_entry_absent(target));
  if (target.old_entry().inode_id() == moved_id) return make_inode_step(Step::OPEN_INODE, moved_id);
  if (target.has_old_entry()) QFS_RETURN_IF_ERROR(check_entry_type(target, is_directory));
  if (is_directory && source.inode_id() != target.inode_id()) {
    return make_inode_step(Step::LOCK_DIRECTORY_MOVES, kRootInodeId);
  }
  return make_inode_step(Step::MOVE_INODE, moved_id);
}

NextStep plan_rename(const proto::Transaction& transaction) {
  const proto::RenameEntry& request = transaction.request().rename_entry();
  if (transaction.steps().empty()) {
    return make_entry_step(request.source_directory_id(), request.source_name());
  }
  const Step& source = transaction.steps(0);
  const Step& last_step = *transaction.steps().rbegin();
  QFS_RETURN_IF_ERROR(check_entry_exists(source));
  switch (last_step.kind()) {
    case Step::ENTRY:
      if (last_step.inode_id() != request.target_directory_id() ||
          last_step.name() != request.target_name()) {
        return make_entry_step(request.target_directory_id(), request.target_name());
      }
      return plan_rename_of_locked_entries(source, last_step, request.must_not_replace());
    case Step::LOCK_DIRECTORY_MOVES:
      return plan_ancestor_check(transaction, request.target_directory_id());
    case Step::READ_PARENT:
      return plan_ancestor_check(transaction, last_step.attributes().parent_id());
    case Step::MOVE_INODE:
      if (!transaction.steps(1).has_old_entry()) return std::nullopt;
      return make_inode_step(Step::DROP_LINK, transaction.steps(1).old_entry().inode_id());
    default:
      return std::nullopt;
  }
}

void link_entry(Step& entry_step, const proto::InodeAttributes& attributes) {
  entry_step.set_changes_entry(true);
  entry_step.mutable_new_entry()->set_inode_id(attributes.inode_id());
  entry_step.mutable_new_entry()->set_file_type(attributes.mode() & S_IFMT);
}

}  // namespace

NextStep plan_next_step(const proto::Transaction& transaction) {
  const proto::MutationRequest& request = transaction.request();
  if (request.has_create_inode()) return plan_create(transaction);
  if (request.has_remove_entry()) return plan_remove(transaction);
  if (request.has_link_inode()) return plan_link(transaction);
  if (request.has_rename_entry()) return plan_rename(transaction);
  if (!request.has_set_attributes() || !transaction.steps().empty()) return std::nullopt;
  return make_inode_step(Step::SET_ATTRIBUTES, request.set_attributes().inode_id());
}

void plan_entry_changes(proto::Transaction& transaction) {
  auto& steps = *transaction.mutable_steps();
  for (const Step& step : steps) {
    if (step.kind() == Step::NEW_INODE || step.kind() == Step::ADD_LINK) {
      link_entry(steps[0], step.attributes());
    } else if (step.kind() == Step::DROP_LINK) {
      steps[0].set_changes_entry(true);
    } else if (step.kind() == Step::MOVE_INODE) {
      steps[0].set_changes_entry(true);
      link_entry(steps[1], step.attributes());
    }
  }
}

proto::MutationResponse build_response(const proto::Transaction& transaction) {
  proto::MutationResponse response;
  for (const Step& step : transaction.steps()) {
    if (step.kind() == Step::ENTRY || step.kind() == Step::READ_PARENT ||
        step.kind() == Step::LOCK_DIRECTORY_MOVES) {
      continue;
    }
    *(response.has_attributes() ? response.mutable_replaced_attributes()
                                : response.mutable_attributes()) = step.attributes();
    response.set_is_created(step.kind() == Step::NEW_INODE);
  }
  return response;
}

}  // namespace quorumfs
