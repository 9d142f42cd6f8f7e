#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "client/client.h"
#include "fuse/mount_options.h"
#include "io/task_scope.h"

namespace quorumfs {

// The unacknowledged writes of one file under -o writeback. They are committed in order, one
// commit at a time; adjacent writes that arrive meanwhile share the next. A commit that was not
// applied is repeated until MountOptions::get_retry_deadline(). After that, the first failure drops
// the rest and is final.
class WriteBuffer {
 public:
  // `memory` has one unit per byte that the mount's buffers may hold.
  WriteBuffer(Client& client, const MountOptions& options, Semaphore& memory, FileHandle handle,
              std::function<void(const Error&)> failure_handler);

  // Waits only while the limits on memory are reached. Errors: that of an earlier write.
  Task<Result<void>> add_write(uint64_t offset, Buffer data, SetIdBits set_id_bits);
  // Waits until the writes added so far are acknowledged or have failed.
  Task<void> wait_for_writes();
  // The same, but all of those writes share one retry deadline, which bounds the wait.
  // Errors: that of the first write that failed.
  Task<Result<void>> flush_writes();
  bool has_failed() const { return error_.has_value(); }

 private:
  // Adjacent writes, or successive appends.
  struct Run {
    uint64_t offset = 0;
    std::string data;
    SetIdBits set_id_bits = SetIdBits::kKeep;
    std::vector<Semaphore::Permit> permits;
    uint64_t reserved_bytes = 0;
    Deadline flush_deadline = kNoDeadline;
  };

  Run* find_extensible_run(uint64_t offset, size_t size, SetIdBits set_id_bits);
  Task<Result<WriteResult>> commit_run(Run run);
  Task<void> commit_runs();

  Client& client_;
  const MountOptions& options_;
  Semaphore& memory_;
  const FileHandle handle_;
  const std::function<void(const Error&)> failure_handler_;
  // Excludes the run that is being committed.
  std::deque<Run> queued_runs_;
  // No attempt of the run that is being committed starts from then on.
  Deadline retry_deadline_;
  uint64_t added_run_count_ = 0;
  uint64_t committed_run_count_ = 0;
  std::optional<Error> error_;
  WaitQueue progressed_;
  TaskScope scope_;
};

}  // namespace quorumfs
