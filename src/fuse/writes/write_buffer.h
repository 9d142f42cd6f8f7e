#pragma once

#include <functional>
#include <list>
#include <optional>

#include "client/client.h"
#include "fuse/mount_options.h"
#include "fuse/writes/refused_commits.h"
#include "fuse/writes/write_sizer.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// The unacknowledged writes of one file. They are committed in order, one
// commit at a time; adjacent writes that arrive meanwhile share the next, and the stripes of later
// commits are stored ahead. An unknown outcome is settled, and a refused commit is repeated, until
// MountOptions::get_retry_deadline(). The time in which the attempts of RefusedCommits make
// progress does not count. After that, the first failure drops the rest and is final.
class WriteBuffer {
 public:
  using ResultHandler = std::function<void(const Result<WriteResult>&)>;

  // `memory` has one unit per byte that the mount's buffers may hold. `result_handler` gets the
  // result of each commit.
  WriteBuffer(Client& client, const MountOptions& options, Semaphore& memory, FileHandle handle,
              ResultHandler result_handler,
              std::shared_ptr<RefusedCommits> refused_commits = std::make_shared<RefusedCommits>());

  // Waits while the limits on memory are reached. Errors: that of an earlier write.
  Task<Result<void>> add_write(uint64_t offset, Buffer data, SetIdBits set_id_bits);
  // Waits until the writes added so far are acknowledged or have failed.
  Task<void> wait_for_writes();
  // The same, but all of those writes share one retry deadline, which bounds the wait.
  // Errors: that of the first write that failed.
  Task<Result<void>> flush_writes();
  // Lets a small commit wait for further writes. For a file that nobody follows while it grows.
  void enable_commit_delay() { delays_commits_ = true; }

  bool is_empty() const { return runs_.empty(); }
  // Returns when the oldest unacknowledged write was added, or kNoDeadline.
  TimePoint get_oldest_write_time() const {
    return runs_.empty() ? kNoDeadline : runs_.front().start_time;
  }
  bool has_failed() const { return error_.has_value(); }
  const std::optional<Error>& get_error() const { return error_; }
  // For a new buffer that continues one of another process.
  void set_error(std::optional<Error> error) { error_ = std::move(error); }
  // Returns whether this is the first call. The buffer must have failed.
  bool take_syncfs_report() { return !std::exchange(has_syncfs_report_, true); }
  WriteSizer& get_sizer() { return sizer_; }

 private:
  // Adjacent writes, or successive appends.
  struct Run {
    Run(Runtime& runtime, uint64_t first_offset, SetIdBits bits)
        : offset(first_offset),
          set_id_bits(bits),
          start_time(runtime.get_time()),
          pipelined_attempt(runtime) {}

    uint64_t get_next_offset() const { return offset == kAppendOffset ? offset : offset + length; }
    Deadline get_deadline() const { return std::min(flush_deadline, retry_deadline); }
    void append_data(Buffer data);

    const uint64_t offset;
    const SetIdBits set_id_bits;
    const TimePoint start_time;
    // The data is its first `length` bytes.
    Buffer storage;
    size_t length = 0;
    std::vector<Semaphore::Permit> permits;
    uint64_t reserved_bytes = 0;
    Deadline flush_deadline = kNoDeadline;
    Deadline retry_deadline = kNoDeadline;
    // The data is final, because an attempt has started.
    bool is_sealed = false;
    Event predecessor_committed;
    std::optional<Result<WriteResult>> pipelined_result;
    TaskScope pipelined_attempt;
  };

  Run* find_extensible_run(uint64_t offset, size_t size, SetIdBits set_id_bits);
  void start_pipelined_attempts();
  size_t count_buffered_bytes() const;
  bool is_commit_due() const;
  Task<Result<WriteResult>> write_run(Run& run, Event* commit_gate, size_t part_length = SIZE_MAX);
  Task<Result<WriteResult>> write_run_in_order(Run& run);
  void extend_deadlines(Duration duration);
  Task<Result<WriteResult>> commit_run(Run& run);
  Task<void> commit_runs();

  Client& client_;
  const MountOptions& options_;
  Semaphore& memory_;
  const FileHandle handle_;
  const ResultHandler result_handler_;
  const std::shared_ptr<RefusedCommits> refused_commits_;
  // The first is being committed.
  std::list<Run> runs_;
  WriteSizer sizer_{client_.get_runtime()};
  uint64_t committed_run_count_ = 0;
  // A caller waits for the runs below this count.
  uint64_t awaited_run_count_ = 0;
  bool delays_commits_ = false;
  WaitQueue commit_requested_;
  std::optional<Error> error_;
  bool has_syncfs_report_ = false;
  WaitQueue progressed_;
  TaskScope scope_;
};

}  // namespace quorumfs
