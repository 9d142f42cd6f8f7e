#include "fuse/caller/request_matching.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "common/stripe_geometry.h"
#include "fuse/caller/thread_files.h"
#include "fuse/kernel/kernel_version.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

// RWF_NOAPPEND of Linux 6.9.
constexpr uint32_t kNoAppendFlag = 0x20;
// The kernel splits a call only after a request with at least this many pages.
constexpr size_t kMinSplitPageCount = 256;
constexpr Duration kDeadlockPollInterval = 500ms;

bool has_append_flag(const TransferRequest& request) {
  return (request.file_flags & O_APPEND) != 0;
}

bool is_append_transfer(const Transfer& transfer, const TransferRequest& write) {
  return (transfer.flags & RWF_APPEND) != 0 ||
         (has_append_flag(write) && (transfer.flags & kNoAppendFlag) == 0);
}

WriteKind get_transfer_kind(const Transfer& transfer, const TransferRequest& write) {
  return is_append_transfer(transfer, write) ? WriteKind::kAppend : WriteKind::kOverwrite;
}

WriteKind get_descriptor_kind(const TransferRequest& write) {
  return has_append_flag(write) ? WriteKind::kAppend : WriteKind::kOverwrite;
}

uint64_t get_total_length(const std::vector<iovec>& buffers) {
  uint64_t length = 0;
  for (const iovec& buffer : buffers) length += buffer.iov_len;
  return length;
}

// Each buffer can start and end within a page.
bool may_fill_request(uint64_t length, uint64_t buffer_count) {
  return std::min(length, length / getpagesize() + 2 * buffer_count) >= kMinSplitPageCount;
}

bool may_be_append(const TransferRequest& write) {
  return write.is_at_possible_size || write.follows_append;
}

// Returns where `write` would start within `transfer`.
uint64_t get_position(const Transfer& transfer, const TransferRequest& write) {
  return is_append_transfer(transfer, write) || transfer.offset == Transfer::kFileOffset
             ? 0
             : write.offset - transfer.offset;
}

// If `write` is a request of `transfer`, returns the length from its start to the end of that.
std::optional<uint64_t> match_transfer(pid_t thread_id, const Transfer& transfer,
                                       const TransferRequest& write) {
  const bool is_append = is_append_transfer(transfer, write);
  const uint64_t position = get_position(transfer, write);
  const std::vector<iovec> buffers = read_buffer_list(thread_id, transfer);
  const uint64_t length = get_total_length(buffers);
  if (position >= length) return {};
  if (is_append) {
    // An append almost always blocks its thread, so the later requests are its own parts.
    if (length < write.data.size() + write.later_length) return {};
    if (write.follows_append && !write.follows_ambiguous_write &&
        length > write.data.size() + write.later_length &&
        may_fill_request(length, buffers.size())) {
      return length;
    }
  }
  if (length != position + write.data.size() && !may_have_next_part(write, buffers.size())) {
    return {};
  }
  const Buffer data = read_memory(thread_id, buffers, position, write.data.size());
  return data.get_view() == write.data.get_view() ? std::optional(length - position) : std::nullopt;
}

// A request can match several transfers: an earlier one of the thread can have had the same bytes.
std::optional<WriteMatch> match_transfers(pid_t thread_id, const std::vector<Transfer>& transfers,
                                          const TransferRequest& write) {
  std::optional<WriteMatch> match;
  for (const Transfer& transfer : transfers) {
    const std::optional<uint64_t> length = match_transfer(thread_id, transfer, write);
    if (!length) continue;
    WriteKind kind = get_transfer_kind(transfer, write);
    // An overwrite with the same bytes, or an append at a size that the mount has not recorded.
    if (kind == WriteKind::kAppend && !may_be_append(write)) kind = WriteKind::kAmbiguous;
    if (!match) match = {.kind = kind, .is_asynchronous = true, .min_remaining_length = *length};
    if (get_position(transfer, write) == 0 && !transfer.is_in_drained_ring)
      match->candidates.emplace_back(transfer, *length);
    match->min_remaining_length = std::min(match->min_remaining_length, *length);
    if (match->kind != kind) match->kind = WriteKind::kAmbiguous;
    match->call_length = std::max(match->call_length, length);
  }
  return match;
}

// For a request that matches no transfer.
bool may_be_ring_transfer_at_file_offset(const SystemCall& call, const TransferRequest& request) {
  if (!call.is_running_io_uring() && !may_have_unfinished_ring_entry(call.thread_id)) return false;
  // Only files, because the fdinfo of a ring waits for a submission in progress.
  return std::ranges::any_of(list_descriptors(call.thread_id, "/"), [&](uint32_t descriptor) {
    return read_descriptor_state(call.thread_id, descriptor) ==
           DescriptorState{request.inode_id, request.offset};
  });
}

bool starts_at_file_offset(pid_t thread_id, const Transfer& transfer,
                           const TransferRequest& request) {
  return transfer.descriptor && transfer.offset == Transfer::kFileOffset &&
         read_descriptor_state(thread_id, *transfer.descriptor).offset == request.offset;
}

// Of two entries that match a request, the older one is probably finished.
void remove_older_transfers(const Transfer& match, std::vector<Transfer>& transfers) {
  std::erase_if(transfers, [&](const Transfer& transfer) { return transfer.age >= match.age; });
}

Result<void> check_ring_advances_offset(const TransferRequest& request) {
  if (!takes_asynchronous_path(request)) return {};
  return make_error(
      ErrorCode::kNotSupported,
      "io_uring needs an explicit offset, because the kernel does not advance offset -1");
}

// Returns whether the write may use offset -1. Errors: kNotSupported if an earlier one may have
// too.
Result<bool> check_unreadable_write(const SystemCall& call, const TransferRequest& write) {
  if (!may_be_ring_transfer_at_file_offset(call, write)) return false;
  if (write.is_at_unadvanced_offset) QFS_RETURN_IF_ERROR(check_ring_advances_offset(write));
  return true;
}

// Removes the entries of drained rings, if another ring can have sent the request. Returns whether
// it has removed any.
bool remove_finished_transfers(pid_t thread_id, std::vector<Transfer>& transfers) {
  const auto is_finished = [](const Transfer& transfer) { return transfer.is_in_drained_ring; };
  return std::ranges::any_of(transfers, is_finished) && may_have_unfinished_ring_entry(thread_id) &&
         std::erase_if(transfers, is_finished) > 0;
}

// Neither the inode nor the offset of a registered file is readable, so this compares the length.
bool may_be_registered_read_at_file_offset(pid_t thread_id, const Transfer& transfer,
                                           const TransferRequest& read) {
  if (transfer.descriptor || transfer.offset != Transfer::kFileOffset) return false;
  const uint64_t length = get_total_length(read_buffer_list(thread_id, transfer));
  return length == read.read_length ||
         (length > read.read_length &&
          may_fill_request(read.read_length, transfer.is_vectored ? transfer.count : 1));
}

bool is_splicing_call(const SystemCall& call) {
  return call.number == SYS_sendfile || call.number == SYS_splice ||
         call.number == SYS_copy_file_range;
}

// These four return nullopt if the request can belong to another call of the thread.
std::optional<WriteMatch> match_synchronous_call(const SystemCall& call,
                                                 const TransferRequest& write) {
  Transfer transfer = get_synchronous_transfer(call);
  WriteMatch match{.kind = get_transfer_kind(transfer, write)};
  const DescriptorState descriptor = read_descriptor_state(call.thread_id, call.arguments[0]);
  if (transfer.offset == Transfer::kFileOffset) transfer.offset = descriptor.offset;
  const bool is_identified =
      descriptor.inode_id == write.inode_id && match_transfer(call.thread_id, transfer, write);
  if (is_identified && match.kind == WriteKind::kAppend && !may_be_append(write) &&
      has_asynchronous_queue(call.thread_id)) {
    return WriteMatch{.kind = WriteKind::kAmbiguous};
  }
  // Another thread can have changed the call's buffer.
  if (is_identified || !has_asynchronous_queue(call.thread_id)) return match;
  return {};
}

std::optional<WriteMatch> match_splicing_call(const SystemCall& call,
                                              const TransferRequest& write) {
  const uint32_t descriptor = call.arguments[call.number == SYS_sendfile ? 0 : 2];
  if (write.later_length > 0 || has_append_flag(write) ||
      read_descriptor_state(call.thread_id, descriptor).inode_id != write.inode_id) {
    return {};
  }
  return WriteMatch{};
}

Result<std::optional<WriteMatch>> match_aio_call(const SystemCall& call,
                                                 const TransferRequest& write) {
  std::vector<Transfer> transfers = read_aio_writes(call);
  filter_by_inode(call.thread_id, write.inode_id, transfers);
  if (transfers.empty()) return std::nullopt;
  const WriteKind kind = get_transfer_kind(transfers.front(), write);
  if (std::ranges::any_of(transfers, [&](const Transfer& transfer) {
        return get_transfer_kind(transfer, write) != kind;
      })) {
    return make_error(ErrorCode::kNotSupported,
                      "the writes of one io_submit differ in RWF_APPEND or RWF_NOAPPEND");
  }
  const bool is_complete = std::ranges::none_of(transfers, [&](const Transfer& transfer) {
    return may_have_next_part(write, transfer.is_vectored ? transfer.count : 1);
  });
  const bool is_overwrite = kind == WriteKind::kOverwrite && !may_be_append(write);
  // The thread waits in the request's own call.
  const bool is_waiting = !write.may_be_within_size || !takes_asynchronous_path(write);
  std::optional<WriteMatch> match;
  if (!is_complete || !(is_overwrite || (is_waiting && kind == WriteKind::kOverwrite)))
    match = match_transfers(call.thread_id, transfers, write);
  if (!match && (is_overwrite || is_waiting)) match = WriteMatch{kind, true};
  if (match) match->is_complete = is_complete;
  return match;
}

// Finished entries match too if the program has reused their buffer and descriptor number.
Result<std::optional<WriteMatch>> match_ring_entries(const SystemCall& call,
                                                     const TransferRequest& write) {
  const pid_t thread_id = call.thread_id;
  std::vector<Transfer> transfers = read_ring_transfers(thread_id, TransferDirection::kWrite);
  filter_by_inode(thread_id, write.inode_id, transfers);
  std::vector<Transfer> file_offset_transfers;
  std::vector<Transfer> excluded_appends;
  std::erase_if(transfers, [&](const Transfer& transfer) {
    if (is_append_transfer(transfer, write)) {
      if (!may_be_append(write)) excluded_appends.push_back(transfer);
      return !may_be_append(write);
    }
    if (transfer.offset == Transfer::kFileOffset) file_offset_transfers.push_back(transfer);
    return transfer.offset == Transfer::kFileOffset;
  });
  for (const Transfer& transfer : file_offset_transfers) {
    if ((!transfer.descriptor || starts_at_file_offset(thread_id, transfer, write)) &&
        match_transfer(thread_id, transfer, write)) {
      remove_older_transfers(transfer, transfers);
    }
  }
  if (auto match = match_transfers(thread_id, transfers, write)) {
    if (remove_finished_transfers(thread_id, transfers) &&
        !match_transfers(thread_id, transfers, write)) {
      QFS_ASSIGN_OR_RETURN(match->may_use_file_offset, check_unreadable_write(call, write));
    }
    return match;
  }
  auto match = match_transfers(thread_id, file_offset_transfers, write);
  if (match) QFS_RETURN_IF_ERROR(check_ring_advances_offset(write));
  if (match || !call.is_running_io_uring()) return match;
  return match_transfers(thread_id, excluded_appends, write);
}

// For a write that the kernel itself makes. An append is always at a
// possible size, so any other write through O_APPEND has RWF_NOAPPEND.
WriteMatch classify_kernel_write(const TransferRequest& write) {
  if (has_append_flag(write) && !may_be_append(write)) return {.kind = WriteKind::kAmbiguous};
  return {.kind = get_descriptor_kind(write)};
}

// For an AIO write whose io_submit(2) has returned, and an entry of io_uring that cannot be read.
WriteKind classify_without_flags(const TransferRequest& write) {
  if (!may_be_append(write)) return WriteKind::kOverwrite;
  // Earlier kernels lack RWF_NOAPPEND.
  if (has_append_flag(write) && !write.may_be_within_size && !has_kernel_version("6.9"))
    return WriteKind::kAppend;
  return WriteKind::kAmbiguous;
}

Result<WriteMatch> inspect_write(const SystemCall& call, const TransferRequest& write) {
  std::optional<WriteMatch> match;
  if (call.is_synchronous_write()) {
    match = match_synchronous_call(call, write);
  } else if (call.number == SYS_io_submit) {
    QFS_ASSIGN_OR_RETURN(match, match_aio_call(call, write));
  } else if (is_splicing_call(call)) {
    match = match_splicing_call(call, write);
  }
  if (match) return *match;
  // io_uring can submit a write at the end of any call.
  QFS_ASSIGN_OR_RETURN(match, match_ring_entries(call, write));
  if (match) return *match;
  // A thread of the kernel, as of a loop device or an NFS server, has no mappings.
  if (call.number == SystemCall::kRingWorker && read_thread_file(call.thread_id, "maps").empty()) {
    return classify_kernel_write(write);
  }
  // Such as a core dump.
  if (!write.may_be_within_size && !call.is_running_io_uring() &&
      (write.file_flags & O_DIRECT) == 0) {
    return classify_kernel_write(write);
  }
  QFS_ASSIGN_OR_RETURN(const bool may_use_file_offset, check_unreadable_write(call, write));
  return WriteMatch{.kind = classify_without_flags(write),
                    .is_asynchronous = true,
                    .may_use_file_offset = may_use_file_offset};
}

Result<void> check_ring_read(const SystemCall& call, const TransferRequest& read) {
  const pid_t thread_id = call.thread_id;
  if (!call.is_running_io_uring() && !may_have_unfinished_ring_entry(thread_id)) return {};
  std::vector<Transfer> transfers = read_ring_transfers(thread_id, TransferDirection::kRead);
  filter_by_inode(thread_id, read.inode_id, transfers);
  bool may_use_file_offset = false;
  for (const Transfer& transfer : std::vector(transfers)) {
    if (!starts_at_file_offset(thread_id, transfer, read)) continue;
    may_use_file_offset = true;
    remove_older_transfers(transfer, transfers);
  }
  if (!may_use_file_offset) remove_finished_transfers(thread_id, transfers);
  if (std::ranges::count(transfers, read.offset, &Transfer::offset) > 0) return {};
  if (may_use_file_offset) return check_ring_advances_offset(read);
  const bool may_be_registered = std::ranges::any_of(transfers, [&](const Transfer& transfer) {
    return may_be_registered_read_at_file_offset(thread_id, transfer, read);
  });
  if (!read.is_at_unadvanced_offset && !may_be_registered) return {};
  // An AIO read matches no transfer either, and another thread's ring can be busy meanwhile.
  const bool may_be_aio = !call.is_running_io_uring() && (read.file_flags & O_DIRECT) != 0 &&
                          has_aio_context(thread_id);
  // A registered file needs no descriptor.
  const bool is_at_initial_offset = may_be_registered && read.offset == 0;
  if (may_be_aio || (!is_at_initial_offset && !may_be_ring_transfer_at_file_offset(call, read)))
    return {};
  return check_ring_advances_offset(read);
}

// Returns the transfer from which the rest of a split write may be read. Only the submitting thread
// certainly still has its entry. A worker's can be gone, and another one can start with equal
// bytes.
std::optional<Transfer> select_own_transfer(const SystemCall& call,
                                            std::vector<std::pair<Transfer, uint64_t>> candidates) {
  if (call.number == SystemCall::kRingWorker) return {};
  std::erase_if(candidates, [](const auto& entry) { return !entry.first.is_being_submitted; });
  if (candidates.empty() || candidates.front().second > kMaxWriteLength) return {};
  const Transfer first = candidates.front().first;
  const auto is_equal = [&](const auto& entry) { return entry.first.has_same_buffers(first); };
  return std::ranges::all_of(candidates, is_equal) ? std::optional(first) : std::nullopt;
}

std::optional<CallData> read_transfer_data(const SystemCall& call, const Transfer& transfer,
                                           const TransferRequest& write, uint64_t position) {
  const std::vector<iovec> buffers = read_buffer_list(call.thread_id, transfer);
  // The kernel shortens the call to MAX_RW_COUNT, and to RLIMIT_FSIZE, which is 0 here if
  // unlimited.
  uint64_t call_length = std::min<uint64_t>(get_total_length(buffers), INT_MAX & -getpagesize());
  const uint64_t size_limit =
      parse_field(read_thread_file(call.thread_id, "limits"), "Max file size");
  if (size_limit != 0) call_length = std::min(call_length, size_limit - (write.offset - position));
  if (call_length <= position) return {};
  const Buffer data = read_memory(call.thread_id, buffers, position,
                                  std::min(call_length - position, kMaxWriteLength));
  if (!data.get_view().starts_with(write.data.get_view())) return {};
  return CallData{data, call_length - position};
}

std::optional<CallData> read_matching_data(const SystemCall& call, const TransferRequest& write,
                                           bool is_append, uint64_t position) {
  const Transfer transfer = get_synchronous_transfer(call);
  const DescriptorState descriptor = read_descriptor_state(call.thread_id, call.arguments[0]);
  const uint64_t offset =
      transfer.offset == Transfer::kFileOffset ? descriptor.offset : transfer.offset;
  if (descriptor.inode_id != write.inode_id || (!is_append && offset + position != write.offset)) {
    return {};
  }
  return read_transfer_data(call, transfer, write, position);
}

// Returns the result of `reader`, which reads the memory of a thread that waits for a write.
// Errors: kInterrupted if an mmap(2) blocks it, because that call can be waiting for the write.
template <typename T, typename Reader>
Task<Result<T>> read_writer_memory(CallerInspector& inspector, pid_t thread_id, Reader reader) {
  Runtime& runtime = Runtime::get_current();
  std::optional<std::invoke_result_t<Reader>> result;
  TaskScope scope(runtime);
  scope.spawn(detail::store_result(inspector.run_memory_reader(reader), result));
  while (true) {
    co_await scope.join(runtime.get_time() + kDeadlockPollInterval);
    if (result) co_return std::move(*result);
    const bool is_blocked = co_await inspector.has_blocked_mmap(thread_id);
    if (is_blocked) {
      co_return make_error(ErrorCode::kInterrupted,
                           "an mmap in the process of thread_id={} waits for writes", thread_id);
    }
  }
}

}  // namespace

bool takes_asynchronous_path(const TransferRequest& request) {
  return request.uses_async_dio &&
         ((request.file_flags & O_DIRECT) != 0 || has_kernel_version("6.13"));
}

bool may_have_next_part(const TransferRequest& write, uint64_t buffer_count) {
  return may_fill_request(write.data.size(), buffer_count);
}

Task<Result<WriteMatch>> classify_write(CallerInspector& inspector, SystemCall call,
                                        TransferRequest write) {
  if (!call.is_inspectable) co_return make_inspection_error(call.thread_id);
  if (write.is_at_unadvanced_offset && !has_append_flag(write) && call.is_synchronous_write() &&
      get_synchronous_transfer(call).offset == Transfer::kFileOffset) {
    QFS_CO_RETURN_IF_ERROR(check_ring_advances_offset(write));
  }
  const bool is_synchronous = call.is_synchronous_write() || is_splicing_call(call);
  if (is_synchronous && !write.may_be_within_size) {
    const Transfer transfer =
        call.is_synchronous_write() ? get_synchronous_transfer(call) : Transfer{};
    co_return WriteMatch{.kind = get_transfer_kind(transfer, write)};
  }
  const bool is_aio = call.number == SYS_io_getevents;
  const bool has_append_argument =
      call.number == SYS_pwritev2 && (call.arguments[5] & RWF_APPEND) != 0;
  if ((is_synchronous || is_aio) && !has_append_argument && !has_append_flag(write) &&
      !may_be_append(write) && write.may_be_within_size) {
    co_return WriteMatch{.kind = WriteKind::kOverwrite, .is_asynchronous = is_aio};
  }
  const auto reader = [=] { return inspect_write(call, write); };
  co_return co_await read_writer_memory<WriteMatch>(inspector, call.thread_id, reader);
}

bool keeps_file_offset(const SystemCall& call, const TransferRequest& write,
                       const WriteMatch& match) {
  const auto has_offset = [](const Transfer& transfer) {
    return transfer.offset != Transfer::kFileOffset;
  };
  if (!match.is_asynchronous)
    return call.is_synchronous_write() && has_offset(get_synchronous_transfer(call));
  return !takes_asynchronous_path(write) && !match.candidates.empty() &&
         std::ranges::all_of(match.candidates, has_offset, &std::pair<Transfer, uint64_t>::first);
}

bool LastRead::record_request(uint64_t offset, uint64_t length) {
  const bool is_repeated = offset >= first_offset_ && offset <= last_offset_;
  if (offset != next_offset_) first_offset_ = offset;
  last_offset_ = offset;
  next_offset_ = may_fill_request(length, 1) ? std::optional(offset + length) : std::nullopt;
  return is_repeated;
}

Task<Result<void>> check_read_offset(CallerInspector& inspector, SystemCall call,
                                     TransferRequest read) {
  if (!takes_asynchronous_path(read)) co_return Result<void>{};
  constexpr std::array kOtherReadingCalls{SYS_read,    SYS_pread64,   SYS_readv,       SYS_preadv,
                                          SYS_preadv2, SYS_io_submit, SYS_io_getevents};
  if (is_splicing_call(call) || std::ranges::count(kOtherReadingCalls, call.number) > 0) {
    co_return Result<void>{};
  }
  co_return co_await inspector.run_memory_reader([=] { return check_ring_read(call, read); });
}

Task<Result<std::optional<CallData>>> read_call_data(CallerInspector& inspector, SystemCall call,
                                                     TransferRequest write, bool is_append,
                                                     uint64_t position) {
  if (!call.is_synchronous_write()) co_return std::nullopt;
  const Transfer transfer = get_synchronous_transfer(call);
  const bool is_last_request = transfer.is_vectored
                                   ? !may_have_next_part(write, transfer.count)
                                   : position + write.data.size() == transfer.count;
  if (is_last_request) co_return CallData{write.data, write.data.size()};
  const auto reader = [=] { return read_matching_data(call, write, is_append, position); };
  co_return co_await read_writer_memory<std::optional<CallData>>(inspector, call.thread_id, reader);
}

Task<Result<CallData>> read_submitted_data(CallerInspector& inspector, SystemCall call,
                                           TransferRequest write, WriteMatch match) {
  const uint64_t length = write.data.size();
  // A worker often starts after its entry has been reused. Each of its writes must be counted.
  uint64_t max_length = 0;
  if (call.number != SYS_io_submit)
    max_length = co_await inspector.read_max_write_length(call.thread_id);
  const auto is_whole = [&](const auto& candidate) { return candidate.second == length; };
  if (match.is_complete || max_length == length || !may_have_next_part(write, UIO_MAXIOV) ||
      (!match.candidates.empty() && std::ranges::all_of(match.candidates, is_whole))) {
    co_return CallData{write.data, length};
  }
  if (const std::optional<Transfer> transfer = select_own_transfer(call, match.candidates)) {
    const auto reader = [=] { return read_transfer_data(call, *transfer, write, 0); };
    QFS_CO_ASSIGN_OR_RETURN(
        std::optional<CallData> data,
        co_await read_writer_memory<std::optional<CallData>>(inspector, call.thread_id, reader));
    if (data) co_return std::move(*data);
  }
  co_return make_error(
      ErrorCode::kNotSupported,
      "the AIO or io_uring write may continue after {} bytes, and the rest cannot be read or "
      "exceeds {} bytes",
      length, kMaxWriteLength);
}

}  // namespace quorumfs
