// Requests on the attributes and extended attributes of an inode, and statfs.
#include <sys/syscall.h>
#include <sys/xattr.h>

#include "client/metadata_session.h"
#include "common/extended_attribute_names.h"
#include "fuse/caller/path_calls.h"
#include "fuse/mount_context.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/nodes/link_removal.h"
#include "fuse/operations/acl_operations.h"
#include "fuse/operations/attribute_change.h"
#include "fuse/operations/replaced_file.h"
#include "fuse/pages/page_truncation.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr uint64_t kUsageBlockBytes = 4096;
// A refresh drops the zeroed pages before it needs a lock.
constexpr Duration kBlockedRefreshTimeout = 50ms;
constexpr std::string_view kCapabilityAttributeName = "security.capability";

// A flag of FileAttributes. It is not listed, so that `cp -a` and `rsync -X` do not copy it.
struct FlagAttribute {
  std::string_view name;
  bool FileAttributes::* value = nullptr;
  // Null if the attribute is read-only.
  std::optional<bool> AttributeChanges::* change = nullptr;
};
constexpr auto kFlagAttributes = std::to_array<FlagAttribute>(
    {{"quorumfs.buffered", &FileAttributes::is_buffered, &AttributeChanges::is_buffered},
     {"quorumfs.write_once", &FileAttributes::is_write_once, &AttributeChanges::is_write_once},
     {"quorumfs.temporary_files", &FileAttributes::allows_unlinked_writes,
      &AttributeChanges::allows_unlinked_writes},
     {"quorumfs.frozen", &FileAttributes::is_frozen},
     {"quorumfs.published", &FileAttributes::is_immutable}});

const FlagAttribute* find_flag_attribute(std::string_view name) {
  const auto* const found = std::ranges::find(kFlagAttributes, name, &FlagAttribute::name);
  return found == kFlagAttributes.end() ? nullptr : found;
}

Task<Result<FileAttributes>> fetch_attributes(KernelRequest& request, MountNode& node) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  QFS_CO_RETURN_IF_ERROR(
      co_await context.frozen_files.get_reservations().update_private_node(thread_id, node));
  const bool may_follow_create = node.creator_thread_id == thread_id;
  // After a write by another thread, the latest result would shrink the kernel's size.
  const auto has_latest_size = [&attributes = node.kernel_attributes] {
    return attributes.get_latest().size == attributes.get_expected_size();
  };
  // With a timeout, the open may have needed no getattr.
  if (may_follow_create) {
    node.creator_thread_id.reset();
    if (context.options.attribute_timeout == 0s && has_latest_size())
      co_return node.kernel_attributes.get_latest();
  }
  if (co_await take_recent_lookup(request, node) && has_latest_size())
    co_return node.kernel_attributes.get_latest();
  // The kernel only needs the set-id bits, which the partition clears itself.
  if (request.get_caller().uid == 0 && node.writer_count > 0 &&
      context.options.attribute_timeout == 0s &&
      is_owner_change_by_descriptor(
          co_await context.caller_inspector.read_system_call(thread_id))) {
    FileAttributes attributes = node.kernel_attributes.get_latest();
    attributes.size = node.kernel_attributes.get_expected_size();
    co_return attributes;
  }
  const TimePoint request_time = context.get_time();
  co_await wait_for_buffered_writes(node);
  Result<FileAttributes> attributes = co_await context.client.get_attributes(node.handle);
  // An NFS client keeps the handle of a name until it has no links or the directory changes.
  if (attributes && attributes->is_frozen && attributes->link_count == 0 &&
      !context.nfs_gateway.is_active()) {
    // A recreation keeps the file's names.
    const auto current = co_await context.client.get_attributes({node.handle.inode_id, 0});
    if (is_transient_failure(current)) co_return current;
    if (current) attributes->link_count = current->link_count;
    FileAttributes latest = record_attributes(context, node, *attributes, request_time);
    latest.link_count = attributes->link_count;
    co_return latest;
  }
  if (attributes) co_return record_attributes(context, node, *attributes, request_time);
  // The cluster retains only regular files, but the kernel can still be using any other inode.
  if (has_error(attributes, ErrorCode::kFileGone) && !S_ISREG(node.mode)) {
    attributes = node.kernel_attributes.get_latest();
    attributes->link_count = 0;
    attributes->lease_expiry = {};
    co_return attributes;
  }
  // EIO from an open would mean that it has created no file.
  if (may_follow_create && get_errno(attributes.error().code) == EIO && !context.options.is_hard) {
    attributes.error().code = ErrorCode::kOutcomeUnknown;
  }
  co_return attributes;
}

// link(2) checks the permissions of its source after it has locked and searched the target's
// directory. A refresh that needs the same lock can only follow the reply.
Task<Result<void>> refresh_for_caller(KernelRequest& request, std::shared_ptr<MountNode> node) {
  MountContext& context = request.get_context();
  AttributeRefresher& refresher = context.attribute_refresher;
  const pid_t thread_id = request.get_caller().pid;
  const KernelAttributes& attributes = node->kernel_attributes;
  if (!attributes.is_confirmed(attributes.get_change_count()) && refresher.needs_root_lock() &&
      context.node_selector.has_found_absent_entry(thread_id, FUSE_ROOT_ID)) {
    if (is_link_creation(co_await context.caller_inspector.read_system_call(thread_id))) {
      co_await run_with_deadline(refresher.refresh_attributes(node),
                                 context.get_time() + kBlockedRefreshTimeout);
      co_return Result<void>{};
    }
  }
  co_return co_await refresher.refresh_attributes(node);
}

KernelRequest::Handler report_attributes(KernelRequest& request, fuse_ino_t node_id,
                                         bool follows_lookup, bool is_seek) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  // The alias of a FIFO would not connect to its first kernel inode. An open sends only this
  // request, and its repetition gets the node's id.
  if (node_id != node->node_id && S_ISFIFO(node->mode)) {
    co_return make_error(ErrorCode::kFileGone, "the node id was meant for a rename");
  }
  bool awaits_repeated_call = false;
  if (node_id == FUSE_ROOT_ID) awaits_repeated_call = co_await prepare_repeated_root_call(request);
  QFS_CO_ASSIGN_OR_RETURN(FileAttributes attributes, co_await fetch_attributes(request, *node));
  co_await wait_for_link_removal(context, node);
  if (attributes.is_regular_file()) {
    // No inflation of the size may begin between the refresh and the end of the call.
    if (is_seek) {
      node->kernel_attributes.record_seek(context.get_time());
      // A write at the result is an append, so that size must never be inflated.
      if (node->writer_count > 0) node->kernel_attributes.set_has_appender(true);
      QFS_CO_RETURN_IF_ERROR(co_await context.attribute_refresher.end_size_inflation(node));
    }
    QFS_CO_RETURN_IF_ERROR(co_await refresh_for_caller(request, node));
    if (is_seek) node->kernel_attributes.record_seek(context.get_time());
  } else if (attributes.is_directory() && node_id != FUSE_ROOT_ID) {
    QFS_CO_ASSIGN_OR_RETURN(
        const bool is_reachable,
        co_await context.directory_relocator.update_parent(
            node, attributes.parent_id, request.get_caller().pid, follows_lookup));
    if (!is_reachable) co_return request.reply_unreachable_mount();
    // The next use of ".." must cause another request.
    if (!node->dentry.has_parent(attributes.parent_id)) attributes.lease_expiry = {};
  }
  // stat(2) also returns a reply that the kernel does not store.
  if (awaits_repeated_call || has_pending_link_removal(*node))
    context.session.discard_earlier_attribute_replies(node_id);
  co_return reply_with_attributes(request, *node, attributes);
}

void handle_getattr(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* file) {
  MountContext& context = KernelSession::get_context(request);
  if (context.attribute_refresher.answer_own_request(request, "")) return;
  // A cached read that reaches the end of the file asks for the size, as lseek(2) does.
  if (const MountNode& node = *context.nodes.get_node(node_id);
      file != nullptr && node.mapping.has_final_pages) {
    const FileAttributes& attributes = node.kernel_attributes.get_latest();
    const struct stat status = to_stat(context, attributes);
    fuse_reply_attr(request, &status,
                    std::max(to_seconds(attributes.lease_expiry - context.get_time()), 0.0));
    return;
  }
  // Otherwise only lseek(2) names its descriptor.
  if (file != nullptr)
    context.attribute_refresher.record_inode_lock(*context.nodes.get_node(node_id));
  const bool follows_lookup = context.node_selector.record_use(fuse_req_ctx(request)->pid, node_id);
  dispatch_request<report_attributes>(request, node_id, follows_lookup, file != nullptr);
}

// Timestamps outside the years 1678 to 2261 are clamped.
int64_t to_nanoseconds(timespec time) {
  constexpr int64_t kNanosecondsPerSecond = Duration(1s).count();
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond + time.tv_nsec;
}

KernelRequest::Handler change_attributes(KernelRequest& request, fuse_ino_t node_id,
                                         struct stat status, int fields, bool has_descriptor) {
  AttributeChanges changes;
  if (fields & FUSE_SET_ATTR_MODE) changes.mode = status.st_mode;
  if (fields & FUSE_SET_ATTR_UID) changes.uid = status.st_uid;
  if (fields & FUSE_SET_ATTR_GID) changes.gid = status.st_gid;
  if (fields & FUSE_SET_ATTR_SIZE) changes.size = status.st_size;
  if (fields & FUSE_SET_ATTR_ATIME) changes.atime_ns = to_nanoseconds(status.st_atim);
  if (fields & FUSE_SET_ATTR_MTIME) changes.mtime_ns = to_nanoseconds(status.st_mtim);
  if (fields & FUSE_SET_ATTR_ATIME_NOW) changes.atime_ns = kCurrentTime;
  if (fields & FUSE_SET_ATTR_MTIME_NOW) changes.mtime_ns = kCurrentTime;

  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  node->dentry.recent_lookup.reset();
  const TimePoint request_time = context.get_time();
  co_await wait_for_buffered_writes(*node);
  if (changes.size || changes.mtime_ns) co_await node->mapping.accesses.wait_for_answered_writes();
  Task<Result<FileAttributes>> change =
      apply_attribute_changes(request, *node, changes, has_descriptor);
  if (changes.size) change = run_truncation(context, *node, *changes.size, std::move(change));
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes, co_await change);
  record_attributes(context, *node, attributes, request_time);
  // The truncation would have discarded the lost writes too.
  if (changes.size == 0) context.writes.unreported_errors.erase(node->handle);
  co_await context.attribute_refresher.wait_for_sent_attributes(*node);
  // The kernel keeps the truncated pages if a later change has restored its size.
  if (changes.size && node->kernel_attributes.get_latest().size != *changes.size) {
    context.open_file_updater.start_invalidation(node->handle, {*changes.size, UINT64_MAX});
  }
  const Result<void> result = reply_to_setattr(request, *node, attributes, request_time);
  context.attribute_refresher.record_setattr_reply(*node);
  co_return result;
}

void handle_setattr(fuse_req_t request, fuse_ino_t node_id, struct stat* status, int fields,
                    fuse_file_info* file) {
  MountNode& node = *KernelSession::get_context(request).nodes.get_node(node_id);
  const bool follows_removal =
      node.writes.truncation_filter.take_capability_removal(fuse_req_ctx(request)->pid);
  if (file != nullptr && fields == FUSE_SET_ATTR_SIZE && !follows_removal) {
    // The failed call has no further parts.
    node.writes.last_append.reset();
    // Its parts that succeeded have not raised the kernel's size.
    node.kernel_attributes.add_possible_size(status->st_size);
    fuse_reply_err(request, EIO);
    return;
  }
  dispatch_request<change_attributes>(request, node_id, status, fields, file != nullptr);
}

KernelRequest::Handler handle_statfs(KernelRequest& request, fuse_ino_t node_id) {
  MountContext& context = request.get_context();
  const InodeId inode_id =
      is_snapshot_node(node_id)
          ? get_volume_root_id(context.snapshot_nodes.get_node(node_id).inode.snapshot.volume_id)
          : context.nodes.get_inode_id(node_id);
  QFS_CO_ASSIGN_OR_RETURN(const FileSystemUsage usage, co_await context.client.get_usage(inode_id));
  struct statvfs status{};
  status.f_bsize = status.f_frsize = kUsageBlockBytes;
  status.f_blocks = usage.capacity_bytes / kUsageBlockBytes;
  status.f_bfree = usage.unused_bytes.value_or(usage.available_bytes) / kUsageBlockBytes;
  status.f_bavail = usage.available_bytes / kUsageBlockBytes;
  status.f_files = usage.inode_capacity;
  status.f_ffree = usage.available_inode_count;
  status.f_namemax = kMaxNameLength;
  fuse_reply_statfs(request.get_raw_request(), &status);
  co_return Result<void>{};
}

// Returns whether the request's call has looked up the regular file `node` in the cluster. After
// kFileGone, it may then use generation 0, because a recreation keeps the extended attributes.
Task<bool> follows_own_lookup(KernelRequest& request, const MountNode& node) {
  MountContext& context = request.get_context();
  if (!S_ISREG(node.mode) || co_await may_follow_cached_entry(request, node)) co_return false;
  co_return is_extended_attribute_call_by_path(
      co_await context.caller_inspector.read_system_call(request.get_caller().pid));
}

// A retained generation has no extended attributes of its own, so its readers get the inode's.
Task<bool> may_read_next_generation(KernelRequest& request, const MountNode& node) {
  co_return node.open_count > 0 || co_await follows_own_lookup(request, node);
}

// Reports a length, for TruncationFilter. No program sees it, because the kernel follows a
// program's query of the length with one of the value.
KernelRequest::Handler reply_to_capability_query(KernelRequest& request, size_t buffer_size) {
  if (buffer_size == 0) {
    const SystemCall call =
        co_await request.get_context().caller_inspector.read_system_call(request.get_caller().pid);
    // A removal would cost these calls a setattr.
    if (call.number != SYS_copy_file_range && call.number != SYS_fallocate) {
      fuse_reply_xattr(request.get_raw_request(), 1);
      co_return Result<void>{};
    }
  }
  co_return make_error(ErrorCode::kNoAttribute, "files have no capabilities");
}

KernelRequest::Handler handle_getxattr(KernelRequest& request, fuse_ino_t node_id, std::string name,
                                       size_t buffer_size) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  if (name == kCapabilityAttributeName && node->open_count > 0) {
    co_await context.attribute_refresher.wait_for_refresh(*node);
    co_return co_await reply_to_capability_query(request, buffer_size);
  }
  if (name == kVolumeRootAttributeName) {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await context.client.get_attributes(node->handle));
    co_return reply_with_value(request, attributes.is_volume_root() ? "1" : "0", buffer_size);
  }
  if (const FlagAttribute* flag = find_flag_attribute(name)) {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await context.client.get_attributes(node->handle));
    co_return reply_with_value(request, attributes.*flag->value ? "1" : "0", buffer_size);
  }
  QFS_CO_RETURN_IF_ERROR(check_attribute_namespace(name));
  Result<std::string> result = co_await context.client.get_extended_attribute(node->handle, name);
  if (has_error(result, ErrorCode::kFileGone) &&
      co_await may_read_next_generation(request, *node)) {
    result = co_await context.client.get_extended_attribute({node->handle.inode_id, 0}, name);
  }
  QFS_CO_ASSIGN_OR_RETURN(const std::string value, std::move(result));
  co_return reply_with_value(request, value, buffer_size);
}

void dispatch_getxattr(fuse_req_t request, fuse_ino_t node_id, const char* name,
                       size_t buffer_size) {
  if (is_acl_name(name)) return handle_acl_query(request, node_id, name, buffer_size);
  dispatch_request<handle_getxattr>(request, node_id, name, buffer_size);
}

KernelRequest::Handler handle_listxattr(KernelRequest& request, fuse_ino_t node_id,
                                        size_t buffer_size) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  auto result = co_await context.client.list_extended_attributes(node->handle);
  if (has_error(result, ErrorCode::kFileGone) &&
      co_await may_read_next_generation(request, *node)) {
    result = co_await context.client.list_extended_attributes({node->handle.inode_id, 0});
  }
  QFS_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, std::move(result));
  co_return reply_with_attribute_names(request, names, buffer_size);
}

KernelRequest::Handler change_flag(KernelRequest& request, fuse_ino_t node_id, FlagAttribute flag,
                                   std::string value) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  if (flag.change == nullptr)
    co_return make_error(ErrorCode::kNotPermitted, "{} is read-only", flag.name);
  if ((value != "0" && value != "1") || !(S_ISREG(node->mode) || S_ISDIR(node->mode))) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{} must be 0 or 1, on a regular file or a directory", flag.name);
  }
  AttributeChanges changes;
  changes.*flag.change = value == "1";
  const auto change = [&](FileHandle handle) -> Task<Result<FileAttributes>> {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await context.client.get_attributes(handle));
    // The kernel requires only write permission.
    if (const uid_t uid = request.get_caller().uid; uid != 0 && uid != attributes.uid) {
      co_return make_error(ErrorCode::kNotPermitted, "only the owner may change {}", flag.name);
    }
    co_return co_await run_under_caller_locks(request,
                                              context.client.set_attributes(handle, changes));
  };
  Result<FileAttributes> result = co_await change(node->handle);
  if (has_error(result, ErrorCode::kFileGone) && co_await follows_own_lookup(request, *node))
    result = co_await change_replaced_file(request, *node, change);
  discard_change_lookup(request);
  QFS_CO_RETURN_IF_ERROR(result);
  node->is_buffered = changes.is_buffered.value_or(node->is_buffered);
  co_return request.reply_success();
}

KernelRequest::Handler change_extended_attribute(KernelRequest& request, fuse_ino_t node_id,
                                                 std::string name, std::optional<std::string> value,
                                                 int flags) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  // A program may set an attribute to mark the file as complete.
  co_await wait_for_buffered_writes(*node);
  if (const FlagAttribute* flag = find_flag_attribute(name)) {
    co_return co_await change_flag(request, node_id, *flag, value.value_or("0"));
  }
  if (is_acl_name(name)) co_return co_await change_acl(request, *node, name, value.value_or(""));
  QFS_CO_RETURN_IF_ERROR(check_attribute_namespace(name));
  ExtendedAttributeMode mode = ExtendedAttributeMode::kCreateOrReplace;
  if (flags & XATTR_CREATE) mode = ExtendedAttributeMode::kCreate;
  if (flags & XATTR_REPLACE) mode = ExtendedAttributeMode::kReplace;
  Result<void> result = co_await run_under_caller_locks(
      request, context.client.set_extended_attribute(node->handle, name, value, mode));
  if (has_error(result, ErrorCode::kFileGone) && co_await follows_own_lookup(request, *node)) {
    const auto change = [&](FileHandle handle) {
      return run_under_caller_locks(
          request, context.client.set_extended_attribute(handle, name, value, mode));
    };
    result = co_await change_replaced_file(request, *node, change);
  }
  discard_change_lookup(request);
  QFS_CO_RETURN_IF_ERROR(result);
  co_return request.reply_success();
}

void handle_setxattr(fuse_req_t request, fuse_ino_t node_id, const char* name, const char* value,
                     size_t size, int flags) {
  dispatch_request<change_extended_attribute>(request, node_id, name, std::string(value, size),
                                              flags);
}

KernelRequest::Handler remove_capability(KernelRequest& request, fuse_ino_t node_id) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  const pid_t thread_id = request.get_caller().pid;
  const SystemCall call = co_await context.caller_inspector.read_system_call(thread_id);
  // No truncation follows a program's own removal.
  if (call.number != SYS_removexattr && call.number != SYS_lremovexattr &&
      call.number != SYS_fremovexattr && call.number != kRemovexattratNumber) {
    node->writes.truncation_filter.record_capability_removal(thread_id);
  }
  // The kernel ignores this error of its own removal.
  fuse_reply_err(request.get_raw_request(), EOPNOTSUPP);
  co_return Result<void>{};
}

void handle_removexattr(fuse_req_t request, fuse_ino_t node_id, const char* name) {
  if (KernelSession::get_context(request).attribute_refresher.answer_own_request(request, ""))
    return;
  if (name == kCapabilityAttributeName)
    return dispatch_request<remove_capability>(request, node_id);
  dispatch_request<change_extended_attribute>(request, node_id, name, std::nullopt, XATTR_REPLACE);
}

}  // namespace

void register_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = handle_getattr;
  operations.setattr = handle_setattr;
  operations.statfs = dispatch_request<handle_statfs>;
  operations.getxattr = dispatch_getxattr;
  operations.listxattr = dispatch_request<handle_listxattr>;
  operations.setxattr = handle_setxattr;
  operations.removexattr = handle_removexattr;
}

}  // namespace quorumfs
