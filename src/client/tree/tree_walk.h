#pragma once

#include <functional>
#include <map>
#include <string>

#include "client/directory_reader.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Each call returns further entries of a directory, or none at its end.
using EntryPageReader = std::function<Task<Result<std::vector<DirectoryEntry>>>()>;

// `path` is for error messages.
EntryPageReader make_page_reader(Client& client, std::string path, DirectoryReader reader);

// Bounds the concurrency of a recursive operation, and collects its errors.
class TreeWalk {
 public:
  static constexpr size_t kDefaultFileConcurrency = 128;

  using ErrorHandler = std::function<void(const Error&)>;

  // `error_handler`, if present, receives the error of each entry that fails.
  explicit TreeWalk(Runtime& runtime, size_t file_concurrency = kDefaultFileConcurrency,
                    ErrorHandler error_handler = nullptr);

  // Runs `process_entry` for each entry of a directory under the concurrency limits, and waits for
  // them. Returns only an error of the listing itself.
  Task<Result<void>> visit_entries(
      EntryPageReader read_page,
      std::function<Task<Result<void>>(const DirectoryEntry&)> process_entry);
  // Runs `task`, a request on many files of `partition_id`, as one file in progress.
  Task<Result<void>> run_batch(PartitionId partition_id, Task<Result<void>> task);

  size_t get_file_concurrency() const { return file_concurrency_; }
  // The entries that have been processed without an error.
  uint64_t get_entry_count() const { return entry_count_; }
  void add_to_entry_count(uint64_t entry_count) { entry_count_ += entry_count; }
  // The file data that has been copied.
  uint64_t get_byte_count() const { return byte_count_; }
  void add_bytes(uint64_t byte_count) { byte_count_ += byte_count; }
  uint64_t get_error_count() const { return error_count_; }
  // Returns `root_result`, or else the last error of an entry.
  Result<void> get_result(Result<void> root_result) const;
  // After many errors, the traversal starts nothing more.
  bool is_aborted() const;

 private:
  // Starts `task` in `scope` once fewer than `file_concurrency` files are in progress.
  Task<void> start_file(TaskScope& scope, Task<Result<void>> task);
  // Starts `task` in `scope`, or runs it to its end if many directories are in progress already.
  // Waiting instead could deadlock, because a directory waits for its subdirectories.
  Task<void> start_directory(TaskScope& scope, Task<Result<void>> task);
  Task<void> run_entry(Task<Result<void>> task, std::optional<Semaphore::Permit> permit);

  Runtime& runtime_;
  const size_t file_concurrency_;
  const ErrorHandler error_handler_;
  Semaphore file_limit_;
  Semaphore directory_limit_;
  std::map<PartitionId, Semaphore> batch_limits_;
  uint64_t entry_count_ = 0;
  uint64_t byte_count_ = 0;
  uint64_t error_count_ = 0;
  Error last_error_;
};

}  // namespace quorumfs
