#pragma once

#include <sys/types.h>

#include <array>
#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "fuse/mount_point/isolated_call.h"
#include "io/process/descriptor.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {

// The system call in which a thread sleeps.
struct SystemCall {
  static constexpr long kUnknown = -1;
  // A kernel thread of the process, which runs requests of io_uring.
  static constexpr long kRingWorker = -2;
  static constexpr long kOther = -3;

  bool is_synchronous_read() const;
  // Such a call sends one request at a time, and none after a failure.
  bool is_synchronous_write() const;
  // Returns whether it is a write(2) or pwrite(2) of `length` bytes.
  bool is_plain_write(uint64_t length) const;
  bool is_running_io_uring() const;
  // Returns whether it is known to fill the inode's page cache for another purpose than a mapping:
  // sendfile(2) except to a socket, splice(2), copy_file_range(2), readahead(2) or
  // posix_fadvise(2).
  bool is_caching_without_mapping(InodeId inode_id) const;
  bool operator==(const SystemCall&) const = default;
  auto get_state_fields() {
    return std::tie(thread_id, number, arguments, is_32_bit, is_inspectable);
  }

  pid_t thread_id = 0;
  long number = kUnknown;
  std::array<uint64_t, 6> arguments{};
  bool is_32_bit = false;
  // If so, a thread with an unknown call does not wait for a write.
  bool is_inspectable = false;
};

// A synchronous write that sleeps uninterruptibly, as on the lock of an inode or a file offset.
struct BlockedWrite {
  bool operator==(const BlockedWrite&) const = default;

  SystemCall call;
  // The thread's finished writes, which tell this call from later ones with equal arguments.
  uint64_t finished_write_count = 0;
  // 0 if it is unknown.
  InodeId inode_id = 0;
};

struct ReadingCall {
  SystemCall call;
  // It is a synchronous read that may have a buffer in a shared mapping of any mount.
  bool may_have_mapped_buffer = false;
};

// Reads from /proc what FUSE requests leave out: the system call that caused them.
// See journal/decisions/mount-system-calls.md.
class CallerInspector {
 public:
  explicit CallerInspector(EventLoop& loop);

  // Waits until the thread sleeps. The call is unknown if the thread keeps running, is in a page
  // fault or in execve(2), or is not inspectable. After an asynchronous request, it can be a later
  // call than the request's. `is_waiting` says that the thread waits in a write, which saves the
  // hand-off to another thread.
  Task<SystemCall> read_system_call(pid_t thread_id, bool is_waiting = false);
  // The same for the thread of a direct read. It can wait for an mmap(2) of the thread's process.
  Task<ReadingCall> inspect_reading_call(pid_t thread_id);
  // Returns /proc/<thread_id>/stack. It is empty while the thread runs, and without CAP_SYS_ADMIN.
  Task<std::string> read_kernel_stack(pid_t thread_id);
  // Errors: kPermissionDenied if this process cannot inspect the thread.
  Task<Result<void>> verify_caller(pid_t thread_id);
  // Returns the result of `call`, which reads a caller's memory on another thread.
  template <typename Call>
  auto run_memory_reader(Call call) {
    return memory_readers_.run_call([call] { return run_without_descriptors(call); });
  }
  // Returns whether an mmap(2) of the thread's process waits for direct writes. It holds the lock
  // that every reader of that process's memory needs.
  Task<bool> has_blocked_mmap(pid_t thread_id);
  // Returns whether the thread is known not to be between two requests of an io_uring write.
  Task<bool> has_finished_ring_submission(pid_t thread_id);
  // Returns a bound on the length of the write in which the thread waits: all that it has written
  // to any file since the last call for it. Returns 0 if the kernel does not count that.
  Task<uint64_t> read_max_write_length(pid_t thread_id);
  // Searches the processes of `session_ids`. Finds none if the kernel has no I/O accounting.
  // It omits those whose descriptor is known to have none of `inode_ids`.
  Task<std::vector<BlockedWrite>> list_blocked_writes(std::set<pid_t> session_ids,
                                                      std::set<InodeId> inode_ids,
                                                      std::set<pid_t> skipped_thread_ids = {});
  Task<std::vector<BlockedWrite>> select_finished_writes(std::vector<BlockedWrite> writes);
  // Returns whether one of `writes` is still in progress, on the mount and inode that `call`
  // writes.
  Task<bool> has_unfinished_write(SystemCall call, std::vector<BlockedWrite> writes);
  bool is_accessing_memory() { return !memory_readers_.is_idle() || !mapping_readers_.is_idle(); }

 private:
  // These three return nullopt if a lock blocks the read, as in an execve(2) of the thread.
  template <typename Read>
  Task<std::optional<std::invoke_result_t<Read>>> run_reader(BlockingPool& pool, Read read);
  template <typename Read>
  auto run_file_reader(Read read) {
    return run_reader(file_readers_, read);
  }
  Task<std::optional<std::string>> read_system_call_file(pid_t thread_id, bool is_waiting);

  EventLoop& loop_;
  const bool has_ptrace_capability_;
  std::map<pid_t, std::shared_ptr<Descriptor>> system_call_files_;
  std::map<pid_t, uint64_t> written_byte_counts_;
  // The files `syscall` and `stat` cannot be read during an execve(2), which can wait for this
  // mount.
  BlockingPool file_readers_;
  BlockingPool memory_readers_;
  // These can wait for an mmap(2) that waits for a write, whose inspection needs the other pools.
  BlockingPool mapping_readers_;
};

Failure make_inspection_error(pid_t thread_id);
// Returns whether a signal is terminating the thread.
bool has_fatal_signal(pid_t thread_id);
// An exiting thread receives no more signals.
bool is_exiting(pid_t thread_id);
bool is_dumping_core(pid_t thread_id);
// Returns `thread_id` if the thread has ended.
pid_t read_process_id(pid_t thread_id);

}  // namespace quorumfs
