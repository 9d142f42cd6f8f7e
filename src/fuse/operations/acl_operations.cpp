#include "fuse/operations/acl_operations.h"

#include <sys/syscall.h>

#include "fuse/nodes/attribute_replies.h"
#include "fuse/operations/attribute_change.h"

namespace quorumfs {
namespace {

// The kernel caches this reply, and another thread's permission check can use it. That check has
// evicted the cached ACL at its start, so a result from after this request is recent enough.
KernelRequest::Handler fetch_acl(KernelRequest& request, fuse_ino_t node_id, std::string name,
                                 size_t buffer_size) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  const TimePoint request_time = context.get_time();
  const Result<FileAttributes> attributes = co_await context.client.get_attributes(node->handle);
  if (!has_error(attributes, ErrorCode::kFileGone)) {
    QFS_CO_RETURN_IF_ERROR(attributes);
    record_attributes(context, *node, *attributes, request_time);
  }
  reply_with_acl(request.get_raw_request(), node->kernel_attributes.get_latest(), name,
                 buffer_size);
  co_return Result<void>{};
}

// fgetxattr(2) would return a cached ACL without a request. An invalidation before the reply keeps
// the kernel from caching it. It also discards concurrent attribute replies, which
// AttributeRefresher compensates only for regular files.
KernelRequest::Handler report_uncached_acl(KernelRequest& request, fuse_ino_t node_id,
                                           std::string name, size_t buffer_size) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  const SystemCall call =
      co_await context.caller_inspector.read_system_call(request.get_caller().pid);
  FileAttributes attributes = node->kernel_attributes.get_latest();
  // The permission check of an open has just fetched the attributes.
  if (call.number != SYS_openat) {
    Result<FileAttributes> result = co_await context.client.get_attributes(node->handle);
    if (!has_error(result, ErrorCode::kFileGone)) {
      QFS_CO_ASSIGN_OR_RETURN(attributes, std::move(result));
    }
  }
  context.session.discard_earlier_attribute_replies(node_id);
  reply_with_acl(request.get_raw_request(), attributes, name, buffer_size);
  co_return Result<void>{};
}

// libfuse 3.14 does not pass FUSE_SETXATTR_ACL_KILL_SGID on.
bool may_keep_set_group_id_bit(fuse_req_t request, gid_t gid) {
  if (fuse_req_ctx(request)->uid == 0 || fuse_req_ctx(request)->gid == gid) return true;
  std::vector<gid_t> groups(NGROUPS_MAX);
  groups.resize(std::max(fuse_req_getgroups(request, NGROUPS_MAX, groups.data()), 0));
  return std::ranges::count(groups, gid) > 0;
}

}  // namespace

SetIdBits select_cleared_bits(fuse_req_t request, const MountNode& node) {
  const FileAttributes& file = node.kernel_attributes.get_latest();
  const bool depends_on_membership = (file.mode & (S_ISGID | S_IXGRP)) == S_ISGID;
  return depends_on_membership && !may_keep_set_group_id_bit(request, file.gid)
             ? SetIdBits::kClearAsNonMember
             : SetIdBits::kClear;
}

SetIdBits select_set_id_bits(const KernelRequest& request, const MountNode& node) {
  const fuse_ctx& caller = request.get_caller();
  // Ganesha truncates as root, for any user.
  if (caller.uid == 0 && !request.get_context().nfs_gateway.is_server_thread(caller.pid))
    return SetIdBits::kKeep;
  return select_cleared_bits(request.get_raw_request(), node);
}

void reply_with_acl(fuse_req_t request, const FileAttributes& attributes, std::string_view name,
                    size_t buffer_size) {
  const std::string_view acl =
      name == kAccessAclName ? attributes.get_access_acl() : attributes.get_default_acl();
  if (!acl.empty()) return send_attribute_value(request, acl, buffer_size);
  fuse_reply_err(request, ENODATA);
}

void handle_acl_query(fuse_req_t request, fuse_ino_t node_id, const char* name,
                      size_t buffer_size) {
  MountContext& context = KernelSession::get_context(request);
  const FileAttributes& latest = context.nodes.get_node(node_id)->kernel_attributes.get_latest();
  const bool is_cacheable_file =
      latest.is_regular_file() && (latest.is_immutable || context.options.attribute_timeout > 0s);
  if (is_cacheable_file || context.attribute_refresher.is_own_thread(fuse_req_ctx(request)->pid)) {
    reply_with_acl(request, latest, name, buffer_size);
  } else if (latest.is_regular_file()) {
    dispatch_request<report_uncached_acl>(request, node_id, name, buffer_size);
  } else {
    dispatch_request<fetch_acl>(request, node_id, name, buffer_size);
  }
}

KernelRequest::Handler change_acl(KernelRequest& request, MountNode& node, std::string name,
                                  std::string acl) {
  MountContext& context = request.get_context();
  QFS_CO_RETURN_IF_ERROR(context.client.get_cluster_view().check_feature(kAclFeature));
  AttributeChanges changes;
  changes.clears_set_group_id_bit =
      name == kAccessAclName && !acl.empty() &&
      !may_keep_set_group_id_bit(request.get_raw_request(),
                                 node.kernel_attributes.get_latest().gid);
  (name == kAccessAclName ? changes.access_acl : changes.default_acl) = std::move(acl);
  node.dentry.recent_lookup.reset();
  const TimePoint request_time = context.get_time();
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await apply_attribute_changes(request, node, changes, /*has_descriptor=*/false));
  record_attributes(context, node, attributes, request_time);
  co_return request.reply_success();
}

}  // namespace quorumfs
