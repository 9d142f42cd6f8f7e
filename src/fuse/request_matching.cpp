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

bool starts_with_request(pid_t thread_id, const Transfer& transfer, const TransferRequest& write) {
  return read_memory(thread_id, read_buffer_list(thread_id, transfer), 0, write.data.size())
             .get_view() == write.data.get_view();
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

// A call that appends sleeps until the reply, and only a synchronous write can be interrupted.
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

Result<bool> apply_call_flags(const SystemCall& call, const TransferRequest& write,
                              bool follows_append) {
  const auto overrides_descriptor = [&](const Transfer& transfer) {
    return is_append_transfer(transfer, write) != has_append_flag(write);
  };
  std::vector<Transfer> transfers = call.number == SYS_io_submit
                                        ? read_aio_writes(call)
                                        : std::vector{get_synchronous_transfer(call)};
  if (std::ranges::none_of(transfers, overrides_descriptor)) return has_append_flag(write);
  filter_by_inode(call.thread_id, write.inode_id, transfers);
  if (std::ranges::none_of(transfers, overrides_descriptor)) return has_append_flag(write);
  if (!std::ranges::all_of(transfers, overrides_descriptor)) {
    return make_error(ErrorCode::kNotSupported,
                      "the writes of one io_submit differ in RWF_APPEND or RWF_NOAPPEND");
  }
  if (has_append_flag(write)) return false;
  // The request can also be an asynchronous overwrite that the thread submitted earlier.
  return follows_append || std::ranges::any_of(transfers, [&](const Transfer& transfer) {
           return starts_with_request(call.thread_id, transfer, write);
         });
}

// Finished entries can match too. One with the request's offset is the strongest evidence.
Result<bool> apply_ring_flags(pid_t thread_id, const TransferRequest& write, bool follows_append) {
  std::vector<Transfer> transfers = read_ring_transfers(thread_id, TransferDirection::kWrite);
  filter_by_inode(thread_id, write.inode_id, transfers);
  const auto has_overwrite = [&](uint64_t offset) {
    return std::ranges::any_of(transfers, [&](const Transfer& transfer) {
      return transfer.offset == offset && !is_append_transfer(transfer, write) &&
             starts_with_request(thread_id, transfer, write);
    });
  };
  const auto matches_append = [&](const Transfer& transfer) {
    return is_append_transfer(transfer, write) &&
           (follows_append || starts_with_request(thread_id, transfer, write));
  };
  if (has_overwrite(write.offset)) return false;
  if (std::ranges::any_of(transfers, matches_append)) return true;
  if (!has_overwrite(Transfer::kFileOffset)) return has_append_flag(write);
  QFS_RETURN_IF_ERROR(check_ring_advances_offset(write));
  return false;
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
  uint64_t call_length = 0;
  for (const iovec& buffer : buffers) call_length += buffer.iov_len;
  // The kernel shortens the call to MAX_RW_COUNT, and to RLIMIT_FSIZE, which is 0 here if
  // unlimited.
  call_length = std::min<uint64_t>(call_length, INT_MAX & -getpagesize());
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

Task<Result<bool>> is_appending(CallerInspector& inspector, SystemCall call, TransferRequest write,
                                bool follows_append) {
  if (call.is_running_io_uring()) {
    co_return co_await inspector.run_memory_reader(
        [=] { return apply_ring_flags(call.thread_id, write, follows_append); });
  }
  if (call.number == SYS_io_submit ||
      (call.number == SYS_pwritev2 && (call.arguments[5] & (RWF_APPEND | kNoAppendFlag)) != 0)) {
    co_return co_await inspector.run_memory_reader(
        [=] { return apply_call_flags(call, write, follows_append); });
  }
  co_return has_append_flag(write) && !has_left_writing_call(call);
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
  // Each buffer can start and end within a page.
  const bool is_last_request =
      transfer.is_vectored
          ? write.data.size() / getpagesize() + 2 * transfer.count < kMinSplitPageCount
          : position + write.data.size() == transfer.count;
  if (is_last_request) co_return CallData{write.data, write.data.size()};
  co_return co_await inspector.run_memory_reader(
      [=] { return read_matching_data(call, write, is_append, position); });
}

}  // namespace quorumfs
