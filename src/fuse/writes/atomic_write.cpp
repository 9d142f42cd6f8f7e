#include "fuse/writes/atomic_write.h"

#include "client/lock_manager.h"
#include "fuse/caller/caller_locks.h"
#include "fuse/writes/write_acknowledgement.h"

namespace quorumfs {

Task<void> wait_for_buffered_writes(const MountNode& node) {
  if (const std::shared_ptr<WriteBuffer> buffer = node.write_buffer.lock()) {
    co_await buffer->wait_for_writes();
  }
}

Task<Result<void>> invalidate_with_timeout(MountContext& context, const MountNode& node,
                                           PageAccessQueue::Access& change) {
  const std::optional<Result<void>> result =
      co_await run_with_deadline(context.page_invalidator.invalidate_pages(node.node_id, change),
                                 context.get_time() + kInvalidationTimeout);
  if (result) co_return *result;
  co_return make_error(ErrorCode::kUnavailable, "the kernel has not dropped the pages within {} s",
                       to_seconds(kInvalidationTimeout));
}

Task<Result<void>> write_atomically(KernelRequest& request, WriteArguments write) {
  MountContext& context = request.get_context();
  const OpenFile file = context.open_files.at(write.open_handle);
  const InodeId inode_id = file.node->handle.inode_id;
  WriteSizer& sizer = file.write_buffer ? file.write_buffer->get_sizer() : context.writes.sizer;
  PageAccessQueue& pages = file.node->mapping.accesses;
  PageAccessQueue::Access change(pages, PageAccessQueue::Kind::kLocalChange,
                                 write.get_possible_range());
  const auto may_have_pages = [&] { return pages.may_have_pages(write.get_possible_range()); };
  if (file.write_buffer && write.may_be_buffered && write.data.size() <= sizer.get_part_length() &&
      !context.lifecycle.is_handing_over && !has_lock_beyond_commit(request, inode_id)) {
    if (may_have_pages()) {
      QFS_CO_RETURN_IF_ERROR(co_await invalidate_with_timeout(context, *file.node, change));
    }
    QFS_CO_RETURN_IF_ERROR(
        co_await file.write_buffer->add_write(write.offset, write.data, write.set_id_bits));
    // The caller's next write follows at once.
    context.poller.start_polling();
    co_return Result<void>{};
  }
  if (!file.node->write_buffer.expired()) co_await wait_for_buffered_writes(*file.node);
  // A write after dropped ones would leave a hole.
  QFS_CO_RETURN_IF_ERROR(check_buffered_writes(context.open_files.at(write.open_handle)));
  while (true) {
    const TimePoint start_time = context.get_time();
    const size_t part_length = std::min(write.data.size(), sizer.get_part_length());
    const auto start_write = [&](Event* commit_gate) {
      return context.client.write_file(file.node->handle, write.offset, write.data,
                                       {write.set_id_bits, commit_gate, part_length});
    };
    std::optional<Task<Result<void>>> invalidation;
    if (may_have_pages()) {
      invalidation = context.page_invalidator.invalidate_pages(file.node->node_id, change);
    }
    Task<Result<WriteResult>> attempt =
        write_under_caller_locks(request, inode_id, start_write, std::move(invalidation));
    Result<WriteResult> result = co_await context.open_file_updater.run_local_change(
        file.node->handle, sizer.measure_write(write.data.size(), std::move(attempt)));
    if (result && result->offset > write.kernel_offset) {
      co_await context.open_file_updater.update_after_append(*file.node, result->version,
                                                             start_time + kSizeUpdateTimeout);
    }
    if (result) co_return Result<void>{};
    if (!has_error(result, ErrorCode::kOverloaded) || part_length <= WriteSizer::kMinPartLength) {
      co_return Failure(std::move(result.error()));
    }
  }
}

KernelRequest::Handler reply_to_write(KernelRequest& request, const WriteArguments& write,
                                      size_t length) {
  MountContext& context = request.get_context();
  if (length > 0) {
    co_await context.attribute_refresher.record_write(
        *context.open_files.at(write.open_handle).node, write.offset + length);
  }
  fuse_reply_write(request.get_raw_request(), length);
  co_return Result<void>{};
}

}  // namespace quorumfs
