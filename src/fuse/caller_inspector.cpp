#include "fuse/caller_inspector.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <vector>

namespace quorumfs {
namespace {

constexpr size_t kMaxMemoryReaderCount = 4;
// With more writing threads, most writes open a file.
constexpr size_t kMaxOpenFileCount = 512;
constexpr size_t kMaxThreadFileBytes = 4096;
// A thread that has queued its request is about to sleep, but may have to wait for a core first.
constexpr Duration kMinSleepPollInterval = 10us;
constexpr Duration kMaxSleepPollInterval = 1ms;
// A thread that runs for this many more clock ticks, of 10 ms each, does not wait for its request.
constexpr uint64_t kMaxRunningTickCount = 3;
// Field numbers of /proc/<id>/stat, as in proc(5).
constexpr int kFlagsField = 9;
constexpr int kUserTimeField = 14;
constexpr int kSystemTimeField = 15;
constexpr int kExitStatusField = 52;
// PF_EXITING.
constexpr uint64_t kExitingFlag = 4;
// RWF_NOAPPEND of Linux 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;
// The default of fs.aio-max-nr.
constexpr uint64_t kMaxControlBlockCount = 65536;

// Returns the start of `file`, or an empty string.
std::string read_text(const Descriptor& file) {
  std::array<char, kMaxThreadFileBytes> text;
  const ssize_t length = pread(file.get_number(), text.data(), text.size(), 0);
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))};
}

Result<Descriptor> open_thread_file(pid_t thread_id, std::string_view name) {
  return Descriptor::open_path(fmt::format("/proc/{}/{}", thread_id, name), O_RDONLY);
}

std::string read_thread_file(pid_t thread_id, std::string_view name) {
  const Result<Descriptor> file = open_thread_file(thread_id, name);
  return file ? read_text(*file) : std::string();
}

// Returns the number that follows `label` in that file, or 0.
uint64_t read_thread_field(pid_t thread_id, std::string_view name, std::string_view label,
                           int base) {
  const std::string text = read_thread_file(thread_id, name);
  const size_t position = text.find(label);
  if (position == std::string::npos) return 0;
  return std::strtoull(text.c_str() + position + label.size(), nullptr, base);
}

bool read_memory(pid_t thread_id, uint64_t address, void* destination, size_t size) {
  const iovec local{destination, size};
  const iovec remote{std::bit_cast<void*>(address), size};
  return process_vm_readv(thread_id, &local, 1, &remote, 1, 0) == static_cast<ssize_t>(size);
}

// Returns a numeric field of /proc/<thread_id>/stat, or 0.
uint64_t read_stat_field(pid_t thread_id, int field_number) {
  const std::string text = read_thread_file(thread_id, "stat");
  // Field 2 is the thread's name, which can contain any character.
  size_t position = text.rfind(')');
  for (int i = 2; i < field_number && position != std::string::npos; ++i) {
    position = text.find(' ', position + 1);
  }
  return position == std::string::npos ? 0 : std::strtoull(text.c_str() + position, nullptr, 10);
}

InodeId read_descriptor_inode(pid_t thread_id, uint32_t descriptor) {
  return read_thread_field(thread_id, fmt::format("fdinfo/{}", descriptor), "\nino:", 10);
}

// Returns the writes of a pwritev2(2) or io_submit(2).
std::vector<iocb> read_control_blocks(const SystemCall& call) {
  if (call.number == SYS_pwritev2) {
    return {{.aio_rw_flags = static_cast<int>(call.arguments[5]),
             .aio_lio_opcode = IOCB_CMD_PWRITEV,
             .aio_fildes = static_cast<uint32_t>(call.arguments[0]),
             .aio_buf = call.arguments[1],
             .aio_nbytes = call.arguments[2]}};
  }
  std::vector<uint64_t> addresses(std::min(call.arguments[1], kMaxControlBlockCount));
  read_memory(call.thread_id, call.arguments[2], addresses.data(),
              addresses.size() * sizeof(uint64_t));
  std::vector<iocb> blocks;
  for (const uint64_t address : addresses) {
    iocb block{};
    if (read_memory(call.thread_id, address, &block, sizeof block) &&
        (block.aio_lio_opcode == IOCB_CMD_PWRITE || block.aio_lio_opcode == IOCB_CMD_PWRITEV)) {
      blocks.push_back(block);
    }
  }
  return blocks;
}

// Returns whether `data` and the first buffer of `block` are equal up to the shorter one's length.
bool has_common_prefix(pid_t thread_id, const iocb& block, std::string_view data) {
  std::vector<iovec> buffers{{std::bit_cast<void*>(block.aio_buf), block.aio_nbytes}};
  if (block.aio_lio_opcode == IOCB_CMD_PWRITEV) {
    buffers.assign(std::min<uint64_t>(block.aio_nbytes, UIO_MAXIOV), {});
    read_memory(thread_id, block.aio_buf, buffers.data(), buffers.size() * sizeof(iovec));
  }
  for (const iovec& buffer : buffers) {
    if (buffer.iov_len == 0) continue;
    std::string prefix(std::min(buffer.iov_len, data.size()), '\0');
    return read_memory(thread_id, std::bit_cast<uint64_t>(buffer.iov_base), prefix.data(),
                       prefix.size()) &&
           data.starts_with(prefix);
  }
  return false;
}

Result<bool> apply_call_flags(const SystemCall& call, const CallerInspector::Write& write) {
  const auto overrides_descriptor = [&](const iocb& block) {
    return (block.aio_rw_flags & (write.has_append_flag ? kNoAppendFlag : RWF_APPEND)) != 0;
  };
  std::vector<iocb> blocks = read_control_blocks(call);
  if (std::ranges::none_of(blocks, overrides_descriptor)) return write.has_append_flag;
  std::erase_if(blocks, [&](const iocb& block) {
    return read_descriptor_inode(call.thread_id, block.aio_fildes) != write.inode_id;
  });
  if (std::ranges::none_of(blocks, overrides_descriptor)) return write.has_append_flag;
  if (!std::ranges::all_of(blocks, overrides_descriptor)) {
    return make_error(ErrorCode::kNotSupported,
                      "the writes of one io_submit differ in RWF_APPEND or RWF_NOAPPEND");
  }
  if (write.has_append_flag) return false;
  // The request can also be an asynchronous overwrite that the thread submitted earlier.
  return write.follows_append || std::ranges::any_of(blocks, [&](const iocb& block) {
           return has_common_prefix(call.thread_id, block, write.data.get_view());
         });
}

}  // namespace

bool SystemCall::is_synchronous_write() const {
  return std::ranges::count(
             std::array{SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2}, number) >
         0;
}

bool SystemCall::is_caching_without_mapping(InodeId inode_id) const {
  constexpr std::array kNumbers{SYS_sendfile, SYS_splice, SYS_readahead, SYS_fadvise64};
  // The call's pointer arguments can fault in a page of another file.
  return std::ranges::count(kNumbers, number) > 0 &&
         read_descriptor_inode(thread_id, arguments[number == SYS_sendfile ? 1 : 0]) == inode_id;
}

CallerInspector::CallerInspector(EventLoop& loop)
    : loop_(loop), memory_readers_(loop, kMaxMemoryReaderCount) {}

std::string CallerInspector::read_system_call_file(pid_t thread_id) {
  if (const auto found = system_call_files_.find(thread_id); found != system_call_files_.end()) {
    // Empty if the file is that of an earlier thread with this id.
    if (std::string text = read_text(found->second); !text.empty()) return text;
    system_call_files_.erase(found);
  }
  Result<Descriptor> file = open_thread_file(thread_id, "syscall");
  if (!file) return {};
  if (system_call_files_.size() >= kMaxOpenFileCount) system_call_files_.clear();
  return read_text(system_call_files_.emplace(thread_id, std::move(*file)).first->second);
}

Task<SystemCall> CallerInspector::read_system_call(pid_t thread_id) {
  SystemCall call{.thread_id = thread_id};
  std::optional<uint64_t> first_tick_count;
  std::string text = read_system_call_file(thread_id);
  for (Duration interval = kMinSleepPollInterval; text.starts_with("running");
       interval = std::min(2 * interval, kMaxSleepPollInterval)) {
    if (interval == kMaxSleepPollInterval) {
      const uint64_t tick_count =
          read_stat_field(thread_id, kUserTimeField) + read_stat_field(thread_id, kSystemTimeField);
      if (!first_tick_count) first_tick_count = tick_count;
      if (tick_count >= *first_tick_count + kMaxRunningTickCount) co_return call;
    }
    co_await loop_.sleep_for(interval);
    text = read_system_call_file(thread_id);
  }
  char* position = text.data();
  const long number = std::strtol(position, &position, 10);
  for (uint64_t& argument : call.arguments) argument = std::strtoull(position, &position, 16);
  // A worker of io_uring shows the registers of the thread that created it, but no stack pointer.
  if (std::strtoull(position, nullptr, 16) != 0) call.number = number;
  co_return call;
}

Task<Result<bool>> CallerInspector::is_appending(SystemCall call, Write write) {
  // io_submit(2) returns only after an append has finished.
  if (call.number == SYS_io_getevents || call.number == SYS_io_pgetevents) co_return false;
  if (call.number != SYS_io_submit &&
      (call.number != SYS_pwritev2 || (call.arguments[5] & (RWF_APPEND | kNoAppendFlag)) == 0)) {
    co_return write.has_append_flag;
  }
  co_return co_await memory_readers_.run_call([=] { return apply_call_flags(call, write); });
}

// The kernel marks each thread of a process that a signal terminates with a SIGKILL, which is
// pending until the thread starts to exit.
bool has_fatal_signal(pid_t thread_id) {
  if (is_exiting(thread_id)) return WIFSIGNALED(read_stat_field(thread_id, kExitStatusField));
  return (read_thread_field(thread_id, "status", "\nSigPnd:", 16) >> (SIGKILL - 1) & 1) != 0;
}

bool is_exiting(pid_t thread_id) {
  return (read_stat_field(thread_id, kFlagsField) & kExitingFlag) != 0;
}

pid_t read_process_id(pid_t thread_id) {
  const uint64_t process_id = read_thread_field(thread_id, "status", "\nTgid:", 10);
  return process_id != 0 ? static_cast<pid_t>(process_id) : thread_id;
}

}  // namespace quorumfs
