#pragma once

#include <deque>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/disk/disk.h"
#include "io/disk/journal_format.h"
#include "io/disk/write_pacer.h"
#include "io/runtime/sync.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// A write-ahead log on a prewritten ring file, with group commit: the records that are appended
// while a write is in flight, or in one iteration of the event loop, share the next write. Records
// become durable in order. The consumer frees space with checkpoints:
//
//   while (true) {
//     co_await journal.wait_until_checkpoint_needed();
//     const uint64_t sequence = journal.get_last_sequence();
//     ... make the effects of the records up to `sequence` durable elsewhere ...
//     co_await journal.release_records(sequence);
//   }
//
// After a failed write no further record becomes durable. Not thread-safe. It must outlive the
// tasks that it returns.
class Journal {
 public:
  using PacingHandler = std::function<void(TimePoint)>;

  // Opens the file `path`, or creates and prewrites it with `size_bytes` (at least
  // kMinJournalBytes); an existing file keeps its size. Passes each durable record that was not
  // released to `handler`, in order, and returns the handler's first error. Blocks.
  // Errors: kUnsupportedVersion; kCorruption if both superblocks are damaged.
  static Result<std::unique_ptr<Journal>> open(Runtime& runtime, Disk& disk,
                                               const std::string& path, uint64_t size_bytes,
                                               const JournalReplayHandler& handler);

  // Delays writes as `pacer` decides. `handler` receives the time until which input can stay
  // unread, because no further write starts earlier. Each call replaces the previous time.
  void enable_pacing(WritePacer pacer, PacingHandler handler) {
    pacer_ = pacer;
    pacing_handler_ = std::move(handler);
  }

  // Copies the concatenation of `parts`, at most get_max_record_bytes(), into a new record and
  // returns its sequence number. These start at 1 and increase. While the ring is full, records
  // wait in memory; the caller bounds get_queued_bytes().
  uint64_t append_record(std::initializer_list<std::string_view> parts);

  // Succeeds once all records up to `sequence` are on stable storage.
  // Errors: kDeadlineExceeded (the write is not cancelled); the error of the failed write.
  Task<Result<void>> wait_until_durable(uint64_t sequence, Deadline deadline = kNoDeadline);

  // Returns true while a random third to half of the ring, or more, is in use.
  bool is_checkpoint_needed() const;
  // Makes is_checkpoint_needed() true until release_records() has rewritten the superblocks.
  void request_checkpoint();
  // Returns false if `deadline` passed first.
  Task<bool> wait_until_checkpoint_needed(Deadline deadline = kNoDeadline);

  // Durably excludes the records up to `sequence` from replay, and frees their space. They need
  // not be durable yet. Appends continue meanwhile. Calls must not overlap.
  Task<Result<void>> release_records(uint64_t sequence);

  uint64_t get_last_sequence() const { return last_sequence_; }
  uint64_t get_durable_sequence() const { return durable_sequence_; }
  // Returns the bytes that were appended and are not durable yet.
  uint64_t get_queued_bytes() const { return queued_bytes_; }
  // Returns slightly less than a quarter of the file size.
  size_t get_max_record_bytes() const;
  const std::optional<Error>& get_failure() const { return failure_; }

 private:
  // Records that share one write. `buffer` starts with space for the JournalBatchHeader.
  struct QueuedBatch {
    Buffer buffer;
    size_t length = sizeof(JournalBatchHeader);
    uint64_t first_sequence = 0;
    uint64_t last_sequence = 0;
    bool is_sealed = false;
    WaitQueue completed;
  };

  Journal(Runtime& runtime, std::shared_ptr<File> file, RecoveredJournal recovered);

  QueuedBatch& reserve_batch_space(size_t length);
  Task<void> write_batches();
  Task<Result<void>> write_batch(QueuedBatch& batch);
  void choose_checkpoint_threshold();
  void record_failure(Error error);

  Runtime& runtime_;
  std::shared_ptr<File> file_;
  JournalSuperblock superblock_;
  // The durable batches that were not released, oldest first.
  std::deque<JournalBatchEnd> written_batches_;
  std::deque<QueuedBatch> queued_batches_;
  std::vector<Buffer> spare_buffers_;
  uint64_t end_position_;
  uint64_t last_sequence_;
  uint64_t durable_sequence_;
  uint64_t queued_bytes_ = 0;
  uint64_t checkpoint_threshold_bytes_ = 0;
  std::optional<Error> failure_;
  PacingHandler pacing_handler_;
  std::optional<WritePacer> pacer_;
  WaitQueue writer_wakeup_;
  WaitQueue space_freed_;
  WaitQueue checkpoint_needed_;
  Callback wake_writer_{[this] { writer_wakeup_.notify_one(); }};
  TaskScope tasks_;
};

}  // namespace quorumfs
