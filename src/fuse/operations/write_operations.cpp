// Requests that write to an open file or synchronize it.
#include <fcntl.h>
#include <linux/fuse.h>

#include "client/lock_manager.h"
#include "fuse/caller/caller_locks.h"
#include "fuse/operations/acl_operations.h"
#include "fuse/operations/range_operations.h"
#include "fuse/writes/call_write.h"
#include "fuse/writes/write_acknowledgement.h"

namespace quorumfs {
namespace {

KernelRequest::Handler write_or_append(KernelRequest& request, WriteArguments write,
                                       int file_flags) {
  // A core dump has no system call whose flags and length could be inspected.
  if (request.get_context().open_files.at(write.open_handle).is_core_dump) {
    QFS_CO_RETURN_IF_ERROR(co_await request.run_attempts<write_atomically>(write));
    co_return co_await reply_to_write(request, write, write.data.size());
  }
  const OpenFile& file = request.get_context().open_files.at(write.open_handle);
  const std::shared_ptr<MountNode> node = file.node;
  if (file.kernel_copies.contains(request.get_caller().pid)) {
    co_await replace_kernel_copy_data(request, write);
    // The copy then returns a short count.
    if (write.data.empty()) co_return co_await reply_to_write(request, write, 0);
  }
  const bool is_size_inflated = node->kernel_attributes.is_size_inflated();
  QFS_CO_ASSIGN_OR_RETURN(const Range written, co_await write_request(request, write, file_flags));
  const size_t length = written.get_length();
  write.offset = written.begin;
  // An asynchronous write does not raise the size if it was within it at its submission.
  if (is_size_inflated && node->writes.has_asynchronous_writes && length > 0) {
    AttributeRefresher& refresher = request.get_context().attribute_refresher;
    co_await refresher.record_write(*node, write.offset + length);
    node->kernel_attributes.record_change();
    co_await refresher.raise_size(*node);
  }
  co_return co_await reply_to_write(request, write, length);
}

Task<Result<void>> commit_pages(MountContext& context, const MountNode& node,
                                const PageWriter::Target& target, const WriteArguments& write) {
  co_await wait_for_buffered_writes(node);
  co_return co_await context.page_writer.write_pages(target, write.offset, write.data);
}

// The kernel writes the pages of a shared mapping through any handle of the file.
KernelRequest::Handler write_pages(KernelRequest& request, WriteArguments write) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.open_files.at(write.open_handle).node;
  const RequestOrigin origin = context.open_files.at(write.open_handle).origin;
  request.set_write_origin(origin);
  const Range pages{write.offset, write.offset + write.data.size()};
  PageAccessQueue::Access access(node->mapping.accesses, PageAccessQueue::Kind::kPageWrite, pages);
  context.open_file_updater.record_kernel_size(*node, pages.end);
  ChangeGuards guards;
  const auto verify_locks = std::bind_front(
      verify_locks_before_page_write, std::ref(context), origin.thread_id,
      context.open_files.at(write.open_handle).process_session_id.value_or(kNoProcessSessionId),
      node->handle.inode_id, std::ref(guards));
  const PageWriter::Target target{node->handle, node->mapping.shared_pages, verify_locks,
                                  context.open_file_updater.make_store_order_check(*node, pages)};
  bool is_answered = false;
  const auto send_reply = [&] {
    if (!std::exchange(is_answered, true))
      fuse_reply_write(request.get_raw_request(), write.data.size());
  };
  const Result<void> result =
      co_await access.run_page_write(commit_pages(context, *node, target, write), send_reply);
  // The kernel would pass an error to the next read, write or close by any process.
  if (!result) record_lost_pages(context, *node, origin, pages, result.error());
  send_reply();
  co_return Result<void>{};
}

void handle_write(fuse_req_t request, fuse_ino_t, const char* data, size_t length, off_t offset,
                  fuse_file_info* file) {
  MountContext& context = KernelSession::get_context(request);
  const bool clears_set_id_bits = KernelSession::get_write_flags(data) & FUSE_WRITE_KILL_SUIDGID;
  WriteArguments write{
      .request_id = context.session.get_request_header().unique,
      .open_handle = file->fh,
      .offset = static_cast<uint64_t>(offset),
      .data = context.session.take_write_data(data, length),
      .set_id_bits = clears_set_id_bits
                         ? select_cleared_bits(request, *context.open_files.at(file->fh).node)
                         : SetIdBits::kKeep,
      // After a restart of the mount, an NFS server would confirm the lost writes at their COMMIT.
      .may_be_buffered = (file->flags & (O_DSYNC | O_DIRECT)) == 0 &&
                         !KernelSession::get_context(request).nfs_gateway.is_active()};
  if (file->writepage) return dispatch_request<write_pages>(request, std::move(write));
  dispatch_request<write_or_append>(request, std::move(write), file->flags);
}

KernelRequest::Handler handle_fsync(KernelRequest& request, fuse_ino_t, int, fuse_file_info file) {
  QFS_CO_RETURN_IF_ERROR(co_await synchronize_open_file(request.get_context(), file.fh));
  co_return request.reply_success();
}

}  // namespace

void register_write_operations(fuse_lowlevel_ops& operations) {
  operations.write = handle_write;
  operations.fsync = dispatch_request<handle_fsync>;
}

}  // namespace quorumfs
