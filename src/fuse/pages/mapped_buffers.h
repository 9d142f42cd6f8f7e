#pragma once

#include "fuse/caller/request_matching.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Copies the data of synchronous reads to those parts of their buffers that are in shared mappings.
//
// The kernel copies a reply to pages that it pinned before the request. If it drops the mapped
// file's pages meanwhile, they are no longer part of that file.
//
// An asynchronous request can be taken for one of its thread's next call. That is harmless, because
// only a thread's latest request starts a copy, and its next request waits for that copy.
class MappedBufferWriter {
 public:
  struct ThreadState {
    uint64_t request_count = 0;
    Semaphore copy_lock{1};
  };
  using ThreadStates = std::map<pid_t, std::weak_ptr<ThreadState>>;

  // Create one for each direct read, in the order of their arrival.
  MappedBufferWriter(ThreadStates& threads, pid_t thread_id);
  MappedBufferWriter(const MappedBufferWriter&) = delete;
  ~MappedBufferWriter();

  // Call it before any reply.
  Task<void> wait_for_earlier_copy();
  // Call it before the reply, and cancel it before any earlier reply. `device_number` is this
  // mount's. Errors: kUnavailable if a page cannot be faulted in.
  Task<Result<void>> copy_data(CallerInspector& inspector, dev_t device_number,
                               TransferRequest read);

 private:
  ThreadStates& threads_;
  const pid_t thread_id_;
  std::shared_ptr<ThreadState> thread_;
  uint64_t request_number_ = 0;
};

}  // namespace quorumfs
