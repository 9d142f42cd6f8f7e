#pragma once

#include <sys/types.h>

#include "fuse/kernel/pause_guard.h"

namespace quorumfs {

// A child process that aborts a FUSE connection when the thread that created this object exits, or
// when the object is destroyed. Until then it serves a PauseGuard.
//
// A thread that is blocked in FUSE_NOTIFY_INVAL_INODE keeps /dev/fuse open and cannot be killed.
// Without an abort, it would wait forever for a reply of its own process.
class ConnectionWatchdog {
 public:
  // Starts no process if the connection's file in fusectl cannot be opened.
  ConnectionWatchdog(dev_t device_number, int device_descriptor, PauseGuard& pause_guard);
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  ~ConnectionWatchdog();

  // Ends the process without an abort.
  void disarm_process();

 private:
  pid_t process_id_ = -1;
};

}  // namespace quorumfs
