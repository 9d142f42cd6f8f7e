#pragma once

#include <functional>

#include "fuse/takeover/takeover_socket.h"
#include "io/runtime/event_loop.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

class LockRecorder;
struct MountContext;

// Passes a mount's connection and state to another process. See docs/design/mount-takeover.md.
class Handover {
 public:
  // `exit_process` is called after a handover. It must not return, run the loop or destroy the
  // mount.
  Handover(EventLoop& loop, MountContext& context, std::function<void()> exit_process)
      : loop_(loop), context_(context), exit_process_(std::move(exit_process)) {}

  // Serves the successors that connect to `listener`, until it is cancelled.
  Task<void> serve_successors(Descriptor listener);
  // If the mount is also bound elsewhere, as in a container, this unmounts it, and leaves its
  // connection to a child process that waits for the next mount at the path.
  Task<void> park_bound_mount(const LockRecorder& lock_recorder);

 private:
  EventLoop& loop_;
  MountContext& context_;
  const std::function<void()> exit_process_;
};

}  // namespace quorumfs
