// Requests that read an open file, directly or into the page cache.
#include "fuse/operations/read_operations.h"

#include <sys/syscall.h>

#include "fuse/caller/request_matching.h"
#include "fuse/operations/direct_read.h"
#include "fuse/writes/atomic_write.h"

namespace quorumfs {
namespace {

// A file that grows during each read of its last page must not starve that read.
constexpr int kMaxPageReadCount = 4;

Failure make_expired_watch_error() {
  return make_error(ErrorCode::kUnavailable, "no leader has confirmed the file's watch within {} s",
                    to_seconds(kInvalidationTimeout));
}

void record_page_read(MountContext& context, MountNode& node, uint64_t offset, uint64_t length,
                      std::string_view data, const std::vector<FileExtent>& extents) {
  if (offset == 0) node.mapping.accesses.record_first_page(data);
  const uint64_t end_offset = offset + data.size();
  const uint64_t min_size = node.kernel_attributes.get_min_size();
  const Range beyond_size{std::clamp(min_size, offset, end_offset), end_offset};
  node.mapping.accesses.record_bytes_beyond_size(beyond_size);
  if (node.writer_count > 0) {
    node.mapping.shared_pages.record_page_read(offset, length, data, min_size);
    node.mapping.shared_pages.record_extents({offset, end_offset}, extents);
    context.page_writer.get_page_copies().add_pages(node.handle, offset, data);
    // Until the kernel reads them again, a store of a zero to those bytes is not recognized.
    if (beyond_size.get_length() > 0)
      context.open_file_updater.start_invalidation(node.handle, beyond_size);
  }
  // The kernel takes a short read for the end of the file.
  if (data.size() < length) {
    node.kernel_attributes.record_end_of_file(end_offset);
    node.mapping.accesses.record_end_of_file(end_offset);
  }
}

// Errors: kUnavailable if the file's watch stays expired; kUnauthenticated; kFileGone.
Task<Result<void>> wait_for_page_read_start(MountContext& context, const MountNode& node,
                                            PageAccessQueue::Access& page_read, SystemCall call) {
  const PageAccessQueue& accesses = node.mapping.accesses;
  while (!co_await page_read.wait_for_predecessors(context.get_time() + kInvalidationTimeout)) {
    // No access to a mapping may fail only because the expiry has dropped its pages.
    const bool may_refault = call.number != SYS_sendfile && call.number != SYS_copy_file_range &&
                             accesses.had_pages_at_suspension();
    if (accesses.are_reads_suspended() && !may_refault) co_return make_expired_watch_error();
  }
  // The client's caches could answer the read, but no leader can confirm its result.
  if (accesses.are_reads_suspended() && accesses.is_client_refused()) {
    co_return make_error(ErrorCode::kUnauthenticated,
                         "the cluster refuses this mount's key or program version");
  }
  if (!accesses.are_reads_refused()) co_return Result<void>{};
  co_return make_error(ErrorCode::kFileGone,
                       "a restore or recovery has undone the freeze or publication");
}

KernelRequest::Handler handle_read(KernelRequest& request, fuse_ino_t node_id, size_t length,
                                   off_t offset, fuse_file_info file) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.nodes.get_node(node_id);
  // Only a read into the page cache has no lock owner.
  if (file.lock_owner != 0) {
    const TransferRequest read{
        .inode_id = node->handle.inode_id,
        .offset = static_cast<uint64_t>(offset),
        .file_flags = file.flags,
        .is_at_unadvanced_offset =
            context.open_files.at(file.fh).last_read.record_request(offset, length),
        .read_length = length};
    co_return co_await reply_to_direct_read(request, read,
                                            read_open_file(context, file.fh, offset, length));
  }
  node->mapping.may_have_cached_pages = true;
  if (node->writer_count > 0) context.writable_mapping_node_ids.insert(node->node_id);
  PageAccessQueue::Access page_read(node->mapping.accesses, PageAccessQueue::Kind::kPageRead,
                                    Range{static_cast<uint64_t>(offset), offset + length});
  context.open_file_updater.update_pause_guard(*node);
  SystemCall call;
  if (!node->mapping.has_final_pages)
    call = co_await context.caller_inspector.read_system_call(request.get_caller().pid);
  const bool is_kernel_copy =
      call.number == SYS_copy_file_range && context.open_files.at(file.fh).is_kernel_copy_source;
  // Some kernels serve sendfile(2) and splice(2) from the page cache, without another request.
  // EINVAL makes programs fall back to read(2).
  if (!is_kernel_copy && call.is_caching_without_mapping(node->handle.inode_id)) {
    co_return make_error(ErrorCode::kInvalidArgument, "only mappings may use the page cache");
  }
  // Before the read has started, other clients' changes need not wait for it.
  co_await wait_for_buffered_writes(*node);
  Buffer data;
  std::vector<FileExtent> extents;
  bool is_outdated = false;
  int read_count = 0;
  // Only a watch lets an update correct the kernel's size.
  const bool may_refuse_short_read =
      call.number == SYS_sendfile && context.open_files.at(file.fh).watch != nullptr;
  bool exposes_zeros = false;
  do {
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_page_read_start(context, *node, page_read, call));
    const uint64_t initial_size = node->kernel_attributes.get_expected_size();
    QFS_CO_ASSIGN_OR_RETURN(
        data, co_await context.client.read_file(node->handle, offset, length, &extents));
    // With an inflated size, the kernel would take the zeros after the end of the file for data.
    if (data.size() < length && node->kernel_attributes.is_size_inflated() &&
        !node->mapping.accesses.are_reads_suspended()) {
      QFS_CO_RETURN_IF_ERROR(
          co_await context.attribute_refresher.end_size_inflation_under_page_lock(node));
    }
    exposes_zeros =
        may_refuse_short_read && data.size() < length &&
        co_await context.attribute_refresher.may_exceed_size(*node, offset + data.size());
    // The kernel may already have a size that was recorded during the read.
    is_outdated = data.size() < length && node->kernel_attributes.get_expected_size() >
                                              std::max(initial_size, offset + data.size());
  } while (node->mapping.accesses.are_reads_suspended() ||
           (is_outdated && ++read_count < kMaxPageReadCount));
  // sendfile(2) would return zeros up to the kernel's size. Its callers repeat it after EINTR.
  if (exposes_zeros) {
    node->kernel_attributes.record_change();
    context.open_file_updater.start_invalidation(node->handle, {});
    co_return make_error(ErrorCode::kInterrupted, "the file's size has changed during the read");
  }
  record_page_read(context, *node, offset, length, data.get_view(), extents);
  context.session.reply_with_data(request.get_raw_request(), std::move(data));
  co_return Result<void>{};
}

}  // namespace

Task<Result<Buffer>> read_open_file(MountContext& context, uint64_t open_handle, uint64_t offset,
                                    uint64_t length) {
  if (context.open_files.at(open_handle).reads_as_empty) co_return Buffer();
  const std::shared_ptr<MountNode> node = context.open_files.at(open_handle).node;
  co_await wait_for_buffered_writes(*node);
  PageAccessQueue& accesses = node->mapping.accesses;
  const Range range{offset, offset + length};
  // A read that times out must not discard the stores of a mapping.
  if (!co_await accesses.wait_for_deferred_commits(range,
                                                   context.get_time() + kInvalidationTimeout))
    co_return make_expired_watch_error();
  co_await accesses.wait_for_answered_writes(range);
  co_return co_await context.client.read_file(node->handle, offset, length);
}

void register_read_operations(fuse_lowlevel_ops& operations) {
  operations.read = dispatch_request<handle_read>;
}

}  // namespace quorumfs
