#include "fuse/nodes/checked_removal.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "client/attribute_conversion.h"
#include "client/entry_requests.h"

namespace quorumfs {
namespace {

enum class EntryRole { kRemoved, kRenamed, kMovedToOtherDirectory, kReplaced };

// The capability may belong to a user namespace in which it does not apply to the inode.
bool may_override_sticky_bit(pid_t thread_id) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, thread_id};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, sets.data()) != 0 ||
         (sets[CAP_TO_INDEX(CAP_FOWNER)].effective & CAP_TO_MASK(CAP_FOWNER)) != 0;
}

// The condition under which a call may take one entry from its inode.
class EntryCondition {
 public:
  EntryCondition(KernelRequest& request, KernelEntry entry, EntryRole role)
      : context_(request.get_context()),
        caller_(request.get_caller()),
        entry_(std::move(entry)),
        role_(role),
        checked_nodes_(context_.node_selector.list_checked_nodes(caller_.pid, get_key(),
                                                                 role == EntryRole::kReplaced)) {
    const FileAttributes& directory =
        context_.nodes.get_node(entry_.parent)->kernel_attributes.get_latest();
    needs_ownership_ =
        (directory.mode & S_ISVTX) != 0 && caller_.uid != 0 && caller_.uid != directory.uid;
    // The move of a directory changes its entry "..".
    needs_write_permission_ = role == EntryRole::kMovedToOtherDirectory && caller_.uid != 0;
    if ((role == EntryRole::kRemoved || role == EntryRole::kReplaced) &&
        !context_.node_selector.has_private_node(caller_.pid, get_key())) {
      std::ranges::copy_if(checked_nodes_, std::back_inserter(deleted_directories_),
                           [](const auto& node) { return S_ISDIR(node->mode); });
    }
    context_.node_selector.record_repeated_removal(caller_.pid, std::nullopt, context_.get_time());
  }

  InodeId get_directory_id() const { return context_.nodes.get_inode_id(entry_.parent); }
  // 0 stands for an absent entry, and nullopt for any.
  std::optional<InodeId> get_expected_inode_id() const { return expected_inode_id_; }

  // Expects the result of the kernel's lookup, if that is known.
  Task<Result<void>> initialize_expectation() {
    if (!is_conditional()) co_return {};
    if (checked_nodes_.empty() && role_ == EntryRole::kReplaced) {
      expected_inode_id_ = 0;
    } else if (checked_nodes_.size() == 1 &&
               (!needs_ownership_ ||
                checked_nodes_[0]->kernel_attributes.get_latest().uid == caller_.uid)) {
      expected_inode_id_ = checked_nodes_[0]->handle.inode_id;
    } else {
      co_return co_await update_expectation();
    }
    co_return {};
  }

  // Expects the entry's present inode, if the kernel's checks and bookkeeping hold for it too.
  Task<Result<void>> update_expectation() {
    const Result<FileAttributes> inode =
        co_await context_.client.look_up_entry(get_directory_id(), entry_.name);
    if (!inode && (role_ != EntryRole::kReplaced || !has_error(inode, ErrorCode::kNotFound))) {
      co_return Failure(inode.error());
    }
    const InodeId inode_id = inode ? inode->handle.inode_id : 0;
    for (const std::shared_ptr<MountNode>& directory : std::vector(deleted_directories_)) {
      if (directory->handle.inode_id == inode_id) continue;
      const Result<FileAttributes> moved =
          co_await context_.client.get_attributes(directory->handle);
      if (moved) co_return co_await request_repetition();
      if (!has_error(moved, ErrorCode::kFileGone)) co_return Failure(moved.error());
      std::erase(deleted_directories_, directory);
    }
    if (inode) QFS_CO_RETURN_IF_ERROR(co_await check_permission(*inode));
    expected_inode_id_ = is_conditional() ? std::optional(inode_id) : std::nullopt;
    co_return {};
  }

  // `removed_inode_id` has lost the entry. Before kCorrectionsFeature, that need not be the
  // expected target of a rename. Later lookups then avoid the kernel's inode, which counts as
  // deleted.
  void record_removal(InodeId removed_inode_id) {
    for (const std::shared_ptr<MountNode>& directory : deleted_directories_) {
      if (directory->handle.inode_id != removed_inode_id) context_.nodes.detach_node(*directory);
    }
    context_.node_selector.record_absent_entry(caller_.pid, get_key(), context_.get_time());
  }

 private:
  EntryKey get_key() const { return {entry_.parent, entry_.name}; }
  bool is_conditional() const {
    return needs_ownership_ || needs_write_permission_ || !deleted_directories_.empty();
  }

  Task<Result<void>> check_permission(FileAttributes inode) {
    const bool is_owner = inode.uid == caller_.uid;
    const bool overrides_sticky_bit = needs_ownership_ && !is_owner;
    if (overrides_sticky_bit && !may_override_sticky_bit(caller_.pid)) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "inode_id={} belongs to uid={}, and its directory is sticky",
                           inode.handle.inode_id, inode.uid);
    }
    const bool may_lack_write_permission = needs_write_permission_ && inode.is_directory() &&
                                           !(is_owner && (inode.mode & S_IWUSR) != 0);
    const auto is_inode = [&](const auto& node) {
      return node->handle.inode_id == inode.handle.inode_id;
    };
    if ((overrides_sticky_bit || may_lack_write_permission) &&
        std::ranges::none_of(checked_nodes_, is_inode)) {
      co_return co_await request_repetition();
    }
    co_return {};
  }

  Task<Result<void>> request_repetition() {
    const SystemCall call = co_await context_.caller_inspector.read_system_call(caller_.pid);
    if (!deleted_directories_.empty()) {
      context_.node_selector.record_repeated_removal(caller_.pid, {{get_key(), call}},
                                                     context_.get_time());
    }
    co_return make_error(ErrorCode::kFileGone,
                         "an entry of directory_id={} has changed since the kernel's lookup",
                         get_directory_id());
  }

  MountContext& context_;
  const fuse_ctx& caller_;
  const KernelEntry entry_;
  const EntryRole role_;
  const std::vector<std::shared_ptr<MountNode>> checked_nodes_;
  // Those of `checked_nodes_` that the kernel marks as deleted, and that may still exist.
  std::vector<std::shared_ptr<MountNode>> deleted_directories_;
  bool needs_ownership_ = false;
  bool needs_write_permission_ = false;
  std::optional<InodeId> expected_inode_id_;
};

// Follows kNotFound. Returns whether the cause was another inode, which `condition` now expects.
Task<Result<bool>> accept_other_inode(EntryCondition& condition) {
  const std::optional<InodeId> refused_id = condition.get_expected_inode_id();
  if (!refused_id) co_return false;
  QFS_CO_RETURN_IF_ERROR(co_await condition.update_expectation());
  co_return condition.get_expected_inode_id() != refused_id;
}

Failure make_contention_error(const KernelEntry& entry) {
  return make_error(ErrorCode::kOverloaded,
                    "other clients have replaced the entry \"{}\" before each attempt", entry.name);
}

}  // namespace

Task<Result<FileAttributes>> remove_checked_entry(KernelRequest& request, KernelEntry entry,
                                                  bool is_directory, InodeId kept_inode_id) {
  MountContext& context = request.get_context();
  const Deadline deadline = context.client.get_operation_deadline();
  EntryCondition condition(request, entry, EntryRole::kRemoved);
  QFS_CO_RETURN_IF_ERROR(co_await condition.initialize_expectation());
  proto::MutationRequest mutation =
      make_remove_request(condition.get_directory_id(), entry.name, is_directory);
  proto::RemoveEntry& removal = *mutation.mutable_remove_entry();
  removal.set_kept_inode_id(kept_inode_id);
  do {
    removal.set_expected_inode_id(condition.get_expected_inode_id().value_or(0));
    const auto response =
        co_await run_under_caller_locks(request, context.client.apply_mutation(mutation));
    if (response) {
      condition.record_removal(response->attributes().inode_id());
      co_return to_file_attributes(response->attributes());
    }
    if (!has_error(response, ErrorCode::kNotFound)) co_return Failure(response.error());
    QFS_CO_ASSIGN_OR_RETURN(const bool should_retry, co_await accept_other_inode(condition));
    if (!should_retry) co_return Failure(response.error());
  } while (context.get_time() < deadline);
  co_return make_contention_error(entry);
}

Task<Result<FileAttributes>> rename_checked_entry(KernelRequest& request, KernelEntry source,
                                                  KernelEntry target, RenameMode mode) {
  MountContext& context = request.get_context();
  const Deadline deadline = context.client.get_operation_deadline();
  const bool may_replace = mode == RenameMode::kReplace;
  const bool may_name_inodes =
      context.client.get_cluster_view().check_feature(kCorrectionsFeature).has_value();
  EntryCondition source_condition(
      request, source,
      source.parent == target.parent ? EntryRole::kRenamed : EntryRole::kMovedToOtherDirectory);
  EntryCondition target_condition(request, target, EntryRole::kReplaced);
  QFS_CO_RETURN_IF_ERROR(co_await source_condition.initialize_expectation());
  if (may_replace) QFS_CO_RETURN_IF_ERROR(co_await target_condition.initialize_expectation());
  do {
    const std::optional<InodeId> target_id = target_condition.get_expected_inode_id();
    proto::MutationRequest mutation = make_rename_request(
        source_condition.get_directory_id(), source.name, target_condition.get_directory_id(),
        target.name, target_id == InodeId{0} ? RenameMode::kNoReplace : mode);
    if (may_name_inodes) {
      proto::RenameEntry& rename = *mutation.mutable_rename_entry();
      rename.set_expected_source_id(source_condition.get_expected_inode_id().value_or(0));
      rename.set_expected_target_id(target_id.value_or(0));
    }
    const auto response = co_await run_under_caller_locks(
        request, context.client.apply_mutation(std::move(mutation)));
    if (response) {
      source_condition.record_removal(response->attributes().inode_id());
      target_condition.record_removal(response->replaced_attributes().inode_id());
      co_return to_file_attributes(response->replaced_attributes());
    }
    if (may_replace && has_error(response, ErrorCode::kAlreadyExists)) {
      QFS_CO_RETURN_IF_ERROR(co_await target_condition.update_expectation());
      continue;
    }
    if (!has_error(response, ErrorCode::kNotFound)) co_return Failure(response.error());
    QFS_CO_ASSIGN_OR_RETURN(const bool should_retry, co_await accept_other_inode(source_condition));
    if (!should_retry) co_return Failure(response.error());
  } while (context.get_time() < deadline);
  co_return make_contention_error(target);
}

}  // namespace quorumfs
