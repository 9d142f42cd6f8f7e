#include "fuse/immutable/frozen_files.h"

#include <fcntl.h>

#include "client/immutable/writer_registry.h"
#include "fuse/caller/open_calls.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// Ganesha opens each file of a listing for its attributes, and one error fails the whole listing.
bool is_server_listing(const MountContext& context, pid_t thread_id) {
  return std::ranges::any_of(context.listings.open_directories, [&](const auto& entry) {
    const auto& ids = entry.second->server_thread_and_node_ids;
    return ids && ids->first == thread_id;
  });
}

}  // namespace

void FrozenFiles::detach_nodes_after_rollback() {
  const Epoch rollback_epoch = context_.client.get_cluster_view().get_map()->rollback_epoch();
  if (std::exchange(rollback_epoch_, rollback_epoch) == rollback_epoch) return;
  for (const std::shared_ptr<MountNode>& node : context_.nodes.list_attached_nodes()) {
    const FileAttributes& attributes = node->kernel_attributes.get_latest();
    if (!attributes.is_frozen && !attributes.is_immutable && !node->mapping.has_final_pages)
      continue;
    context_.nodes.detach_node(*node);
    node->precedes_rollback = true;
    node->mapping.has_final_pages = false;
  }
}

Task<Result<bool>> FrozenFiles::prepare_open(pid_t thread_id, std::shared_ptr<MountNode> node,
                                             int flags) {
  detach_nodes_after_rollback();
  if (node->precedes_rollback) {
    co_return make_error(ErrorCode::kFileGone, "the node precedes a restore or recovery");
  }
  if (node->mapping.has_private_pages) {
    co_return make_error(ErrorCode::kFileGone, "the node id was meant for a truncation");
  }
  if (!node->kernel_attributes.get_latest().has_final_contents()) {
    // A lookup can show a restore before the cluster map does.
    node->mapping.has_final_pages = false;
    co_return false;
  }
  // An NFS 4 client opens a cached name by its handle, and looks it up again only after ESTALE.
  if (node->kernel_attributes.get_latest().link_count == 0 &&
      context_.nfs_gateway.is_server_thread(thread_id) && !is_server_listing(context_, thread_id)) {
    co_return make_error(ErrorCode::kFileGone, "inode_id={} was deleted or recreated",
                         node->handle.inode_id);
  }
  if ((flags & O_ACCMODE) == O_RDONLY) co_return co_await verify_pages(node);
  if (context_.nfs_gateway.may_be_lock_open(thread_id, flags)) {
    co_return make_error(ErrorCode::kPermissionDenied, "inode_id={} is frozen or published",
                         node->handle.inode_id);
  }
  const InodeId inode_id = node->handle.inode_id;
  const bool is_replaceable = node->kernel_attributes.get_latest().may_need_recreation();
  // Its SETATTR could wait for the inode's lock behind a truncation that waits for this file's
  // close.
  if (is_replaceable && co_await is_truncating_call(context_.caller_inspector, thread_id) == true)
    co_return reservations_.refuse_call(thread_id, *node);
  // Ganesha opens by handle, and would reopen a descriptor with O_WRONLY for the next user who only
  // reads, with O_RDWR.
  if (context_.nfs_gateway.is_server_thread(thread_id))
    co_return make_final_contents_error(inode_id);
  FrozenFileUpdates& updates = context_.frozen_file_updates;
  if (is_replaceable && co_await updates.request_repetition(thread_id, *node)) {
    co_return make_error(ErrorCode::kFileGone, "the update of inode_id={} needs another node",
                         inode_id);
  }
  if ((flags & O_ACCMODE) != O_RDWR) co_return true;
  const Result<bool> refusal = make_final_contents_error(inode_id);
  if (is_replaceable) updates.record_failure(thread_id, inode_id, refusal.error());
  co_return refusal;
}

// Pages from before the freeze can be outdated, and an earlier writer can still change them.
Task<bool> FrozenFiles::verify_pages(std::shared_ptr<MountNode> node) {
  if (node->mapping.has_final_pages) co_return true;
  if (node->writer_count > 0) co_return false;
  AttributeRefresher& refresher = context_.attribute_refresher;
  if (node->mapping.may_have_cached_pages) {
    if (!co_await refresher.discard_cached_pages(node, /*may_open_file=*/false)) co_return false;
  }
  const uint64_t change_count = node->kernel_attributes.get_change_count();
  std::ignore = co_await refresher.refresh_attributes(node);
  node->mapping.has_final_pages |= node->writer_count == 0 && !node->precedes_rollback &&
                                   node->kernel_attributes.is_confirmed(change_count);
  co_return node->mapping.has_final_pages;
}

// mmap(2) sends no request, and no call that programs check would report a discarded store.
Failure make_final_contents_error(InodeId inode_id) {
  return make_error(ErrorCode::kNotPermitted,
                    "inode_id={} is frozen or published, and cannot be opened for an update",
                    inode_id);
}

}  // namespace quorumfs
