// Requests that read or change the contents of an open file.
#include <fcntl.h>
#include <linux/fuse.h>

#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// copy_file_range(2) may copy less than was asked for.
constexpr size_t kMaxCopyBytes = 8 << 20;

Task<Result<Buffer>> read_open_file(MountContext& context, uint64_t open_handle, uint64_t offset,
                                    uint64_t length) {
  const std::shared_ptr<MountNode> node = context.open_files.at(open_handle).node;
  co_await wait_for_buffered_writes(*node);
  co_return co_await context.client.read_file(node->handle, offset, length);
}

KernelRequest::Handler handle_read(KernelRequest& request, fuse_ino_t, size_t length, off_t offset,
                                   fuse_file_info file) {
  QFS_CO_ASSIGN_OR_RETURN(Buffer data,
                          co_await read_open_file(request.get_context(), file.fh, offset, length));
  request.get_context().session.reply_with_data(request.get_raw_request(), std::move(data));
  co_return Result<void>{};
}

struct WriteArguments {
  uint64_t open_handle = 0;
  uint64_t offset = 0;
  Buffer data;
  SetIdBits set_id_bits = SetIdBits::kKeep;
  bool may_be_buffered = true;
};

KernelRequest::Handler write_and_reply(KernelRequest& request, WriteArguments write) {
  MountContext& context = request.get_context();
  const OpenFile file = context.open_files.at(write.open_handle);
  const size_t length = write.data.size();
  if (file.write_buffer && write.may_be_buffered) {
    QFS_CO_RETURN_IF_ERROR(co_await file.write_buffer->add_write(
        write.offset, std::move(write.data), write.set_id_bits));
  } else {
    if (!file.node->write_buffer.expired()) co_await wait_for_buffered_writes(*file.node);
    QFS_CO_RETURN_IF_ERROR(co_await context.client.write_file(
        file.node->handle, write.offset, std::move(write.data), write.set_id_bits));
  }
  fuse_reply_write(request.get_raw_request(), length);
  co_return Result<void>{};
}

void handle_write(fuse_req_t request, fuse_ino_t, const char* data, size_t length, off_t offset,
                  fuse_file_info* file) {
  // The kernel's offset of an append is the size that it last saw, so the partition assigns it.
  // The pages of a shared mapping are written back through any handle, and are never appends.
  const bool is_append = (file->flags & O_APPEND) && !file->writepage;
  const bool clears_set_id_bits = KernelSession::get_write_flags(data) & FUSE_WRITE_KILL_SUIDGID;
  dispatch_request<write_and_reply>(
      request,
      WriteArguments{
          .open_handle = file->fh,
          .offset = is_append ? kAppendOffset : offset,
          .data = KernelSession::get_context(request).session.take_write_data(data, length),
          .set_id_bits = clears_set_id_bits ? SetIdBits::kClear : SetIdBits::kKeep,
          .may_be_buffered = !file->writepage && (file->flags & O_DSYNC) == 0});
}

// Without this, the kernel would copy in writes of 64 KiB.
KernelRequest::Handler handle_copy_file_range(KernelRequest& request, fuse_ino_t,
                                              off_t source_offset, fuse_file_info source,
                                              fuse_ino_t, off_t target_offset,
                                              fuse_file_info target, size_t length, int) {
  QFS_CO_ASSIGN_OR_RETURN(Buffer data,
                          co_await read_open_file(request.get_context(), source.fh, source_offset,
                                                  std::min(length, kMaxCopyBytes)));
  co_return co_await write_and_reply(request, {.open_handle = target.fh,
                                               .offset = static_cast<uint64_t>(target_offset),
                                               .data = std::move(data)});
}

KernelRequest::Handler handle_fsync(KernelRequest& request, fuse_ino_t, int, fuse_file_info file) {
  MountContext& context = request.get_context();
  if (!context.options.is_writeback) {
    // Every write is durable on return. ENOSYS makes the kernel succeed from now on by itself.
    fuse_reply_err(request.get_raw_request(), ENOSYS);
    co_return Result<void>{};
  }
  const OpenFile open_file = context.open_files.at(file.fh);
  const std::shared_ptr<WriteBuffer> buffer =
      open_file.write_buffer ? open_file.write_buffer : open_file.node->write_buffer.lock();
  if (buffer) QFS_CO_RETURN_IF_ERROR(co_await buffer->flush_writes());
  co_return request.reply_success();
}

KernelRequest::Handler handle_fallocate(KernelRequest& request, fuse_ino_t node_id, int flags,
                                        off_t offset, off_t length, fuse_file_info) {
  constexpr int kClearingFlags = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((flags & ~(FALLOC_FL_KEEP_SIZE | kClearingFlags)) != 0) {
    co_return make_error(ErrorCode::kNotSupported, "unsupported fallocate mode {:#x}", flags);
  }
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  co_await wait_for_buffered_writes(*node);
  QFS_CO_RETURN_IF_ERROR(
      co_await context.client.allocate_range(node->handle, offset, length,
                                             {.keeps_size = (flags & FALLOC_FL_KEEP_SIZE) != 0,
                                              .clears_range = (flags & kClearingFlags) != 0}));
  co_return request.reply_success();
}

}  // namespace

Task<void> wait_for_buffered_writes(const MountNode& node) {
  if (const std::shared_ptr<WriteBuffer> buffer = node.write_buffer.lock()) {
    (void)co_await buffer->flush_writes();
  }
}

void register_io_operations(fuse_lowlevel_ops& operations) {
  operations.read = dispatch_request<handle_read>;
  operations.write = handle_write;
  operations.copy_file_range = dispatch_request<handle_copy_file_range>;
  operations.fsync = dispatch_request<handle_fsync>;
  operations.fallocate = dispatch_request<handle_fallocate>;
}

}  // namespace quorumfs
