#include "fuse/writes/write_acknowledgement.h"

#include "client/immutable/writer_registry.h"

namespace quorumfs {
namespace {

// An update of the kernel can wait for page writes, and so for the end of an outage.
constexpr Duration kKernelUpdateTimeout = 1s;

void record_lost_write(MountContext& context, const MountNode& node, RequestOrigin origin,
                       std::optional<Error> OpenFile::* member, const Error& error) {
  for (auto& [open_handle, file] : context.open_files) {
    if (file.node.get() != &node) continue;
    file.*member = error;
    file.has_reported_page_write_error = false;
  }
  // Nobody can open a file that is gone.
  if (error.code != ErrorCode::kFileGone) {
    context.writes.unreported_errors[node.handle] = error;
    context.syncfs_errors.report_loss();
  }
  context.client.get_writer_registry().record_failed_write(node.handle);
  context.logs.failed_writes.record_failure(origin, error);
}

// Also waits until the kernel's size includes the writes.
Task<Result<void>> flush_buffer(MountContext& context, const MountNode& node, WriteBuffer& buffer) {
  QFS_CO_RETURN_IF_ERROR(co_await buffer.flush_writes());
  const WriteResult commit = node.kernel_attributes.get_buffered_commit();
  if (commit.file_size > node.kernel_attributes.get_min_size()) {
    co_await context.open_file_updater.update_after_append(
        node, commit.version, context.get_time() + kKernelUpdateTimeout);
  }
  co_return Result<void>{};
}

// After an error, no call may return the discarded stores.
Task<Result<void>> check_page_writes(MountContext& context, OpenFile file) {
  if (!file.page_write_error) co_return Result<void>{};
  PageAccessQueue& accesses = file.node->mapping.accesses;
  co_await run_with_deadline(context.page_invalidator.invalidate_ranges(
                                 file.node->node_id, accesses, accesses.get_failed_pages()),
                             context.get_time() + kKernelUpdateTimeout);
  co_return Failure(*file.page_write_error);
}

}  // namespace

void handle_buffered_commit(MountContext& context, fuse_ino_t node_id, RequestOrigin origin,
                            const Result<WriteResult>& result) {
  const std::shared_ptr<MountNode> node = context.nodes.find_node_by_id(node_id);
  if (!node) return;
  if (!result)
    return record_lost_write(context, *node, origin, &OpenFile::buffer_error, result.error());
  node->kernel_attributes.record_buffered_commit(*result, context.get_time());
  // Another client's append has preceded this one.
  if (result->file_size > node->kernel_attributes.get_expected_size())
    context.open_file_updater.start_invalidation(node->handle, {result->offset, UINT64_MAX});
}

void record_lost_pages(MountContext& context, MountNode& node, RequestOrigin origin, Range pages,
                       const Error& error) {
  record_lost_write(context, node, origin, &OpenFile::page_write_error, error);
  // The kernel keeps the discarded stores in its pages, and marks those as clean.
  // After a conflict, the PageWriter has removed the contents of the pages that it concerns.
  node.mapping.accesses.record_failed_pages(pages);
  if (error.code != ErrorCode::kConflict) node.mapping.shared_pages.remove_contents(pages);
  context.open_file_updater.start_page_removal(node, pages);
}

Result<void> check_buffered_writes(const OpenFile& file) {
  if (file.write_buffer && file.write_buffer->has_failed())
    return Failure(*file.write_buffer->get_error());
  if (file.buffer_error) return Failure(*file.buffer_error);
  return {};
}

Task<Result<void>> flush_open_file(MountContext& context, uint64_t open_handle) {
  const OpenFile file = context.open_files.at(open_handle);
  // The kernel sends no further requests for a killed call, whose first one has committed all data.
  if (!file.split_writes.empty())
    context.open_file_updater.start_invalidation(file.node->handle, {});
  if (file.write_buffer)
    QFS_CO_RETURN_IF_ERROR(co_await flush_buffer(context, *file.node, *file.write_buffer));
  if (file.is_writable) QFS_CO_RETURN_IF_ERROR(check_buffered_writes(file));
  if (!file.process_session_id ||
      (file.has_reported_page_write_error && file.page_write_error->code != ErrorCode::kConflict)) {
    co_return Result<void>{};
  }
  co_return co_await check_page_writes(context, file);
}

Task<Result<void>> synchronize_open_file(MountContext& context, uint64_t open_handle) {
  co_await context.open_files.at(open_handle).node->mapping.accesses.wait_for_answered_writes();
  const OpenFile file = context.open_files.at(open_handle);
  const std::shared_ptr<WriteBuffer> buffer = file.node->write_buffer.lock();
  Result<void> result = check_buffered_writes(file);
  if (result && buffer && !buffer->has_failed())
    result = co_await flush_buffer(context, *file.node, *buffer);
  if (result && file.page_write_error) {
    context.open_files.at(open_handle).has_reported_page_write_error = true;
    result = co_await check_page_writes(context, file);
  }
  const auto unreported = context.writes.unreported_errors.extract(file.node->handle);
  if (result && unreported) co_return Failure(unreported.mapped());
  co_return result;
}

}  // namespace quorumfs
