// Requests that find, add, remove or move directory entries.
#include <cstdio>

#include "fuse/attribute_replies.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

KernelRequest::Handler handle_lookup(KernelRequest& request, fuse_ino_t parent, std::string name) {
  MountContext& context = request.get_context();
  const InodeId directory_id = context.nodes.get_inode_id(parent);
  QFS_CO_ASSIGN_OR_RETURN(FileAttributes attributes,
                          co_await context.client.look_up_entry(directory_id, name));
  std::shared_ptr<MountNode> node = context.nodes.find_node(attributes.handle);
  if (node && !node->write_buffer.expired()) {
    co_await wait_for_buffered_writes(*node);
    QFS_CO_ASSIGN_OR_RETURN(attributes, co_await context.client.look_up_entry(directory_id, name));
  }
  const fuse_entry_param entry = make_entry_parameters(context, attributes, context.get_time());
  node = context.nodes.get_node(entry.ino);
  node->recent_lookup.reset();
  if (node->open_count == 0) remember_lookup(request, *node, attributes);
  co_return send_entry(request, entry);
}

void handle_forget(fuse_req_t request, fuse_ino_t node_id, uint64_t count) {
  KernelSession::get_context(request).nodes.remove_references(node_id, count);
  fuse_reply_none(request);
}

void handle_readlink(fuse_req_t request, fuse_ino_t node_id) {
  const std::shared_ptr<MountNode> node =
      KernelSession::get_context(request).nodes.get_node(node_id);
  fuse_reply_readlink(request, node->symlink_target.c_str());
}

KernelRequest::Handler handle_mknod(KernelRequest& request, fuse_ino_t parent, std::string name,
                                    mode_t mode, dev_t device_number) {
  MountContext& context = request.get_context();
  InodeTemplate inode = make_inode_template(request, mode);
  inode.device_number = device_number;
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                          co_await context.client.create_special_file(
                              context.nodes.get_inode_id(parent), std::move(name), inode));
  co_return reply_with_entry(request, attributes);
}

KernelRequest::Handler handle_mkdir(KernelRequest& request, fuse_ino_t parent, std::string name,
                                    mode_t mode) {
  MountContext& context = request.get_context();
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await context.client.create_directory(context.nodes.get_inode_id(parent), std::move(name),
                                               make_inode_template(request, mode)));
  co_return reply_with_entry(request, attributes);
}

KernelRequest::Handler handle_symlink(KernelRequest& request, std::string target, fuse_ino_t parent,
                                      std::string name) {
  MountContext& context = request.get_context();
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await context.client.create_symlink(context.nodes.get_inode_id(parent), std::move(name),
                                             std::move(target), make_inode_template(request, 0)));
  co_return reply_with_entry(request, attributes);
}

KernelRequest::Handler handle_link(KernelRequest& request, fuse_ino_t node_id, fuse_ino_t parent,
                                   std::string name) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  co_await wait_for_buffered_writes(*node);
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes attributes,
      co_await context.client.create_hard_link(
          node->handle.inode_id, context.nodes.get_inode_id(parent), std::move(name)));
  co_return reply_with_entry(request, attributes);
}

KernelRequest::Handler handle_unlink(KernelRequest& request, fuse_ino_t parent, std::string name) {
  MountContext& context = request.get_context();
  QFS_CO_RETURN_IF_ERROR(
      co_await context.client.remove_file(context.nodes.get_inode_id(parent), std::move(name)));
  co_return request.reply_success();
}

KernelRequest::Handler handle_rmdir(KernelRequest& request, fuse_ino_t parent, std::string name) {
  MountContext& context = request.get_context();
  QFS_CO_RETURN_IF_ERROR(co_await context.client.remove_directory(
      context.nodes.get_inode_id(parent), std::move(name)));
  co_return request.reply_success();
}

KernelRequest::Handler handle_rename(KernelRequest& request, fuse_ino_t old_parent,
                                     std::string old_name, fuse_ino_t new_parent,
                                     std::string new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "unsupported rename flags {:#x}", flags);
  }
  MountContext& context = request.get_context();
  QFS_CO_RETURN_IF_ERROR(co_await context.client.rename_entry(
      context.nodes.get_inode_id(old_parent), std::move(old_name),
      context.nodes.get_inode_id(new_parent), std::move(new_name),
      flags != 0 ? RenameMode::kNoReplace : RenameMode::kReplace));
  co_return request.reply_success();
}

}  // namespace

void register_entry_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = dispatch_request<handle_lookup>;
  operations.forget = handle_forget;
  operations.readlink = handle_readlink;
  operations.mknod = dispatch_request<handle_mknod>;
  operations.mkdir = dispatch_request<handle_mkdir>;
  operations.symlink = dispatch_request<handle_symlink>;
  operations.link = dispatch_request<handle_link>;
  operations.unlink = dispatch_request<handle_unlink>;
  operations.rmdir = dispatch_request<handle_rmdir>;
  operations.rename = dispatch_request<handle_rename>;
}

}  // namespace quorumfs
