#include "fuse/request_matching.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/utsname.h>

#include <climits>
#include <cstring>

#include "common/stripe_geometry.h"
#include "fuse/call_transfers.h"
#include "fuse/thread_files.h"

namespace quorumfs {
namespace {

// RWF_NOAPPEND of Linux 6.9.
constexpr uint32_t kNoAppendFlag = 0x20;
// The kernel splits a call only after a request with at least this many pages.
constexpr size_t kMinSplitPageCount = 256;

bool has_append_flag(const TransferRequest& request) {
  return (request.file_flags & O_APPEND) != 0;
}

bool is_append_transfer(const Transfer& transfer, const TransferRequest& write) {
  return (transfer.flags & RWF_APPEND) != 0 ||
         (has_append_flag(write) && (transfer.flags & kNoAppendFlag) == 0);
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
bool may_have_next_part(const TransferRequest& write, uint64_t buffer_count) {
  return write.data.size() / getpagesize() + 2 * buffer_count >= kMinSplitPageCount;
}

// An append blocks its thread, so all later requests must be its own parts.
bool starts_with_request(pid_t thread_id, const Transfer& transfer, const TransferRequest& write) {
  const std::vector<iovec> buffers = read_buffer_list(thread_id, transfer);
  const uint64_t length = get_total_length(buffers);
  if ((length != write.data.size() && !may_have_next_part(write, buffers.size())) ||
      (is_append_transfer(transfer, write) && length < write.data.size() + write.later_length)) {
    return false;
  }
  return read_memory(thread_id, buffers, 0, write.data.size()).get_view() == write.data.get_view();
}

bool matches_append(pid_t thread_id, const Transfer& transfer, const TransferRequest& write,
                    bool follows_append) {
  const bool is_later_part =
      follows_append && get_total_length(read_buffer_list(thread_id, transfer)) >
                            write.data.size() + write.later_length;
  return is_later_part || starts_with_request(thread_id, transfer, write);
}

// fuse_direct_IO() does not advance the offset. Up to Linux 6.12, only O_DIRECT selects that
// function.
Result<void> check_ring_advances_offset(const TransferRequest& request) {
  utsname system{};
  uname(&system);
  if ((request.file_flags & O_DIRECT) == 0 && strverscmp(system.release, "6.13") < 0) return {};
  return make_error(
      ErrorCode::kNotSupported,
      "io_uring needs an explicit offset, because the kernel does not advance offset -1");
}

// Of the calls that wait for a write, only a synchronous one sleeps interruptibly.
bool has_left_writing_call(const SystemCall& call) {
  constexpr std::array kWaitingCalls{
#ifdef SYS_poll
      SYS_poll,      SYS_select,          SYS_epoll_wait,
#endif
      SYS_ppoll,     SYS_pselect6,        SYS_epoll_pwait, SYS_futex,
      SYS_nanosleep, SYS_clock_nanosleep, SYS_read};
  if (call.number == SYS_io_getevents || call.number == SYS_io_pgetevents) return true;
  // io_uring can run a write at the end of any call.
  return std::ranges::count(kWaitingCalls, call.number) > 0 &&
         read_thread_file(call.thread_id, "status").find("\nState:\tS") != std::string::npos;
}

Result<WriteKind> apply_call_flags(const SystemCall& call, const TransferRequest& write,
                                   bool follows_append) {
  const auto overrides_descriptor = [&](const Transfer& transfer) {
    return is_append_transfer(transfer, write) != has_append_flag(write);
  };
  std::vector<Transfer> transfers = call.number == SYS_io_submit
                                        ? read_aio_writes(call)
                                        : std::vector{get_synchronous_transfer(call)};
  if (std::ranges::none_of(transfers, overrides_descriptor)) return get_descriptor_kind(write);
  filter_by_inode(call.thread_id, write.inode_id, transfers);
  if (std::ranges::none_of(transfers, overrides_descriptor)) return get_descriptor_kind(write);
  if (!std::ranges::all_of(transfers, overrides_descriptor)) {
    return make_error(ErrorCode::kNotSupported,
                      "the writes of one io_submit differ in RWF_APPEND or RWF_NOAPPEND");
  }
  if (has_append_flag(write)) return WriteKind::kOverwrite;
  // The request can also be an asynchronous overwrite that the thread submitted earlier.
  const auto matches_request = [&](const Transfer& transfer) {
    return matches_append(call.thread_id, transfer, write, follows_append);
  };
  if (std::ranges::none_of(transfers, matches_request)) return WriteKind::kOverwrite;
  return follows_append || write.is_at_possible_size ? WriteKind::kAppend : WriteKind::kAmbiguous;
}

// Finished entries match too if the program has reused their buffer and descriptor number.
Result<WriteKind> apply_ring_flags(pid_t thread_id, const TransferRequest& write,
                                   bool follows_append) {
  std::vector<Transfer> transfers = read_ring_transfers(thread_id, TransferDirection::kWrite);
  filter_by_inode(thread_id, write.inode_id, transfers);
  const auto has_overwrite = [&](uint64_t offset) {
    return std::ranges::any_of(transfers, [&](const Transfer& transfer) {
      return transfer.offset == offset && !is_append_transfer(transfer, write) &&
             starts_with_request(thread_id, transfer, write);
    });
  };
  const bool has_append = (follows_append || write.is_at_possible_size) &&
                          std::ranges::any_of(transfers, [&](const Transfer& transfer) {
                            return is_append_transfer(transfer, write) &&
                                   matches_append(thread_id, transfer, write, follows_append);
                          });
  if (has_overwrite(write.offset))
    return has_append ? WriteKind::kAmbiguous : WriteKind::kOverwrite;
  if (has_append) return WriteKind::kAppend;
  if (!has_overwrite(Transfer::kFileOffset)) return get_descriptor_kind(write);
  QFS_RETURN_IF_ERROR(check_ring_advances_offset(write));
  return WriteKind::kOverwrite;
}

Result<void> check_ring_read(pid_t thread_id, const TransferRequest& read) {
  std::vector<Transfer> transfers = read_ring_transfers(thread_id, TransferDirection::kRead);
  filter_by_inode(thread_id, read.inode_id, transfers);
  const auto uses_file_offset = [](const Transfer& transfer) {
    return transfer.descriptor && transfer.offset == Transfer::kFileOffset;
  };
  if (std::ranges::count(transfers, read.offset, &Transfer::offset) > 0 ||
      std::ranges::none_of(transfers, uses_file_offset)) {
    return {};
  }
  return check_ring_advances_offset(read);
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

}  // namespace

Task<Result<WriteKind>> classify_write(CallerInspector& inspector, SystemCall call,
                                       TransferRequest write, bool follows_append) {
  if (call.is_running_io_uring()) {
    co_return co_await inspector.run_memory_reader(
        [=] { return apply_ring_flags(call.thread_id, write, follows_append); });
  }
  if (call.number == SYS_io_submit ||
      (call.number == SYS_pwritev2 && (call.arguments[5] & (RWF_APPEND | kNoAppendFlag)) != 0)) {
    co_return co_await inspector.run_memory_reader(
        [=] { return apply_call_flags(call, write, follows_append); });
  }
  // The flags of an AIO write are gone once io_submit(2) has returned. It waits for an append,
  // unless the kernel's size grows during the submission.
  const bool may_append = write.is_at_possible_size || follows_append;
  if (has_append_flag(write) && !may_append && has_left_writing_call(call)) {
    co_return WriteKind::kOverwrite;
  }
  co_return get_descriptor_kind(write);
}

Task<Result<void>> check_read_offset(CallerInspector& inspector, SystemCall call,
                                     TransferRequest read) {
  constexpr std::array kOtherReadingCalls{SYS_read,    SYS_pread64,   SYS_readv,       SYS_preadv,
                                          SYS_preadv2, SYS_io_submit, SYS_io_getevents};
  if (call.thread_id == 0 || std::ranges::count(kOtherReadingCalls, call.number) > 0) {
    co_return Result<void>{};
  }
  co_return co_await inspector.run_memory_reader(
      [=] { return check_ring_read(call.thread_id, read); });
}

Task<std::optional<CallData>> read_call_data(CallerInspector& inspector, SystemCall call,
                                             TransferRequest write, bool is_append,
                                             uint64_t position) {
  if (!call.is_synchronous_write()) co_return std::nullopt;
  const Transfer transfer = get_synchronous_transfer(call);
  const bool is_last_request = transfer.is_vectored
                                   ? !may_have_next_part(write, transfer.count)
                                   : position + write.data.size() == transfer.count;
  if (is_last_request) co_return CallData{write.data, write.data.size()};
  co_return co_await inspector.run_memory_reader(
      [=] { return read_matching_data(call, write, is_append, position); });
}

}  // namespace quorumfs
