// Requests that copy, allocate or clear a range of an open file.
#include "fuse/operations/range_operations.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "client/immutable/writer_registry.h"
#include "fuse/caller/caller_locks.h"
#include "fuse/caller/mapping_query.h"
#include "fuse/operations/acl_operations.h"
#include "fuse/operations/read_operations.h"

namespace quorumfs {
namespace {

// copy_file_range(2) may copy less than was asked for.
constexpr size_t kMaxCopyBytes = 8 << 20;
// The kernel's pipe has 16 pages, and an unaligned range spans one more than its length.
constexpr size_t kMaxSingleSpliceBytes = 60 << 10;

// After the reply to a copy, the kernel discards the stores to the rest of its first and last page.
bool shares_page_with_other_bytes(const MountNode& node, Range range) {
  return range.get_length() > 0 && (range.begin % getpagesize() != 0 ||
                                    (range.end % getpagesize() != 0 &&
                                     range.end < node.kernel_attributes.get_expected_size()));
}

// Only a handle that was opened with O_RDWR can have a writable mapping.
bool may_have_writable_mapping(const MountContext& context, const MountNode& node) {
  return std::ranges::any_of(context.open_files, [&](const auto& entry) {
    return entry.second.node.get() == &node && entry.second.process_session_id;
  });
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
  const WriteArguments write{.open_handle = target.fh,
                             .offset = static_cast<uint64_t>(target_offset),
                             .data = std::move(data),
                             .set_id_bits = select_set_id_bits(
                                 request, *request.get_context().open_files.at(target.fh).node),
                             .may_be_buffered = false};
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.open_files.at(target.fh).node;
  const Range range{write.offset, write.offset + write.data.size()};
  if (shares_page_with_other_bytes(*node, range)) {
    if (!may_have_writable_mapping(context, *node)) {
      node->mapping.unaligned_copy_time = context.get_time();
    } else if (range.get_length() <= kMaxSingleSpliceBytes) {
      // The kernel then copies with one ordinary write.
      context.open_files.at(source.fh).is_kernel_copy_source = true;
      context.open_files.at(target.fh).kernel_copies[request.get_caller().pid] = {
          {range.begin, range.begin + length}, write.data};
      fuse_reply_err(request.get_raw_request(), EXDEV);
      co_return Result<void>{};
    } else {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the range [{}, {}) is not page-aligned, and the target has O_RDWR",
                           range.begin, range.end);
    }
  }
  request.set_end_offset(range.end);
  const Result<void> result = co_await request.run_attempts<write_atomically>(write);
  if (!result) context.client.get_writer_registry().record_failed_write(node->handle);
  QFS_CO_RETURN_IF_ERROR(result);
  co_return co_await reply_to_write(request, write, write.data.size());
}

KernelRequest::Handler handle_fallocate(KernelRequest& request, fuse_ino_t node_id, int flags,
                                        off_t offset, off_t length, fuse_file_info) {
  constexpr int kClearingFlags = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((flags & ~(FALLOC_FL_KEEP_SIZE | kClearingFlags)) != 0) {
    co_return make_error(ErrorCode::kNotSupported, "unsupported fallocate mode {:#x}", flags);
  }
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  std::optional<PageAccessQueue::Access> change;
  if ((flags & kClearingFlags) != 0) {
    change.emplace(node->mapping.accesses, PageAccessQueue::Kind::kLocalChange,
                   Range{static_cast<uint64_t>(offset), static_cast<uint64_t>(offset + length)});
    QFS_CO_RETURN_IF_ERROR(co_await invalidate_with_timeout(context, *node, *change));
  }
  co_await wait_for_buffered_writes(*node);
  request.set_end_offset(offset + length);
  const SetIdBits bits = select_set_id_bits(request, *node);
  const auto result = co_await context.open_file_updater.run_local_change(
      node->handle,
      run_under_caller_locks(
          request, context.client.allocate_range(
                       node->handle, offset, length,
                       {.keeps_size = (flags & FALLOC_FL_KEEP_SIZE) != 0,
                        .clears_range = (flags & kClearingFlags) != 0,
                        .clears_set_id_bits = bits != SetIdBits::kKeep,
                        .clears_set_group_id_bit = bits == SetIdBits::kClearAsNonMember})));
  QFS_CO_RETURN_IF_ERROR(result);
  change.reset();
  if ((flags & FALLOC_FL_KEEP_SIZE) == 0) {
    co_await context.attribute_refresher.record_write(*node, offset + length);
  }
  co_return request.reply_success();
}

}  // namespace

Task<void> replace_kernel_copy_data(KernelRequest& request, WriteArguments& write) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  const SystemCall call = co_await context.caller_inspector.read_system_call(thread_id);
  auto& copies = context.open_files.at(write.open_handle).kernel_copies;
  auto entry = copies.extract(thread_id);
  // A copy from another mount has no request of its own, so the entry can be of an earlier call.
  if (!entry || call.number != SYS_copy_file_range || write.offset < entry.mapped().range.begin ||
      is_on_other_device(thread_id, call.arguments[0],
                         context.session.get_identity().device_number)) {
    co_return;
  }
  const auto [range, data] = entry.mapped();
  const size_t position = std::min(write.offset - range.begin, data.size());
  write.data = data.get_slice(position, std::min(write.data.size(), data.size() - position));
  if (write.offset + write.data.size() < range.end) copies.insert(std::move(entry));
}

void register_range_operations(fuse_lowlevel_ops& operations) {
  operations.copy_file_range = dispatch_request<handle_copy_file_range>;
  operations.fallocate = dispatch_request<handle_fallocate>;
}

}  // namespace quorumfs
