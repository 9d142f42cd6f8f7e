// Keeps every request on a snapshot node from the handlers of live inodes.
#include <cstring>

#include "fuse/mount_context.h"
#include "fuse/operations/handle_lookup.h"
#include "fuse/snapshots/snapshot_requests.h"

namespace quorumfs {
namespace {

using Operations = fuse_lowlevel_ops;

template <auto kHandler, typename... Arguments>
void route_request(fuse_req_t request, fuse_ino_t node_id, Arguments... arguments) {
  if (node_id == SyncfsErrorReporter::kNodeId)
    return KernelSession::get_context(request).syncfs_errors.answer_request(request);
  const Operations& operations = is_snapshot_node(node_id)
                                     ? get_snapshot_operations()
                                     : KernelSession::get_context(request).live_operations;
  if (operations.*kHandler != nullptr)
    return (operations.*kHandler)(request, node_id, arguments...);
  fuse_reply_err(request, EROFS);
}

void route_lookup(fuse_req_t request, fuse_ino_t node_id, const char* name) {
  const SyncfsErrorReporter& reporter = KernelSession::get_context(request).syncfs_errors;
  if (reporter.is_own_lookup(request, name)) return reporter.answer_request(request);
  if (is_handle_lookup(name)) return dispatch_handle_lookup(request, node_id, name);
  route_request<&Operations::lookup>(request, node_id, name);
}

void route_opendir(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* file) {
  KernelSession::get_context(request).nfs_gateway.detect_server(*fuse_req_ctx(request));
  route_request<&Operations::opendir>(request, node_id, file);
}

// Only these two can name a snapshot node in second position: the target of a copy is open for
// writing.
void route_link(fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent_id, const char* name) {
  if (!is_snapshot_node(parent_id))
    return route_request<&Operations::link>(request, node_id, parent_id, name);
  fuse_reply_err(request, EROFS);
}

void route_rename(fuse_req_t request, fuse_ino_t old_parent_id, const char* old_name,
                  fuse_ino_t new_parent_id, const char* new_name, unsigned flags) {
  if (!is_snapshot_node(new_parent_id)) {
    return route_request<&Operations::rename>(request, old_parent_id, old_name, new_parent_id,
                                              new_name, flags);
  }
  fuse_reply_err(request, EROFS);
}

void route_symlink(fuse_req_t request, const char* target, fuse_ino_t parent_id, const char* name) {
  if (!is_snapshot_node(parent_id)) {
    return KernelSession::get_context(request).live_operations.symlink(request, target, parent_id,
                                                                       name);
  }
  fuse_reply_err(request, EROFS);
}

template <auto... kHandlers>
Operations route_handlers(Operations unrouted) {
  Operations routed{};
  ((routed.*kHandlers = route_request<kHandlers>, unrouted.*kHandlers = nullptr), ...);
  routed.symlink = route_symlink;
  unrouted.symlink = nullptr;
  // A new handler must be added to the list below.
  const Operations none{};
  QFS_CHECK(std::memcmp(&unrouted, &none, sizeof none) == 0);
  return routed;
}

}  // namespace

Operations make_routing_operations(const Operations& live_operations) {
  Operations operations = route_handlers<
      &Operations::bmap, &Operations::copy_file_range, &Operations::create, &Operations::fallocate,
      &Operations::flock, &Operations::flush, &Operations::forget, &Operations::fsync,
      &Operations::getattr, &Operations::getlk, &Operations::getxattr, &Operations::link,
      &Operations::listxattr, &Operations::lookup, &Operations::mkdir, &Operations::mknod,
      &Operations::open, &Operations::opendir, &Operations::read, &Operations::readdir,
      &Operations::readdirplus, &Operations::readlink, &Operations::release,
      &Operations::releasedir, &Operations::removexattr, &Operations::rename, &Operations::rmdir,
      &Operations::setattr, &Operations::setlk, &Operations::setxattr, &Operations::statfs,
      &Operations::unlink, &Operations::write>(live_operations);
  operations.lookup = route_lookup;
  operations.opendir = route_opendir;
  operations.link = route_link;
  operations.rename = route_rename;
  return operations;
}

}  // namespace quorumfs
