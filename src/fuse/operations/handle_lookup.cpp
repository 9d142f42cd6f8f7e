#include "fuse/operations/handle_lookup.h"

#include "common/inode_numbers.h"
#include "fuse/nodes/attribute_replies.h"

namespace quorumfs {
namespace {

Failure make_stale_error(fuse_ino_t node_id) {
  return make_error(ErrorCode::kFileGone, "node_id={:#x} names no inode of this mount", node_id);
}

Result<void> reply_with_node(KernelRequest& request, const FileAttributes& attributes,
                             TimePoint request_time) {
  MountContext& context = request.get_context();
  const bool is_root = attributes.handle.inode_id == context.nodes.get_inode_id(FUSE_ROOT_ID);
  const NodeSelector::Selection selection{
      .node_id = is_root ? FUSE_ROOT_ID : context.nodes.add_reference(attributes)->node_id,
      .is_cacheable = false};
  return send_entry(request, make_entry_parameters(context, selection, attributes, request_time));
}

// The kernel compares the reply's generation with that of the handle.
KernelRequest::Handler look_up_node(KernelRequest& request, fuse_ino_t node_id) {
  MountContext& context = request.get_context();
  const TimePoint request_time = context.get_time();
  const InodeId inode_id = get_persistent_inode_id(node_id);
  if (inode_id == 0 ||
      context.client.get_cluster_view().find_group(get_inode_partition(inode_id)) == nullptr)
    co_return make_stale_error(node_id);
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                          co_await context.client.get_attributes({inode_id, 0}));
  // They differ if the id belongs to another generation, or if the inode has a temporary id.
  const bool is_id_usable =
      context.nodes.find_node(attributes.handle) == context.nodes.find_node_by_id(node_id);
  if (attributes.link_count == 0 || make_persistent_node_id(attributes.handle) != node_id ||
      !is_id_usable)
    co_return make_stale_error(node_id);
  co_return reply_with_node(request, attributes, request_time);
}

KernelRequest::Handler look_up_parent(KernelRequest& request, fuse_ino_t node_id) {
  MountContext& context = request.get_context();
  const TimePoint request_time = context.get_time();
  const std::shared_ptr<MountNode> node = context.nodes.find_node_by_id(node_id);
  if (!node) co_return make_stale_error(node_id);
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes directory,
                          co_await context.client.get_attributes(node->handle));
  // The handle is from outside the mount's root.
  if (directory.parent_id == directory.handle.inode_id) co_return make_stale_error(node_id);
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes parent,
                          co_await context.client.get_attributes({directory.parent_id, 0}));
  co_return reply_with_node(request, parent, request_time);
}

}  // namespace

void dispatch_handle_lookup(fuse_req_t request, fuse_ino_t node_id, const char* name) {
  if (std::string_view(name) == ".") return dispatch_request<look_up_node>(request, node_id);
  dispatch_request<look_up_parent>(request, node_id);
}

}  // namespace quorumfs
