#pragma once

#include <fuse_lowlevel.h>

#include <array>
#include <atomic>
#include <functional>

#include "fuse/mount_point/mount_search.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {

struct MountContext;

// Makes system calls on this process's own mount, from other threads, because the loop has to
// answer the requests that they cause. Destroy it after the KernelSession, which ends those calls.
class MountAccessor {
 public:
  // A call in progress. No two have the same `index`.
  struct Access {
    size_t index = 0;
    fuse_ino_t node_id = 0;
  };
  // It gets an O_PATH descriptor from the Opener, and can use no other descriptor.
  using Call = std::function<Result<void>(const Descriptor& root, size_t index)>;
  using Opener = decltype(&find_mount_root);

  MountAccessor(EventLoop& loop, MountContext& context, Opener opener)
      : context_(context), opener_(opener), threads_(loop, kMaxCallCount) {
    threads_.start_first_thread();
  }

  // Cancel it only when the mount stops. Errors: those of `call` and of the Opener.
  Task<Result<void>> run_call(fuse_ino_t node_id, Call call);
  // Returns the call that the thread is making.
  std::optional<Access> find_access(pid_t thread_id) const;
  bool has_call(fuse_ino_t node_id) const;

 private:
  // A call can wait for the page writes of its file.
  static constexpr size_t kMaxCallCount = 32;

  struct Slot {
    // 0 if the slot is free.
    fuse_ino_t node_id = 0;
    std::atomic<pid_t> thread_id = 0;
  };

  // Returns some of the threads that wait for a request, or have opened the node.
  std::set<pid_t> list_caller_ids(fuse_ino_t node_id) const;

  MountContext& context_;
  const Opener opener_;
  std::array<Slot, kMaxCallCount> slots_;
  Semaphore free_slots_{kMaxCallCount};
  BlockingPool threads_;
};

}  // namespace quorumfs
