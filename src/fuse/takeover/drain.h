#pragma once

#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Brings a mount to a state that can be encoded: no handler is running, except those that wait for
// a lock, and new requests are deferred. Its destruction resumes the service.
class Drain {
 public:
  explicit Drain(MountContext& context);
  Drain(const Drain&) = delete;
  ~Drain();

  // Returns false at `deadline`. The state lasts until the caller next suspends.
  Task<bool> wait_until_quiescent(Deadline deadline);

 private:
  Task<bool> defer_until_quiescent(Deadline deadline);
  // Returns whether a buffered write is uncommitted.
  bool flush_buffers();
  // Starts the deferred requests for which a thread of this process may be waiting.
  void dispatch_blocking_requests();
  void resume_service();

  MountContext& context_;
  Runtime& runtime_;
  TaskScope flushes_;
};

}  // namespace quorumfs
