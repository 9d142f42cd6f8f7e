#include "fuse/caller/caller_inspector.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <filesystem>

#include "fuse/caller/compat_system_calls.h"
#include "fuse/caller/mapping_query.h"
#include "fuse/caller/thread_files.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

// Per pool. One caller can block a reader, so there are enough for the others.
constexpr size_t kMaxReaderCount = 64;
// With more writing threads, most writes open a file.
constexpr size_t kMaxOpenFileCount = 512;
// Above it, the byte counts of ended threads are removed.
constexpr size_t kMaxWriterCount = 4096;
// A thread that has queued its request is about to sleep, but may have to wait for a core first.
constexpr Duration kMinSleepPollInterval = 10us;
constexpr Duration kMaxSleepPollInterval = 1ms;
// The timeout of a read counts intervals, so that a pause of this process does not end it.
constexpr Duration kReadWaitInterval = 50ms;
constexpr int kMaxBlockedIntervalCount = 16;
// A thread that runs for this many more clock ticks, of 10 ms each, does not wait for its request.
constexpr uint64_t kMaxRunningTickCount = 3;
// Field numbers of /proc/<id>/stat, as in proc(5).
constexpr int kFlagsField = 9;
constexpr int kUserTimeField = 14;
constexpr int kSystemTimeField = 15;
constexpr int kExitStatusField = 52;
// PF_EXITING.
constexpr uint64_t kExitingFlag = 4;

constexpr uint64_t make_signal_mask(std::initializer_list<int> signal_numbers) {
  uint64_t mask = 0;
  for (const int signal_number : signal_numbers) mask |= uint64_t{1} << (signal_number - 1);
  return mask;
}

// The default action of all other signals terminates the process.
constexpr uint64_t kNonFatalSignals =
    make_signal_mask({SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH});

bool has_ptrace_capability() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[0].effective & CAP_TO_MASK(CAP_SYS_PTRACE)) != 0;
}

// Returns the numeric names in a directory of /proc.
std::vector<pid_t> list_ids(const std::string& directory) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (const pid_t id = std::strtol(entry->path().filename().c_str(), nullptr, 10))
      ids.push_back(id);
  }
  return ids;
}

std::optional<uint64_t> read_finished_write_count(pid_t thread_id) {
  const std::string text = read_thread_file(thread_id, "io");
  return text.empty() ? std::nullopt : std::optional(parse_field(text, "syscw:"));
}

bool is_unfinished(const BlockedWrite& write) {
  return read_finished_write_count(write.call.thread_id) == write.finished_write_count;
}

// Returns the mount id and the inode number of the descriptor in the first argument, or zeros.
std::pair<uint64_t, uint64_t> read_file_identity(const SystemCall& call) {
  const std::string text = read_thread_file(
      call.thread_id, fmt::format("fdinfo/{}", static_cast<uint32_t>(call.arguments[0])));
  return {parse_field(text, "\nmnt_id:"), parse_field(text, "\nino:")};
}

bool is_waiting_for_kernel_lock(pid_t thread_id) {
  return read_thread_file(thread_id, "status").find("\nState:\tD") != std::string::npos;
}

bool has_exited(pid_t thread_id) { return getsid(thread_id) < 0 && errno == ESRCH; }

// `text` is that of /proc/<thread_id>/syscall.
SystemCall parse_system_call(pid_t thread_id, std::string text) {
  SystemCall call{.thread_id = thread_id, .is_inspectable = !text.empty() || has_exited(thread_id)};
  char* position = text.data();
  const long number = std::strtol(position, &position, 10);
  if (position == text.data() || number < 0) return call;
  for (uint64_t& argument : call.arguments) argument = std::strtoull(position, &position, 16);
  const uint64_t stack_pointer = std::strtoull(position, nullptr, 16);
  // A worker of io_uring shows the registers of the thread that created it, but no stack pointer.
  call.number = stack_pointer != 0 ? number : SystemCall::kRingWorker;
  if (stack_pointer != 0 && stack_pointer <= UINT32_MAX && is_32_bit_program(thread_id)) {
    return translate_32_bit_call(call);
  }
  return call;
}

}  // namespace

bool SystemCall::is_synchronous_read() const {
  return std::ranges::count(std::array{SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2},
                            number) > 0;
}

bool SystemCall::is_synchronous_write() const {
  return std::ranges::count(
             std::array{SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2}, number) >
         0;
}

bool SystemCall::is_plain_write(uint64_t length) const {
  return (number == SYS_write || number == SYS_pwrite64) && arguments[2] == length;
}

bool SystemCall::is_running_io_uring() const {
  return number == kRingWorker || number == SYS_io_uring_enter;
}

bool SystemCall::is_caching_without_mapping(InodeId inode_id) const {
  constexpr std::array kNumbers{SYS_sendfile, SYS_splice, SYS_copy_file_range, SYS_readahead,
                                SYS_fadvise64};
  // Web servers have sent their headers by then, and do not fall back to read(2).
  if (number == SYS_sendfile && is_socket_descriptor(thread_id, arguments[0])) return false;
  // The call's pointer arguments can fault in a page of another file.
  return std::ranges::count(kNumbers, number) > 0 &&
         read_descriptor_state(thread_id, arguments[number == SYS_sendfile ? 1 : 0]).inode_id ==
             inode_id;
}

CallerInspector::CallerInspector(EventLoop& loop)
    : loop_(loop),
      has_ptrace_capability_(has_ptrace_capability()),
      file_readers_(loop, kMaxReaderCount),
      memory_readers_(loop, kMaxReaderCount),
      mapping_readers_(loop, kMaxReaderCount) {
  file_readers_.start_first_thread();
  memory_readers_.start_first_thread();
  mapping_readers_.start_first_thread();
}

Task<Result<void>> CallerInspector::verify_caller(pid_t thread_id) {
  if (thread_id == 0 || !has_own_process_directory()) co_return make_inspection_error(thread_id);
  if (has_ptrace_capability_) co_return Result<void>{};
  const std::optional<std::string> text = co_await read_system_call_file(thread_id, false);
  if (text && text->empty() && !has_exited(thread_id)) co_return make_inspection_error(thread_id);
  co_return Result<void>{};
}

Failure make_inspection_error(pid_t thread_id) {
  const auto make_refusal = [](std::string_view cause_and_remedy) {
    return make_error(ErrorCode::kPermissionDenied, "the mount cannot inspect the caller: {}",
                      cause_and_remedy);
  };
  if (thread_id == 0) {
    return make_refusal(
        "it is outside the mount's PID namespace. Run the mount in the host's PID namespace "
        "(docker run --pid=host, or hostPID: true), or in that of its callers");
  }
  if (!has_own_process_directory()) {
    return make_refusal(
        "/proc does not belong to the mount's PID namespace. Mount it there (unshare "
        "--mount-proc)");
  }
  return make_refusal(
      "its file `syscall` in /proc is unreadable. Run the mount with CAP_SYS_PTRACE (as root, or "
      "with docker run --cap-add=SYS_PTRACE)");
}

// Only the intervals in which the reader waits for a lock count, so a reader that is merely not
// scheduled has no timeout.
template <typename Read>
Task<std::optional<std::invoke_result_t<Read>>> CallerInspector::run_reader(BlockingPool& pool,
                                                                            Read read) {
  const auto reader_id = std::make_shared<std::atomic<pid_t>>(0);
  const auto publish_id_and_read = [read, reader_id] {
    thread_local const pid_t own_thread_id = [] {
      pthread_setname_np(pthread_self(), "caller-reader");
      return gettid();
    }();
    *reader_id = own_thread_id;
    auto result = read();
    *reader_id = 0;
    return result;
  };
  std::optional<std::invoke_result_t<Read>> result;
  TaskScope scope(loop_);
  scope.spawn(detail::store_result(pool.run_call(publish_id_and_read), result));
  for (int blocked_count = 0; !result && blocked_count < kMaxBlockedIntervalCount;) {
    co_await scope.join(loop_.get_time() + kReadWaitInterval);
    if (!result && is_waiting_for_kernel_lock(*reader_id)) ++blocked_count;
  }
  co_return result;
}

Task<std::optional<std::string>> CallerInspector::read_system_call_file(pid_t thread_id,
                                                                        bool is_waiting) {
  const auto read_file =
      [this, is_waiting](std::shared_ptr<Descriptor> file) -> Task<std::optional<std::string>> {
    if (is_waiting) co_return read_text(*file);
    const auto read = [file] { return read_text(*file); };
    co_return co_await run_file_reader(read);
  };
  if (const auto found = system_call_files_.find(thread_id); found != system_call_files_.end()) {
    // Empty if the file is that of an earlier thread with this id.
    std::optional<std::string> text = co_await read_file(found->second);
    if (!text || !text->empty()) co_return text;
    system_call_files_.erase(thread_id);
  }
  if (system_call_files_.size() >= kMaxOpenFileCount) system_call_files_.clear();
  Result<Descriptor> file = open_thread_file(thread_id, "syscall");
  if (!file) co_return std::string();
  co_return co_await read_file(system_call_files_[thread_id] =
                                   std::make_shared<Descriptor>(std::move(*file)));
}

Task<SystemCall> CallerInspector::read_system_call(pid_t thread_id, bool is_waiting) {
  SystemCall call{.thread_id = thread_id, .is_inspectable = true};
  const auto read_tick_count = [thread_id] {
    return read_stat_field(thread_id, kUserTimeField) +
           read_stat_field(thread_id, kSystemTimeField);
  };
  std::optional<uint64_t> first_tick_count;
  std::optional<std::string> text = co_await read_system_call_file(thread_id, is_waiting);
  for (Duration interval = kMinSleepPollInterval; text && text->starts_with("running");
       interval = std::min(2 * interval, kMaxSleepPollInterval)) {
    if (interval == kMaxSleepPollInterval) {
      const std::optional<uint64_t> tick_count = co_await run_file_reader(read_tick_count);
      if (!tick_count) co_return call;
      if (!first_tick_count) first_tick_count = tick_count;
      if (*tick_count >= *first_tick_count + kMaxRunningTickCount) co_return call;
    }
    co_await loop_.sleep_for(interval);
    text = co_await read_system_call_file(thread_id, is_waiting);
  }
  if (!text) co_return call;
  co_return parse_system_call(thread_id, *text);
}

Task<ReadingCall> CallerInspector::inspect_reading_call(pid_t thread_id) {
  // A thread that already sleeps needs only one hand-off.
  if (const auto found = system_call_files_.find(thread_id); found != system_call_files_.end()) {
    const auto inspect_thread = [thread_id, file = found->second] {
      const SystemCall call = parse_system_call(thread_id, read_text(*file));
      return ReadingCall{call, may_have_mapped_buffer(call)};
    };
    const std::optional<ReadingCall> result = co_await run_reader(mapping_readers_, inspect_thread);
    if (result && result->call.number != SystemCall::kUnknown) co_return *result;
  }
  const SystemCall call = co_await read_system_call(thread_id);
  if (!call.is_synchronous_read()) co_return ReadingCall{call};
  const auto inspect_buffers = [call] { return may_have_mapped_buffer(call); };
  const std::optional<bool> result = co_await run_reader(mapping_readers_, inspect_buffers);
  co_return ReadingCall{call, result.value_or(true)};
}

Task<std::string> CallerInspector::read_kernel_stack(pid_t thread_id) {
  const auto read_stack = [thread_id] { return read_thread_file(thread_id, "stack"); };
  co_return (co_await run_file_reader(read_stack)).value_or("");
}

Task<bool> CallerInspector::has_blocked_mmap(pid_t thread_id) {
  return file_readers_.run_call([thread_id] {
    for (const pid_t other_thread_id : list_ids(fmt::format("/proc/{}/task", thread_id))) {
      if (read_thread_file(other_thread_id, "wchan").starts_with("fuse_file_cached_io_"))
        return true;
    }
    return false;
  });
}

Task<std::vector<BlockedWrite>> CallerInspector::list_blocked_writes(
    std::set<pid_t> session_ids, std::set<InodeId> inode_ids, std::set<pid_t> skipped_thread_ids) {
  const auto list_blocked_threads = [session_ids, skipped_thread_ids] {
    std::vector<pid_t> thread_ids;
    for (const pid_t process_id : list_ids("/proc")) {
      if (!session_ids.contains(getsid(process_id))) continue;
      std::ranges::copy_if(list_ids(fmt::format("/proc/{}/task", process_id)),
                           std::back_inserter(thread_ids), [&](pid_t thread_id) {
                             return !skipped_thread_ids.contains(thread_id) &&
                                    is_waiting_for_kernel_lock(thread_id);
                           });
    }
    return thread_ids;
  };
  const std::vector<pid_t> thread_ids = co_await file_readers_.run_call(list_blocked_threads);
  const auto read_write_counts = [thread_ids] {
    std::map<pid_t, uint64_t> write_counts;
    for (const pid_t thread_id : thread_ids) {
      if (const auto count = read_finished_write_count(thread_id)) write_counts[thread_id] = *count;
    }
    return write_counts;
  };
  std::vector<BlockedWrite> writes;
  const auto write_counts = co_await run_file_reader(read_write_counts);
  if (!write_counts) co_return writes;
  for (const auto& [thread_id, write_count] : *write_counts) {
    const SystemCall call = co_await read_system_call(thread_id);
    if (!call.is_synchronous_write()) continue;
    const auto read_inode_id = [call] {
      return read_descriptor_state(call.thread_id, call.arguments[0]).inode_id;
    };
    const InodeId inode_id = (co_await run_file_reader(read_inode_id)).value_or(0);
    if (inode_id == 0 || inode_ids.contains(inode_id))
      writes.push_back({call, write_count, inode_id});
  }
  co_return writes;
}

Task<std::vector<BlockedWrite>> CallerInspector::select_finished_writes(
    std::vector<BlockedWrite> writes) {
  const auto select_writes = [writes] {
    std::vector<BlockedWrite> finished_writes;
    std::ranges::remove_copy_if(writes, std::back_inserter(finished_writes), is_unfinished);
    return finished_writes;
  };
  co_return (co_await run_file_reader(select_writes)).value_or(std::vector<BlockedWrite>());
}

Task<bool> CallerInspector::has_unfinished_write(SystemCall call,
                                                 std::vector<BlockedWrite> writes) {
  const auto find_write = [call, writes] {
    const auto identity = read_file_identity(call);
    return identity.second != 0 && std::ranges::any_of(writes, [&](const BlockedWrite& write) {
             return read_file_identity(write.call) == identity && is_unfinished(write);
           });
  };
  co_return (co_await run_file_reader(find_write)).value_or(false);
}

// fuse_direct_write_iter() counts the whole call before it sends the first request.
Task<uint64_t> CallerInspector::read_max_write_length(pid_t thread_id) {
  const auto read_byte_count = [thread_id] {
    return parse_field(read_thread_file(thread_id, "io"), "\nwrite_bytes:");
  };
  const uint64_t byte_count = (co_await run_file_reader(read_byte_count)).value_or(0);
  if (written_byte_counts_.size() >= kMaxWriterCount) {
    std::erase_if(written_byte_counts_, [](const auto& entry) { return has_exited(entry.first); });
  }
  const uint64_t last_byte_count = std::exchange(written_byte_counts_[thread_id], byte_count);
  // Otherwise the last count is that of an earlier thread with this id.
  co_return byte_count > last_byte_count ? byte_count - last_byte_count : byte_count;
}

Task<bool> CallerInspector::has_finished_ring_submission(pid_t thread_id) {
  // These wait for replies, completions, new entries, or the inode's lock before a write.
  constexpr std::array kFunctionNames{
      "fuse_direct_IO", "io_cqring_wait", "io_uring_enter",         "io_wq_worker",
      "io_sq_thread",   "fuse_dio_lock",  "fuse_direct_write_iter", "fuse_file_write_iter"};
  const SystemCall call = co_await read_system_call(thread_id);
  if (!call.is_running_io_uring()) co_return true;
  const auto read_wait_channel = [thread_id] { return read_thread_file(thread_id, "wchan"); };
  const std::optional<std::string> wait_channel = co_await run_file_reader(read_wait_channel);
  co_return std::ranges::any_of(kFunctionNames, [&](std::string_view name) {
    return wait_channel && wait_channel->find(name) != std::string::npos;
  });
}

// The kernel turns most fatal signals into a pending SIGKILL of each thread. It does not if the
// signal dumps core, if another one is pending, or if a tracer may still suppress it.
bool has_fatal_signal(pid_t thread_id) {
  if (is_exiting(thread_id)) return WIFSIGNALED(read_stat_field(thread_id, kExitStatusField));
  const std::string status = read_thread_file(thread_id, "status");
  const auto parse_mask = [&](std::string_view label) { return parse_field(status, label, 16); };
  const uint64_t thread_signals = parse_mask("\nSigPnd:");
  if ((thread_signals & make_signal_mask({SIGKILL})) != 0) return true;
  if (parse_field(status, "\nTracerPid:") != 0 || parse_field(status, "\nCoreDumping:") != 0) {
    return false;
  }
  return ((thread_signals | parse_mask("\nShdPnd:")) & ~kNonFatalSignals &
          ~(parse_mask("\nSigBlk:") | parse_mask("\nSigIgn:") | parse_mask("\nSigCgt:"))) != 0;
}

// An exiting thread has no address space when it closes its files. One that has may be in
// execve(2).
bool is_exiting(pid_t thread_id) {
  return parse_field(read_thread_file(thread_id, "status"), "\nVmSize:") == 0 &&
         (read_stat_field(thread_id, kFlagsField) & kExitingFlag) != 0;
}

bool is_dumping_core(pid_t thread_id) {
  return parse_field(read_thread_file(thread_id, "status"), "\nCoreDumping:") != 0;
}

pid_t read_process_id(pid_t thread_id) {
  const uint64_t process_id = parse_field(read_thread_file(thread_id, "status"), "\nTgid:");
  return process_id != 0 ? static_cast<pid_t>(process_id) : thread_id;
}

}  // namespace quorumfs
