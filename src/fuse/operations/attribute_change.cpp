#include "fuse/operations/attribute_change.h"

#include "fuse/caller/path_calls.h"
#include "fuse/immutable/write_once_truncation.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/operations/acl_operations.h"
#include "fuse/operations/replaced_file.h"

namespace quorumfs {
namespace {

// A repetition that finds no file leaves its thread's record behind.
constexpr size_t kMaxStaleOpenerCount = 4096;

bool needs_ownership(const AttributeChanges& changes) {
  return changes.mode || changes.uid || changes.gid || changes.access_acl || changes.default_acl ||
         changes.atime_ns.value_or(kCurrentTime) != kCurrentTime ||
         changes.mtime_ns.value_or(kCurrentTime) != kCurrentTime;
}

bool only_clears_set_id_bits(uint32_t old_mode, uint32_t new_mode) {
  const uint32_t changed_bits = (old_mode ^ new_mode) & ALLPERMS;
  return changed_bits != 0 && (changed_bits & ~(old_mode & (S_ISUID | S_ISGID))) == 0;
}

Task<Result<FileAttributes>> apply_as_caller(KernelRequest& request, const MountNode& node,
                                             FileHandle handle, AttributeChanges changes) {
  const uid_t uid = request.get_caller().uid;
  // No system call sets a mode together with these. The kernel has removed the set-id bits from the
  // mode that it last saw.
  if (changes.size || changes.uid || changes.gid) {
    const SetIdBits bits = select_set_id_bits(request, node);
    changes.clears_set_id_bits = changes.mode || !changes.size || bits != SetIdBits::kKeep;
    changes.clears_set_group_id_bit = bits == SetIdBits::kClearAsNonMember;
    changes.mode.reset();
  }
  MountContext& context = request.get_context();
  // Outside chmod(2), the kernel derives such a mode from the one that a gateway has reported,
  // whose other bits must not be stored.
  if (changes.mode && context.nfs_gateway.is_active() && !S_ISDIR(node.mode) &&
      only_clears_set_id_bits(
          context.nfs_gateway.get_reported_mode(node.kernel_attributes.get_latest()),
          *changes.mode)) {
    const SystemCall call =
        co_await context.caller_inspector.read_system_call(request.get_caller().pid);
    if (!is_mode_change(call)) changes.mode = node.mode & (*changes.mode | ACCESSPERMS);
  }
  // The kernel has admitted any other caller for its capabilities.
  if (uid != 0 && needs_ownership(changes) && node.kernel_attributes.may_have_owner(uid)) {
    changes.required_uid = uid;
    if (changes.mode.value_or(0) & S_ISGID) {
      changes.required_gid = node.kernel_attributes.get_latest().gid;
    }
  }
  // The kernel sends such a mode for any writer, before a copy or fallocate.
  const bool may_precede_write =
      node.open_count > 0 && changes.mode && only_clears_set_id_bits(node.mode, *changes.mode);
  // This mount may keep its lease, so no recall ends the kernel's cache.
  if (S_ISDIR(node.mode)) {
    for (const fuse_ino_t node_id : context.nodes.list_node_ids(node)) {
      context.session.discard_earlier_attribute_replies(node_id);
    }
  }
  Client& client = context.client;
  Result<FileAttributes> attributes =
      co_await run_under_caller_locks(request, client.set_attributes(handle, changes));
  if (!may_precede_write || !has_error(attributes, ErrorCode::kNotPermitted)) co_return attributes;
  co_return co_await run_under_caller_locks(
      request, client.set_attributes(handle, {.clears_set_id_bits = true}));
}

// No notification reports a mount's own change, and the kernel has not locked the file `handle`.
// So if that is open here, only the kernel's repetition of the call can truncate it.
Task<Result<FileAttributes>> truncate_replacement(KernelRequest& request, const MountNode& node,
                                                  FileHandle handle, AttributeChanges changes) {
  MountContext& context = request.get_context();
  if (const auto other = context.nodes.find_node(handle); other && other->open_count > 0) {
    co_return make_error(ErrorCode::kFileGone, "inode_id={} is open", handle.inode_id);
  }
  const TimePoint request_time = context.get_time();
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                          co_await apply_as_caller(request, node, handle, changes));
  if (const auto other = context.nodes.find_node(handle); other && other->open_count > 0) {
    record_attributes(context, *other, attributes, request_time);
    std::ignore = co_await context.attribute_refresher.refresh_attributes(other);
  }
  co_return attributes;
}

// After kFileGone from the truncation of an open, the kernel resolves the path again, but only
// once. Returns whether this is that repetition. It must succeed, and the descriptor's writes then
// fail.
bool limit_stale_opens(KernelRequest& request, const MountNode& node, bool is_file_gone) {
  auto& stale_opens = request.get_context().repetitions.stale_opens;
  if (stale_opens.erase(request.get_caller().pid) > 0) return true;
  if (is_file_gone) {
    if (stale_opens.size() >= kMaxStaleOpenerCount) stale_opens.clear();
    stale_opens[request.get_caller().pid] = {node.dentry.key};
  }
  return false;
}

// The SETATTR of an open with O_TRUNC names no handle.
OpenFile* find_last_open_file(MountContext& context, const MountNode& node, pid_t thread_id) {
  uint64_t last_handle = 0;
  for (const auto& [open_handle, file] : context.open_files) {
    if (file.node.get() == &node && file.origin.thread_id == thread_id)
      last_handle = std::max(last_handle, open_handle);
  }
  return last_handle == 0 ? nullptr : &context.open_files.at(last_handle);
}

}  // namespace

Task<Result<FileAttributes>> apply_attribute_changes(KernelRequest& request, const MountNode& node,
                                                     AttributeChanges changes,
                                                     bool has_descriptor) {
  MountContext& context = request.get_context();
  if (const FileAttributes& latest = node.kernel_attributes.get_latest();
      changes.size == 0 && !has_descriptor &&
      (latest.may_need_recreation() || latest.has_final_contents() ||
       context.frozen_files.get_reservations().has_reserved(request.get_caller().pid, node))) {
    co_return co_await truncate_write_once_file(
        request, context.nodes.get_node(node.node_id),
        [&](FileHandle handle) { return apply_as_caller(request, node, handle, changes); });
  }
  bool follows_lookup = node.open_count == 0;
  Result<FileAttributes> attributes = co_await apply_as_caller(request, node, node.handle, changes);
  if (has_descriptor) co_return attributes;
  const bool is_file_gone = has_error(attributes, ErrorCode::kFileGone);
  if (!is_file_gone) discard_change_lookup(request);
  if (is_file_gone && changes.size == 0) context.repetitions.last_stale_entry = node.dentry.key;
  const auto stale_open = context.repetitions.stale_opens.find(request.get_caller().pid);
  const bool follows_repeated_lookup = changes.size == 0 && !follows_lookup &&
                                       stale_open != context.repetitions.stale_opens.end() &&
                                       stale_open->second.node_id == node.node_id;
  if (!follows_lookup && changes.size == 0) {
    follows_lookup = limit_stale_opens(request, node, is_file_gone);
  } else if (!follows_lookup && is_file_gone) {
    const pid_t thread_id = request.get_caller().pid;
    follows_lookup =
        changes.size ||
        is_change_by_path(co_await context.caller_inspector.read_system_call(thread_id));
  }
  if (!is_file_gone || !follows_lookup) co_return attributes;
  if (!follows_repeated_lookup && co_await may_follow_cached_entry(request, node))
    co_return attributes;

  // The file was replaced after this call's lookup.
  if (!changes.size) {
    const auto change = [&](FileHandle handle) {
      return apply_as_caller(request, node, handle, changes);
    };
    QFS_CO_RETURN_IF_ERROR(co_await change_replaced_file(request, node, change));
  } else {
    // The repeated truncation of an open counts as made just before the replacement.
    const SystemCall call =
        co_await context.caller_inspector.read_system_call(request.get_caller().pid);
    const auto truncate = [&](FileHandle handle) {
      return truncate_replacement(request, node, handle, changes);
    };
    if (changes.size != 0 || call.number == SYS_truncate) {
      QFS_CO_RETURN_IF_ERROR(co_await change_replacement(request, node, truncate));
    } else if (call.number != SystemCall::kUnknown) {
      if (OpenFile* file = find_last_open_file(context, node, request.get_caller().pid))
        file->reads_as_empty = true;
    }
  }
  // The reply describes the old generation, which descriptors and mappings may still read.
  Result<FileAttributes> old_attributes = co_await context.client.get_attributes(node.handle);
  if (old_attributes) co_return old_attributes;
  co_return node.kernel_attributes.get_latest();
}

}  // namespace quorumfs
