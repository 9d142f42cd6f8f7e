// Requests that read or change the contents of an open file.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/syscall.h>

#include "client/immutable/writer_registry.h"
#include "client/lock_manager.h"
#include "fuse/caller/caller_locks.h"
#include "fuse/caller/mapping_query.h"
#include "fuse/caller/request_matching.h"
#include "fuse/mount_context.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/operations/acl_operations.h"
#include "fuse/operations/direct_read.h"
#include "fuse/writes/request_gathering.h"
#include "fuse/writes/write_acknowledgement.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

// copy_file_range(2) may copy less than was asked for.
constexpr size_t kMaxCopyBytes = 8 << 20;
// The kernel's pipe has 16 pages, and an unaligned range spans one more than its length.
constexpr size_t kMaxSingleSpliceBytes = 60 << 10;
// A file that grows during each read of its last page must not starve that read.
constexpr int kMaxPageReadCount = 4;
constexpr Duration kSizeUpdateTimeout = 1s;
// For the calls that do not have the deadline of a write.
constexpr Duration kInvalidationTimeout = 10s;

Failure make_expired_watch_error() {
  return make_error(ErrorCode::kUnavailable, "no leader has confirmed the file's watch within {} s",
                    to_seconds(kInvalidationTimeout));
}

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

Task<Result<void>> invalidate_with_timeout(MountContext& context, const MountNode& node,
                                           PageAccessQueue::Access& change) {
  const std::optional<Result<void>> result =
      co_await run_with_deadline(context.page_invalidator.invalidate_pages(node.node_id, change),
                                 context.get_time() + kInvalidationTimeout);
  if (result) co_return *result;
  co_return make_error(ErrorCode::kUnavailable, "the kernel has not dropped the pages within {} s",
                       to_seconds(kInvalidationTimeout));
}

struct WriteArguments {
  uint64_t request_id = 0;
  uint64_t open_handle = 0;
  uint64_t offset = 0;
  Buffer data;
  SetIdBits set_id_bits = SetIdBits::kKeep;
  bool may_be_buffered = true;
  // Where the kernel expects an append to start.
  uint64_t kernel_offset = UINT64_MAX;

  Range get_possible_range() const {
    return kernel_offset == UINT64_MAX ? Range{offset, offset + data.size()}
                                       : Range{kernel_offset, UINT64_MAX};
  }
};

// Writes or buffers all of the data, or none.
Task<Result<void>> write_atomically(KernelRequest& request, WriteArguments write) {
  MountContext& context = request.get_context();
  const OpenFile file = context.open_files.at(write.open_handle);
  const InodeId inode_id = file.node->handle.inode_id;
  WriteSizer& sizer = file.write_buffer ? file.write_buffer->get_sizer() : context.write_sizer;
  PageAccessQueue& pages = file.node->mapping.accesses;
  PageAccessQueue::Access change(pages, PageAccessQueue::Kind::kLocalChange,
                                 write.get_possible_range());
  const auto may_have_pages = [&] { return pages.may_have_pages(write.get_possible_range()); };
  if (file.write_buffer && write.may_be_buffered && write.data.size() <= sizer.get_part_length() &&
      !context.is_handing_over && !has_lock_beyond_commit(request, inode_id)) {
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

// After a refusal of an ambiguous write, its repetition must find the current size as the only one.
Task<Result<void>> update_kernel_size(MountContext& context, std::shared_ptr<MountNode> node) {
  const TimePoint request_time = context.get_time();
  const Result<FileAttributes> attributes = co_await context.client.get_attributes(node->handle);
  if (attributes) record_attributes(context, *node, *attributes, request_time);
  node->kernel_attributes.record_change();
  co_return co_await context.attribute_refresher.refresh_attributes(node);
}

// Removes and returns the record of the call that continues at `offset`, or returns a new one.
OpenFile::SplitWrite take_split_write(OpenFile& file, const SystemCall& call, uint64_t offset) {
  const auto entry = file.split_writes.extract(call.thread_id);
  if (entry && entry.mapped().next_offset == offset &&
      (call == entry.mapped().call || call.number == SystemCall::kUnknown)) {
    return entry.mapped();
  }
  return {.call = call, .start_offset = offset, .written_offset = offset};
}

// `position` is the offset of `write` within `call`. A hard mount, a buffered write and a write in
// parts wait out an overload, so they are not refused here either.
Task<Result<void>> write_unless_queue_is_late(KernelRequest& request, WriteArguments write,
                                              const SystemCall& call, uint64_t position) {
  MountContext& context = request.get_context();
  const OpenFile& file = context.open_files.at(write.open_handle);
  const InodeId inode_id = file.node->handle.inode_id;
  std::optional<QueuedWriteMonitor::RunningWrite> running_write;
  if (!context.options.is_hard && !(file.write_buffer && write.may_be_buffered)) {
    if (context.queued_writes.has_waiters() && position == 0 &&
        write.data.size() <= WriteSizer::kMinPartLength) {
      QFS_CO_RETURN_IF_ERROR(co_await context.queued_writes.admit_write(inode_id, call));
    }
    running_write.emplace(context.queued_writes, inode_id, call.thread_id);
  }
  co_return co_await request.run_attempts<write_atomically>(std::move(write));
}

// Returns by how much an inflated size has raised the kernel's offset of `append`.
// Errors: kInterrupted if the kernel would store that offset in the descriptor.
Task<Result<uint64_t>> start_append(MountContext& context, std::shared_ptr<MountNode> node,
                                    const SystemCall& call, const MatchedWrite& append) {
  KernelAttributes& attributes = node->kernel_attributes;
  attributes.set_has_appender(true);
  context.open_file_updater.update_pause_guard(*node);
  if (!attributes.is_inflated_offset(append.range.begin)) co_return 0;
  if (!append.request.follows_append) context.attribute_refresher.record_inode_lock(*node);
  if (append.match.kind == WriteKind::kAppend &&
      keeps_file_offset(call, append.request, append.match)) {
    co_return append.range.begin - attributes.get_expected_size();
  }
  // Only an error leaves the descriptor's offset unchanged. The program's repetition gets the exact
  // size, because the size of an appender's file is not inflated again.
  std::ignore = co_await context.attribute_refresher.end_size_inflation(node);
  co_return make_error(ErrorCode::kInterrupted,
                       "the append began while the file's watch was expired");
}

// Writes the request together with the rest of its call, and advances `split.written_offset`.
Task<Result<void>> write_call(KernelRequest& request, WriteArguments write,
                              TransferRequest transfer,
                              std::optional<WriteSequencer::Ticket>& ticket,
                              OpenFile::SplitWrite& split,
                              std::shared_ptr<WriteSequencer::Group> group) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.open_files.at(write.open_handle).node;
  const TimePoint start_time = context.get_time();
  const SystemCall& call = split.call;
  const uint64_t position = transfer.offset - split.start_offset;
  std::optional<LastAppend>& last_append = node->writes.last_append;
  const bool follows_append = is_next_part(last_append, call.thread_id, transfer.offset);
  transfer.follows_append = follows_append || position > 0;
  transfer.follows_ambiguous_write = follows_append && last_append && last_append->is_ambiguous;
  if (!call.is_plain_write(transfer.data.size()))
    co_await context.session.wait_for_queued_writes(call.thread_id);
  transfer.later_length = ticket->get_later_length();
  transfer.is_at_unadvanced_offset =
      context.open_files.at(write.open_handle).unadvanced_offset == transfer.offset;
  const Result<WriteMatch> match =
      co_await classify_write(context.caller_inspector, call, transfer);
  const bool is_overwrite = match && match->kind == WriteKind::kOverwrite;
  if (match && match->is_asynchronous) node->writes.has_asynchronous_writes = true;

  std::optional<CallData> call_data;
  if (match && !match->is_asynchronous) {
    QFS_CO_ASSIGN_OR_RETURN(call_data, co_await read_call_data(context.caller_inspector, call,
                                                               transfer, !is_overwrite, position));
  } else if (match && !takes_asynchronous_path(transfer)) {
    QFS_CO_ASSIGN_OR_RETURN(
        call_data, co_await read_submitted_data(context.caller_inspector, call, transfer, *match));
  }
  if (call_data) {
    write.data = call_data->data;
    split.end_offset = transfer.offset + call_data->remaining_length;
    if (split.next_offset < split.end_offset) {
      if (context.is_stopping)
        co_return make_error(ErrorCode::kUnavailable, "the mount is stopping");
      context.open_files.at(write.open_handle).split_writes[call.thread_id] = split;
    }
  } else {
    QFS_CO_ASSIGN_OR_RETURN(
        write.data, co_await gather_requests(context, *ticket, call, transfer, match, group));
  }
  QFS_CO_RETURN_IF_ERROR(match);
  const uint64_t end_offset = transfer.offset + write.data.size();
  write.data = write.data.get_slice(split.written_offset - transfer.offset,
                                    end_offset - split.written_offset);
  MatchedWrite matched{.thread_id = call.thread_id,
                       .is_synchronous = call.is_synchronous_write(),
                       .request = transfer,
                       .match = *match,
                       .follows_append = follows_append,
                       .range = {split.written_offset, end_offset}};
  if (call_data) matched.call_end_offset = split.end_offset;
  const WritePlan plan = plan_write(matched, last_append);
  last_append = plan.last_append;
  if (plan.follows_failed_part) {
    co_return make_error(ErrorCode::kAborted, "an earlier part of the append has failed");
  }
  write.offset = plan.offset;
  write.may_be_buffered &= plan.may_be_buffered;
  if (!is_overwrite) {
    QFS_CO_ASSIGN_OR_RETURN(split.size_excess, co_await start_append(context, node, call, matched));
    write.kernel_offset = split.written_offset - split.size_excess;
  }
  // An append holds its ticket across the attempts.
  if (is_overwrite) ticket.reset();
  const uint64_t open_handle = write.open_handle;
  if (match->may_use_file_offset)
    context.open_files.at(open_handle).unadvanced_offset = transfer.offset;
  const Result<void> result =
      co_await write_unless_queue_is_late(request, std::move(write), call, position);
  if (match->may_use_file_offset && !result)
    context.open_files.at(open_handle).unadvanced_offset.reset();
  // A failed synchronous call has no further parts, so a write at its end offset is a new call.
  if (!is_overwrite && last_append)
    last_append->allows_next_part = result || call.is_synchronous_write();
  if (result) split.written_offset = end_offset;
  if (result && split.size_excess > 0)
    context.attribute_refresher.record_inflating_write(node, end_offset);
  if (has_error(result, ErrorCode::kNotSupported)) {
    co_await run_with_deadline(update_kernel_size(context, node), start_time + kSizeUpdateTimeout);
  }
  co_return result;
}

// The kernel splits a large call into requests. The first one commits the data of all, so that the
// call is atomic. Returns the range of this request that is written, at the kernel's offset without
// any inflation.
Task<Result<Range>> write_request(KernelRequest& request, WriteArguments write, int file_flags) {
  MountContext& context = request.get_context();
  const std::shared_ptr<MountNode> node = context.open_files.at(write.open_handle).node;
  const std::shared_ptr<WriteSequencer> sequencer = node->writes.sequencer;
  const pid_t thread_id = request.get_caller().pid;
  const PossibleSizes& sizes = node->kernel_attributes.get_possible_sizes();
  const TransferRequest transfer{
      .inode_id = node->handle.inode_id,
      .offset = write.offset,
      .file_flags = file_flags,
      .uses_async_dio = context.session.uses_async_dio(),
      .data = write.data,
      .is_at_possible_size = sizes.has_size(write.offset),
      .may_be_within_size = write.offset + write.data.size() <= sizes.get_max_size()};
  std::optional<WriteSequencer::Ticket> ticket(
      std::in_place, *sequencer, WriteSequencer::Entry{thread_id, write.open_handle, transfer});
  // The kernel waits for every write that extends the file.
  const bool is_waiting = !transfer.may_be_within_size;
  const SystemCall call = co_await context.caller_inspector.read_system_call(thread_id, is_waiting);
  if (const std::shared_ptr<WriteSequencer::Group> group = co_await ticket->wait_until_first()) {
    co_await group->finished.wait();
    QFS_CO_RETURN_IF_ERROR(group->get_result());
    co_return Range{write.offset, transfer.get_end_offset()};
  }

  OpenFile::SplitWrite split =
      take_split_write(context.open_files.at(write.open_handle), call, write.offset);
  split.next_offset = transfer.get_end_offset();
  SplitWriteTable& written_parts = context.session.get_split_write_table();
  if (split.written_offset < split.next_offset) {
    written_parts.remove_part(thread_id);
    const auto group = std::make_shared<WriteSequencer::Group>();
    const absl::Cleanup finish_group = [&] {
      group->finished.set();
      context.open_files.at(write.open_handle).split_writes.erase(thread_id);
    };
    group->result = co_await write_call(request, write, transfer, ticket, split, group);
    if (const Result<void> result = group->get_result(); !result) {
      if (split.written_offset == write.offset) co_return Failure(result.error());
      context.failed_write_log.record_failure(request.get_origin(), result.error());
      context.client.get_writer_registry().record_failed_write(node->handle);
      co_return Range{write.offset - split.size_excess, split.written_offset - split.size_excess};
    }
  }
  if (split.next_offset < split.end_offset) {
    // The kernel would return a short count for a call that is committed.
    if (!context.session.is_receiving()) {
      co_return make_error(ErrorCode::kOutcomeUnknown, "the mount stopped during a split write");
    }
    context.open_files.at(write.open_handle).split_writes[thread_id] = split;
  }
  if (split.next_offset < split.end_offset || write.offset > split.start_offset) {
    written_parts.record_part({.thread_id = static_cast<uint32_t>(thread_id),
                               .length = static_cast<uint32_t>(write.data.size()),
                               .request_id = write.request_id,
                               .open_handle = write.open_handle,
                               .next_offset = split.next_offset,
                               .written_offset = split.written_offset});
  }
  co_return Range{write.offset - split.size_excess, split.next_offset - split.size_excess};
}

// `write.offset` is the offset in the request, also for an append.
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

// The kernel copies from its page cache, which can have zeros after the end of a truncated source.
// So this replaces the data of `write` by what the mount has read for that copy, which can be less.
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

KernelRequest::Handler handle_fsync(KernelRequest& request, fuse_ino_t, int, fuse_file_info file) {
  QFS_CO_RETURN_IF_ERROR(co_await synchronize_open_file(request.get_context(), file.fh));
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
