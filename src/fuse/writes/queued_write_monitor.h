#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "fuse/caller/caller_inspector.h"
#include "fuse/writes/write_queue_tracker.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Bounds the wait of writes in the kernel, which sends the appends to a file one at a time, and
// does not say how long they have waited. While a file is contended, this class searches /proc for
// the waiting threads. A slow write alone starts no search, and neither does a short queue, because
// a search takes processor time when the machine may lack it. See journal/bugs/queued-appends.md.
class QueuedWriteMonitor {
 public:
  // Exists while a request is executed.
  class RunningWrite {
   public:
    RunningWrite(QueuedWriteMonitor& monitor, InodeId inode_id, pid_t thread_id);
    RunningWrite(const RunningWrite&) = delete;
    ~RunningWrite();

   private:
    QueuedWriteMonitor& monitor_;
    const InodeId inode_id_;
    const TimePoint start_time_;
  };

  QueuedWriteMonitor(Runtime& runtime, MountContext& context)
      : runtime_(runtime), context_(context), tasks_(runtime) {}

  bool has_waiters() const { return !waiters_.empty(); }
  // Errors: kOverloaded if the write of `call` would probably end after its own timeout, or after
  // that of a call that waits for it.
  Task<Result<void>> admit_write(InodeId inode_id, SystemCall call);

 private:
  struct FileState {
    WriteQueueTracker tracker;
    // Since the last search, the tracker has reported a queue.
    bool is_contended = false;
  };
  struct Waiter {
    BlockedWrite write;
    TimePoint start_time;
  };

  Task<void> run_searches();
  Task<void> forget_finished_waiters();
  Task<void> find_new_waiters(std::set<pid_t> session_ids, TimePoint search_time,
                              TimePoint min_start_time);
  // Returns the process sessions of the writers and openers of the files that may have waiters.
  std::set<pid_t> collect_session_ids();

  Runtime& runtime_;
  MountContext& context_;
  absl::flat_hash_map<InodeId, FileState> files_;
  // Keyed by thread id.
  absl::flat_hash_map<pid_t, Waiter> waiters_;
  // The earliest time at which a call that the next search finds may have begun.
  TimePoint min_unseen_start_time_ = kNoDeadline;
  // The thread that was writing at that time, and so was not waiting.
  pid_t previous_holder_id_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs
