#pragma once

#include <sys/types.h>

#include <array>
#include <map>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/result.h"
#include "io/blocking_pool.h"
#include "io/descriptor.h"

namespace quorumfs {

// The system call in which a thread sleeps.
struct SystemCall {
  static constexpr long kUnknown = -1;

  // Such a call sends one request at a time, and none after a failure.
  bool is_synchronous_write() const;
  // Returns whether it is known to fill the inode's page cache for another purpose than a mapping:
  // sendfile(2), splice(2), readahead(2) or posix_fadvise(2).
  bool is_caching_without_mapping(InodeId inode_id) const;

  pid_t thread_id = 0;
  long number = kUnknown;
  std::array<uint64_t, 6> arguments{};
};

// Reads from /proc what FUSE requests leave out: the system call that caused them.
// See journal/mount-system-calls.md.
class CallerInspector {
 public:
  struct Write {
    InodeId inode_id = 0;
    Buffer data;
    // The descriptor's O_APPEND.
    bool has_append_flag = false;
    // The request starts where the thread's last append to the inode ended.
    bool follows_append = false;
  };

  explicit CallerInspector(EventLoop& loop);

  // Waits until the thread sleeps. The call is unknown if the thread keeps running, is in a page
  // fault, is a worker of io_uring, is outside this process's PID namespace, or may not be traced
  // by this process. After an asynchronous request, it can be a later call than the request's.
  Task<SystemCall> read_system_call(pid_t thread_id);
  // Returns `write.has_append_flag`, unless `write` belongs to `call` and that has RWF_APPEND or
  // RWF_NOAPPEND. Errors: kNotSupported if an io_submit(2) has both kinds of write to the inode.
  Task<Result<bool>> is_appending(SystemCall call, Write write);

 private:
  std::string read_system_call_file(pid_t thread_id);

  EventLoop& loop_;
  std::map<pid_t, Descriptor> system_call_files_;
  // An access to the caller's memory can wait for a request to this mount.
  BlockingPool memory_readers_;
};

// Returns whether a signal is terminating the thread.
bool has_fatal_signal(pid_t thread_id);
// An exiting thread receives no more signals.
bool is_exiting(pid_t thread_id);
// Returns `thread_id` if the thread has ended.
pid_t read_process_id(pid_t thread_id);

}  // namespace quorumfs
