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

KernelRequest::Handler handle_read(KernelRequest& request, fuse_ino_t node_id, size_t length,
                                   off_t offset, fuse_file_info file) {
  MountContext& context = request.get_context();
  // Only a read into the page cache has no lock owner. Some kernels serve sendfile(2) and splice(2)
  // from there, without another request. EINVAL makes programs fall back to read(2).
  if (file.lock_owner == 0) {
    const SystemCall call =
        co_await context.caller_inspector.read_system_call(request.get_caller().pid);
    if (call.is_caching_without_mapping(context.nodes.get_inode_id(node_id))) {
      co_return make_error(ErrorCode::kInvalidArgument, "only mappings may use the page cache");
    }
  }
  QFS_CO_ASSIGN_OR_RETURN(Buffer data, co_await read_open_file(context, file.fh, offset, length));
  context.session.reply_with_data(request.get_raw_request(), std::move(data));
  co_return Result<void>{};
}

struct WriteArguments {
  uint64_t open_handle = 0;
  uint64_t offset = 0;
  Buffer data;
  SetIdBits set_id_bits = SetIdBits::kKeep;
  bool may_be_buffered = true;
};

// Writes or buffers a prefix of the data, and returns its length.
Task<Result<size_t>> write_first_part(MountContext& context, const OpenFile& file,
                                      const WriteArguments& write) {
  if (file.write_buffer && write.may_be_buffered) {
    const Buffer part = file.write_buffer->get_sizer().get_first_part(write.data);
    QFS_CO_ASSIGN_OR_RETURN(const bool is_buffered, co_await file.write_buffer->add_write(
                                                        write.offset, part, write.set_id_bits));
    if (is_buffered) {
      // The caller's next write follows at once.
      context.poller.start_polling();
      co_return part.size();
    }
  }
  if (!file.node->write_buffer.expired()) co_await wait_for_buffered_writes(*file.node);
  // A write after dropped ones would leave a hole.
  if (file.write_buffer && file.write_buffer->has_failed()) {
    QFS_CO_RETURN_IF_ERROR(co_await file.write_buffer->flush_writes());
  }
  while (true) {
    const Buffer part = context.write_sizer.get_first_part(write.data);
    Result<WriteResult> result = co_await context.write_sizer.measure_write(
        part.size(),
        context.client.write_file(file.node->handle, write.offset, part, write.set_id_bits));
    if (result) co_return part.size();
    if (!has_error(result, ErrorCode::kOverloaded) || part.size() <= WriteSizer::kMinPartLength) {
      co_return Failure(std::move(result.error()));
    }
  }
}

// Removes each part from `write` once it is written, so that another attempt continues after it.
Task<Result<void>> write_parts(KernelRequest& request, WriteArguments* write) {
  MountContext& context = request.get_context();
  const OpenFile file = context.open_files.at(write->open_handle);
  file.node->truncation_filter.record_other_change(request.get_caller().pid);
  while (!write->data.empty()) {
    QFS_CO_ASSIGN_OR_RETURN(const size_t length, co_await write_first_part(context, file, *write));
    write->data = write->data.get_slice(length, write->data.size() - length);
    if (write->offset != kAppendOffset) write->offset += length;
  }
  co_return Result<void>{};
}

// Replies with a short count if only the first parts succeed. `write` keeps the others.
KernelRequest::Handler write_and_reply(KernelRequest& request, WriteArguments& write) {
  const size_t length = write.data.size();
  const Result<void> result = co_await request.run_attempts<write_parts>(&write);
  if (!result) {
    if (write.data.size() == length) co_return result;
    request.get_context().failed_write_log.record_failure(request.get_origin(), result.error());
  }
  fuse_reply_write(request.get_raw_request(), length - write.data.size());
  co_return Result<void>{};
}

KernelRequest::Handler write_or_append(KernelRequest& request, WriteArguments write,
                                       bool has_append_flag) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.open_files.at(write.open_handle).node;
  const std::shared_ptr<WriteSequencer> sequencer = node->write_sequencer;
  const pid_t thread_id = request.get_caller().pid;
  std::optional<WriteSequencer::Ticket> ticket(std::in_place, *sequencer, thread_id);
  const SystemCall call = co_await context.caller_inspector.read_system_call(thread_id);
  co_await ticket->wait_until_first();

  std::optional<MountNode::LastAppend>& last_append = node->last_append;
  const bool follows_append =
      last_append && last_append->thread_id == thread_id && last_append->end_offset == write.offset;
  const CallerInspector::Write inspected_write{node->handle.inode_id, write.data, has_append_flag,
                                               follows_append};
  QFS_CO_ASSIGN_OR_RETURN(const bool is_append,
                          co_await context.caller_inspector.is_appending(call, inspected_write));
  if (!is_append) {
    ticket.reset();
    co_return co_await write_and_reply(request, write);
  }

  const bool follows_failed_part =
      follows_append && !last_append->allows_next_part && !call.is_synchronous_write();
  last_append = {.thread_id = thread_id, .end_offset = write.offset + write.data.size()};
  if (follows_failed_part) {
    co_return make_error(ErrorCode::kAborted, "an earlier part of the append has failed");
  }
  // The kernel's offset of an append is the size that it last saw, so the partition assigns it.
  write.offset = kAppendOffset;
  // The ticket is held across the attempts.
  Result<void> result = co_await write_and_reply(request, write);
  // A failed synchronous call has no further parts, so a write at its end offset is a new call.
  if (last_append)
    last_append->allows_next_part = write.data.empty() || call.is_synchronous_write();
  co_return result;
}

// The kernel writes the pages of a shared mapping through any handle of the file.
KernelRequest::Handler write_pages(KernelRequest& request, WriteArguments write) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.open_files.at(write.open_handle).node;
  request.set_write_origin(context.open_files.at(write.open_handle).origin);
  co_await wait_for_buffered_writes(*node);
  const Result<void> result =
      co_await context.page_writer.write_pages(node->handle, write.offset, write.data);
  if (!result) {
    for (auto& [open_handle, file] : context.open_files) {
      if (file.node == node) file.page_write_error = result.error();
    }
    co_return Failure(result.error());
  }
  fuse_reply_write(request.get_raw_request(), write.data.size());
  co_return Result<void>{};
}

void handle_write(fuse_req_t request, fuse_ino_t, const char* data, size_t length, off_t offset,
                  fuse_file_info* file) {
  const bool clears_set_id_bits = KernelSession::get_write_flags(data) & FUSE_WRITE_KILL_SUIDGID;
  WriteArguments write{
      .open_handle = file->fh,
      .offset = static_cast<uint64_t>(offset),
      .data = KernelSession::get_context(request).session.take_write_data(data, length),
      .set_id_bits = clears_set_id_bits ? SetIdBits::kClear : SetIdBits::kKeep,
      .may_be_buffered = (file->flags & (O_DSYNC | O_DIRECT)) == 0};
  if (file->writepage) return dispatch_request<write_pages>(request, std::move(write));
  dispatch_request<write_or_append>(request, std::move(write), (file->flags & O_APPEND) != 0);
}

// Without this, the kernel would copy in writes of 64 KiB.
KernelRequest::Handler handle_copy_file_range(KernelRequest& request, fuse_ino_t,
                                              off_t source_offset, fuse_file_info source,
                                              fuse_ino_t, off_t target_offset,
                                              fuse_file_info target, size_t length, int) {
  request.set_write_origin(request.get_context().open_files.at(target.fh).origin);
  QFS_CO_ASSIGN_OR_RETURN(Buffer data,
                          co_await read_open_file(request.get_context(), source.fh, source_offset,
                                                  std::min(length, kMaxCopyBytes)));
  // The request does not say whether the descriptor or the mount is synchronous.
  WriteArguments write{.open_handle = target.fh,
                       .offset = static_cast<uint64_t>(target_offset),
                       .data = std::move(data),
                       .may_be_buffered = false};
  co_return co_await write_and_reply(request, write);
}

KernelRequest::Handler handle_fsync(KernelRequest& request, fuse_ino_t, int, fuse_file_info file) {
  const OpenFile open_file = request.get_context().open_files.at(file.fh);
  // The kernel reports lost pages only once, although they stay lost.
  if (open_file.page_write_error) co_return Failure(*open_file.page_write_error);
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
  node->truncation_filter.record_other_change(request.get_caller().pid);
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
    co_await buffer->wait_for_writes();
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
