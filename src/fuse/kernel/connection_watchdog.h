#pragma once

#include <sys/types.h>

#include <optional>

#include "fuse/kernel/pause_guard.h"
#include "fuse/kernel/split_write_table.h"
#include "io/process/descriptor.h"

namespace quorumfs {

// A child process that aborts a FUSE connection when the thread that created this object exits, or
// when the object is destroyed. Until then it serves a PauseGuard. Before the abort, it finishes
// the calls of a SplitWriteTable.
//
// A thread that is blocked in FUSE_NOTIFY_INVAL_INODE keeps /dev/fuse open and cannot be killed.
// Without an abort, it would wait forever for a reply of its own process.
class ConnectionWatchdog {
 public:
  // Starts no process if the connection's file in fusectl cannot be opened.
  ConnectionWatchdog(dev_t device_number, int device_descriptor, PauseGuard& pause_guard,
                     SplitWriteTable& split_writes);
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  ~ConnectionWatchdog();

  // Ends the process without an abort.
  void disarm_process();

 private:
  pid_t process_id_ = -1;
  // Its close signals the watchdog too. An exiting process that has the last reference to a fuseblk
  // mount waits for a reply after closing its files, and before the signal of its death.
  std::optional<Descriptor> pipe_writer_;
};

}  // namespace quorumfs
