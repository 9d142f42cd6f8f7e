#include "fuse/writes/call_write.h"

#include <absl/cleanup/cleanup.h>

#include "client/immutable/writer_registry.h"
#include "fuse/caller/request_matching.h"
#include "fuse/nodes/attribute_replies.h"
#include "fuse/writes/request_gathering.h"

namespace quorumfs {
namespace {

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
    if (context.writes.queue_monitor.has_waiters() && position == 0 &&
        write.data.size() <= WriteSizer::kMinPartLength) {
      QFS_CO_RETURN_IF_ERROR(co_await context.writes.queue_monitor.admit_write(inode_id, call));
    }
    running_write.emplace(context.writes.queue_monitor, inode_id, call.thread_id);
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
      if (context.lifecycle.is_stopping)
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

}  // namespace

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
      context.logs.failed_writes.record_failure(request.get_origin(), result.error());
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

}  // namespace quorumfs
