#include "fuse/immutable/write_once_truncation.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/nodes/attribute_replies.h"
#include "fuse/operations/open_operations.h"

namespace quorumfs {
namespace {

// Bounds the repetitions while other clients freeze and recreate the file.
constexpr int kMaxAttemptCount = 100;

bool is_outdated(const Result<FileAttributes>& result) {
  return has_error(result, ErrorCode::kFileGone) || has_error(result, ErrorCode::kNotPermitted);
}

// Returns whether `node` can take the generation that the truncation is about to create.
Task<bool> prepare_generation_change(MountContext& context, MountNode& node) {
  if (!co_await context.frozen_files.get_reservations().wait_for_other_closes(node))
    co_return false;
  const std::shared_ptr<MountNode> other = context.nodes.find_reserved_node(node.handle.inode_id);
  if (other && other.get() != &node) co_return false;
  context.nodes.reserve_node(node);
  co_return true;
}

// The kernel repeats a call only once, so the repetition counts as made just before the deletion.
// As for an ordinary file, the writes through its descriptor then fail.
Task<Result<FileAttributes>> truncate_deleted_file(MountContext& context, pid_t thread_id,
                                                   MountNode& node) {
  NodeReservations& reservations = context.frozen_files.get_reservations();
  if (!reservations.is_repetition(thread_id) ||
      (node.mapping.has_final_pages && !co_await reservations.wait_for_other_closes(node))) {
    co_return reservations.refuse_call(thread_id, node);
  }
  node.mapping.has_final_pages = false;
  if (const auto open = reservations.find_deferred_open(thread_id, node))
    context.open_files.at(open->open_handle).reads_as_empty = true;
  co_return node.kernel_attributes.get_latest();
}

Task<Result<FileAttributes>> truncate_reserved_node(KernelRequest& request, MountNode& node,
                                                    PendingWriter& writer, Truncation truncate) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  NodeReservations& reservations = context.frozen_files.get_reservations();
  node.reservation.is_truncating = true;
  const absl::Cleanup end_truncation = [&] {
    node.reservation.is_truncating = false;
    reservations.notify_waiters();
  };
  // Returns whether the node has the generation of `file`, or a later one.
  const auto advance_node = [&](const FileAttributes& file, TimePoint request_time) {
    if (context.nodes.advance_generation(node, file.handle))
      record_attributes(context, node, file, request_time);
    return !node.mapping.has_private_pages && node.handle.generation >= file.handle.generation;
  };
  FileAttributes file = node.kernel_attributes.get_latest();
  TimePoint request_time;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const bool has_node =
        (!file.is_frozen && file.handle == node.handle && !node.mapping.has_private_pages) ||
        (co_await prepare_generation_change(context, node) &&
         (file.is_frozen || advance_node(file, request_time)));
    if (has_node) {
      request_time = context.get_time();
      const Result<FileAttributes> emptied =
          co_await empty_generation(request, file, writer, truncate);
      if (emptied && !advance_node(*emptied, request_time)) {
        co_return make_error(ErrorCode::kOutcomeUnknown,
                             "inode_id={} was opened during its recreation", file.handle.inode_id);
      }
      if (!is_outdated(emptied)) co_return emptied;
    }

    request_time = context.get_time();
    const Result<FileAttributes> current =
        co_await context.client.get_attributes({file.handle.inode_id, 0});
    if (current ? current->link_count == 0 : has_error(current, ErrorCode::kFileGone))
      co_return co_await truncate_deleted_file(context, thread_id, node);
    QFS_CO_RETURN_IF_ERROR(current);
    if (current->is_immutable) {
      co_return make_error(ErrorCode::kNotPermitted, "inode_id={} is published",
                           file.handle.inode_id);
    }
    if (!has_node) break;
    file = *current;
  }
  co_return reservations.refuse_call(thread_id, node);
}

}  // namespace

Task<Result<FileAttributes>> empty_generation(KernelRequest& request, FileAttributes file,
                                              PendingWriter& writer, Truncation truncate) {
  Client& client = request.get_context().client;
  if (!file.is_frozen) {
    if (file.needs_writer_registration())
      QFS_CO_RETURN_IF_ERROR(co_await writer.register_writer(file.handle));
    co_return co_await truncate(file.handle);
  }
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes next,
      co_await run_under_caller_locks(
          request, client.get_writer_registry().recreate_frozen_file(file.handle)));
  writer.replace_count(next.handle);
  if (next.handle != file.handle) co_return next;
  co_return make_error(ErrorCode::kFileGone, "a restore has undone the freeze of inode_id={}",
                       file.handle.inode_id);
}

Task<Result<FileAttributes>> truncate_write_once_file(KernelRequest& request,
                                                      std::shared_ptr<MountNode> node,
                                                      Truncation truncate) {
  MountContext& context = request.get_context();
  NodeReservations& reservations = context.frozen_files.get_reservations();
  const pid_t thread_id = request.get_caller().pid;
  if (!reservations.has_reserved(thread_id, *node)) {
    Result<FileAttributes> result = co_await truncate(node->handle);
    if (!is_outdated(result) || node->kernel_attributes.get_latest().is_immutable) co_return result;
    co_return reservations.refuse_call(thread_id, *node);
  }
  PendingWriter writer(context.client);
  QFS_CO_ASSIGN_OR_RETURN(
      FileAttributes attributes,
      co_await truncate_reserved_node(request, *node, writer, std::move(truncate)));
  if (const auto open = reservations.finish_call(thread_id, *node)) {
    QFS_CO_RETURN_IF_ERROR(co_await complete_deferred_open(context, *open, attributes));
  }
  co_return attributes;
}

}  // namespace quorumfs
