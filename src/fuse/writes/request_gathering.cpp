#include "fuse/writes/request_gathering.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// Per request. The submission can be waiting for a page fault, or for other writes.
constexpr Duration kSubmissionTimeout = 10s;
constexpr Duration kSubmissionPollInterval = 1ms;

Buffer concatenate_parts(const std::vector<Buffer>& parts, size_t length) {
  if (parts.size() == 1) return parts.front();
  Buffer data = Buffer::allocate(length);
  char* end = data.get_mutable_data();
  for (const Buffer& part : parts) end = std::ranges::copy(part.get_view(), end).out;
  return data;
}

// Returns whether `next` can be committed together with the `length` bytes before it.
Task<bool> continues_write(CallerInspector& inspector, pid_t thread_id, const WriteMatch& match,
                           uint64_t length, const TransferRequest& next) {
  if (match.kind != WriteKind::kOverwrite) co_return length != match.call_length;
  // An overwrite does not block its thread, whose next call can be an append.
  if (!next.is_at_possible_size) co_return true;
  const SystemCall call = co_await inspector.read_system_call(thread_id);
  const Result<WriteMatch> next_match = co_await classify_write(inspector, call, next);
  co_return next_match.has_value() && next_match->kind == WriteKind::kOverwrite;
}

// Makes the thread's queued and later requests from `offset` on fail with the group.
Failure refuse_adjacent_requests(WriteSequencer::Ticket& ticket, uint64_t offset,
                                 const std::shared_ptr<WriteSequencer::Group>& group,
                                 Failure failure) {
  for (const auto& entry : ticket.find_adjacent_entries(offset, UINT64_MAX)) {
    ticket.add_to_group(entry, group);
    offset = entry->write.get_end_offset();
  }
  ticket.add_late_requests_to_group(offset, std::nullopt, group);
  return failure;
}

// Returns whether all requests of the thread's current io_uring write have arrived in time.
Task<bool> wait_for_ring_submission(MountContext& context, pid_t thread_id) {
  const Deadline deadline = context.get_time() + kSubmissionTimeout;
  while (true) {
    const bool has_finished =
        co_await context.caller_inspector.has_finished_ring_submission(thread_id);
    if (has_finished) break;
    if (context.get_time() >= deadline) co_return false;
    co_await Runtime::get_current().sleep_for(kSubmissionPollInterval);
  }
  co_await context.session.wait_for_queued_writes(thread_id);
  co_return true;
}

}  // namespace

Task<Result<Buffer>> gather_requests(MountContext& context, WriteSequencer::Ticket& ticket,
                                     SystemCall call, TransferRequest first,
                                     Result<WriteMatch> match,
                                     std::shared_ptr<WriteSequencer::Group> group) {
  CallerInspector& inspector = context.caller_inspector;
  const bool may_be_submitting =
      match && (call.number == SYS_io_submit || call.is_running_io_uring());
  std::vector<Buffer> parts{first.data};
  TransferRequest last = first;
  const auto get_length = [&] { return last.get_end_offset() - first.offset; };
  uint64_t call_end_offset = first.offset + (match ? match->min_remaining_length : 0);
  while (true) {
    for (const auto& entry : ticket.find_adjacent_entries(last.get_end_offset())) {
      if (match) {
        const bool is_continuation =
            co_await continues_write(inspector, call.thread_id, *match, get_length(), entry->write);
        if (!is_continuation) co_return concatenate_parts(parts, get_length());
      }
      ticket.add_to_group(entry, group);
      last = entry->write;
      parts.push_back(last.data);
    }
    // More requests can arrive during an inspection.
    if (!ticket.find_adjacent_entries(last.get_end_offset()).empty()) continue;
    const bool is_long_call = match && match->min_remaining_length > kMaxWriteLength;
    if (match && match->is_asynchronous && !is_long_call &&
        (last.get_end_offset() < call_end_offset ||
         (get_length() != match->call_length && may_have_next_part(last, 1)))) {
      if (!ticket.find_adjacent_entries(last.get_end_offset(), UINT64_MAX).empty()) {
        co_return refuse_adjacent_requests(
            ticket, last.get_end_offset(), group,
            make_error(ErrorCode::kNotSupported,
                       "a thread's adjacent writes in progress exceed {} bytes", kMaxWriteLength));
      }
    }
    if (!may_be_submitting || is_long_call) break;
    // The requests of adjacent overwrites look like those of one.
    if (match->kind == WriteKind::kOverwrite && parts.size() > 1 &&
        last.get_end_offset() > call_end_offset) {
      const Result<WriteMatch> last_match = co_await classify_write(inspector, call, last);
      if (last_match) call_end_offset = last.offset + last_match->min_remaining_length;
      if (!ticket.find_adjacent_entries(last.get_end_offset()).empty()) continue;
    }
    if (call.is_running_io_uring() && match->is_asynchronous &&
        last.get_end_offset() > call_end_offset && get_length() != match->call_length &&
        may_have_next_part(last, UIO_MAXIOV) && takes_asynchronous_path(last)) {
      // The entry is unreadable, so the length of the write is unknown.
      const bool is_submitted = co_await wait_for_ring_submission(context, call.thread_id);
      if (!ticket.find_adjacent_entries(last.get_end_offset()).empty()) continue;
      if (is_submitted && ticket.find_adjacent_entries(last.get_end_offset(), UINT64_MAX).empty())
        break;
      co_return refuse_adjacent_requests(
          ticket, last.get_end_offset(), group,
          make_error(ErrorCode::kNotSupported,
                     "the io_uring entry of a write that may be incomplete is unreadable"));
    }
    if (last.get_end_offset() >= call_end_offset) break;
    const KernelSession::WriteAdmission admission(context.session, call.thread_id);
    const bool has_arrived = co_await ticket.wait_for_adjacent_entry(
        last.get_end_offset(), Runtime::get_current().get_time() + kSubmissionTimeout);
    if (!has_arrived) {
      ticket.add_late_requests_to_group(last.get_end_offset(), call_end_offset, group);
      co_return make_error(ErrorCode::kAborted,
                           "the kernel has submitted only {} of the write's {} bytes", get_length(),
                           call_end_offset - first.offset);
    }
  }
  co_return concatenate_parts(parts, get_length());
}

}  // namespace quorumfs
