#include "fuse/nodes/link_removal.h"

#include <absl/cleanup/cleanup.h>

namespace quorumfs {
namespace {

// For a call of the mount that may need a kernel lock which the waiting caller holds.
constexpr Duration kKernelLockTimeout = 50ms;
// How long the kernel may take to repeat a call.
constexpr Duration kRepetitionTimeout = 10s;

// Stores the recorded link count in the kernel's inode. Returns false if the mount is unreachable.
Task<bool> refresh_link_count(MountContext& context, std::shared_ptr<MountNode> node) {
  KernelAttributes& attributes = node->kernel_attributes;
  const uint32_t link_count = attributes.get_latest().link_count;
  const uint64_t change_count = attributes.get_change_count();
  if (attributes.is_confirmed(change_count)) co_return true;
  std::ignore = co_await context.attribute_refresher.refresh_attributes(node);
  if (!attributes.is_confirmed(change_count)) co_return false;
  attributes.confirm_link_count(link_count);
  co_return true;
}

void remove_expired_repetitions(MountContext& context) {
  absl::erase_if(context.repetitions.root_calls, [&](const auto& entry) {
    return entry.second.time + kRepetitionTimeout < context.get_time();
  });
}

// Errors: kFileGone if the caller must first release the lock of the root directory.
Task<Result<void>> store_link_count(KernelRequest& request, std::shared_ptr<MountNode> node,
                                    bool may_hold_root_lock) {
  MountContext& context = request.get_context();
  const KernelAttributes& attributes = node->kernel_attributes;
  if (attributes.is_confirmed(attributes.get_change_count())) co_return {};
  remove_expired_repetitions(context);
  const auto call = context.repetitions.root_calls.find(request.get_caller().pid);
  const bool may_repeat =
      may_hold_root_lock && (call == context.repetitions.root_calls.end() || call->second.node);
  if (!may_repeat || !context.attribute_refresher.needs_root_lock()) {
    const bool is_stored = co_await refresh_link_count(context, node);
    if (is_stored || !may_repeat) co_return {};
  }
  context.repetitions.root_calls[request.get_caller().pid] = {node, context.get_time()};
  context.session.discard_earlier_attribute_replies(FUSE_ROOT_ID);
  co_return make_error(ErrorCode::kFileGone, "a refresh needs the lock of the root directory");
}

Task<std::shared_ptr<MountNode>> find_removed_node(KernelRequest& request, fuse_ino_t parent,
                                                   std::string name, bool is_rename_target) {
  MountContext& context = request.get_context();
  // The kernel has then locked another inode than the node's, and decrements the count of that.
  if (context.node_selector.has_private_node(request.get_caller().pid, {parent, name}))
    co_return nullptr;
  const std::vector<std::shared_ptr<MountNode>> nodes = context.node_selector.list_checked_nodes(
      request.get_caller().pid, {parent, name}, is_rename_target);
  const std::shared_ptr<MountNode> node = nodes.empty() ? nullptr : nodes.front();
  if (node || context.options.attribute_timeout == 0s) co_return node;
  // The kernel may have used a cached entry, and a node records only one of its entries.
  const Result<FileAttributes> attributes =
      co_await context.client.look_up_entry(context.nodes.get_inode_id(parent), name);
  co_return attributes ? context.nodes.find_node(attributes->handle) : nullptr;
}

// Since the kernel's lookup, another client can have linked the inode, or moved it away.
Task<bool> has_remaining_link(MountContext& context, InodeId inode_id,
                              FileAttributes unlinked_inode) {
  if (unlinked_inode.handle.inode_id == inode_id) co_return unlinked_inode.link_count > 0;
  const Result<FileAttributes> attributes = co_await context.client.get_attributes({inode_id, 0});
  co_return attributes ? attributes->link_count > 0 : !has_error(attributes, ErrorCode::kFileGone);
}

}  // namespace

KernelRequest::Handler remove_link(KernelRequest& request, fuse_ino_t parent, std::string name,
                                   Task<Result<FileAttributes>> mutation,
                                   fuse_ino_t source_parent) {
  MountContext& context = request.get_context();
  const bool may_hold_root_lock = parent == FUSE_ROOT_ID || source_parent == FUSE_ROOT_ID;
  const std::shared_ptr<MountNode> node =
      co_await find_removed_node(request, parent, name, source_parent != 0);
  const auto removal = std::make_shared<DentryState::LinkRemoval>(EntryKey(parent, name));
  const absl::Cleanup finish_removal = [&] { removal->reply_time = context.get_time(); };
  if (node && !S_ISDIR(node->mode)) {
    KernelAttributes& attributes = node->kernel_attributes;
    // The caller holds the inode's lock, so the kernel has counted the previous removal.
    node->dentry.link_removal.reset();
    removal->has_other_link = attributes.get_latest().link_count > 1;
    if (removal->has_other_link) {
      if (attributes.get_min_link_count() <= 1) attributes.record_change();
      QFS_CO_RETURN_IF_ERROR(co_await store_link_count(request, node, may_hold_root_lock));
    }
    attributes.record_link_removal();
    node->dentry.link_removal = removal;
  }
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes unlinked_inode, co_await mutation);
  if (node && !S_ISDIR(node->mode) && node->kernel_attributes.get_min_link_count() == 0 &&
      co_await has_remaining_link(context, node->handle.inode_id, unlinked_inode)) {
    removal->has_other_link = true;
    node->kernel_attributes.record_change();
    // The call cannot be repeated any more. A refresh that is blocked follows the reply instead.
    const bool is_blocked = may_hold_root_lock && context.attribute_refresher.needs_root_lock();
    co_await run_with_deadline(refresh_link_count(context, node),
                               is_blocked ? context.get_time() + kKernelLockTimeout : kNoDeadline);
  }
  co_return request.reply_success();
}

Task<void> wait_for_link_removal(MountContext& context, std::shared_ptr<MountNode> node) {
  if (!has_pending_link_removal(*node)) co_return;
  if (const std::optional<TimePoint> reply_time = node->dentry.link_removal->reply_time) {
    TaskScope scope(context.client.get_runtime());
    scope.spawn(context.attribute_refresher.wait_for_inode_lock(node, *reply_time));
    co_await scope.join(context.get_time() + kKernelLockTimeout);
  }
}

Task<Result<void>> restore_link_count(KernelRequest& request, std::shared_ptr<MountNode> node,
                                      EntryKey entry) {
  const std::shared_ptr<DentryState::LinkRemoval> removal = node->dentry.link_removal;
  if (!removal || node->kernel_attributes.get_min_link_count() > 0 || entry == removal->entry) {
    co_return {};
  }
  removal->has_other_link = true;
  node->kernel_attributes.record_change();
  co_return co_await store_link_count(request, node, entry.parent_id == FUSE_ROOT_ID);
}

Task<bool> prepare_repeated_root_call(KernelRequest& request) {
  MountContext& context = request.get_context();
  auto& calls = context.repetitions.root_calls;
  const pid_t thread_id = request.get_caller().pid;
  if (const auto call = calls.find(thread_id); call != calls.end() && call->second.node) {
    const std::shared_ptr<MountNode> node = std::exchange(call->second.node, nullptr);
    if (co_await refresh_link_count(context, node)) calls.erase(thread_id);
  }
  remove_expired_repetitions(context);
  co_return std::ranges::any_of(calls,
                                [](const auto& entry) { return entry.second.node != nullptr; });
}

bool has_pending_link_removal(const MountNode& node) {
  const DentryState::LinkRemoval* removal = node.dentry.link_removal.get();
  return removal != nullptr && removal->has_other_link &&
         node.inode_lock_time <= removal->reply_time.value_or(TimePoint::max());
}

}  // namespace quorumfs
