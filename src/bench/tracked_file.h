#pragma once

#include <memory>

#include "bench/expected_file.h"
#include "bench/target.h"
#include "bench/worker.h"

namespace quorumfs::bench {

// A scenario retries only in its set-up, which is not measured.
enum class OverloadAction { kFail, kRetry };

// A file under test. Its methods record their latency and update what the file is expected to
// contain, also if they are cancelled. Destruction queues the file for verification.
class TrackedFile {
 public:
  TrackedFile(Worker& worker, ExpectedFile expected)
      : worker_(worker), expected_(std::move(expected)) {}
  TrackedFile(const TrackedFile&) = delete;
  ~TrackedFile();

  Task<Result<void>> create(Target& client, TimePoint intended_start);
  // Writes the next record. Calls may overlap for a log; another file's writes are sequential, and
  // must stop at the first error.
  Task<Result<void>> write_next_record(TimePoint intended_start,
                                       OverloadAction overload_action = OverloadAction::kFail);
  Task<Result<void>> remove(Target& client);

  const ExpectedFile& get_expected() const { return expected_; }
  // Returns the number of bytes in acknowledged writes.
  uint64_t get_size() const { return size_; }

 private:
  Worker& worker_;
  ExpectedFile expected_;
  std::unique_ptr<TargetFile> file_;
  uint64_t size_ = 0;
  bool has_delete_fencing_ = false;
};

// Removes the file, records the latency as "delete" and updates `expected.existence`.
Task<Result<void>> remove_expected_file(Worker& worker, Target& client, ExpectedFile& expected);

// Opens a file whose create was acknowledged through Worker::auditor, and records the latency as
// "open". Its absence is a verification failure.
Task<Target::OpenResult> open_created_file(Worker& worker, std::string path);

// Reads record `sequence` at `offset`, records the latency as "read" and checks the bytes.
// Returns false if the read failed.
Task<bool> read_record(Worker& worker, TargetFile& file, const ExpectedFile& expected,
                       uint32_t sequence, uint64_t offset);
// Calls read_record() for all records, which must have one length, until a read fails.
Task<bool> read_records(Worker& worker, TargetFile& file, const ExpectedFile& expected);

}  // namespace quorumfs::bench
