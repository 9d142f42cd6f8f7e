#pragma once

#include <string>

#include "cli/command.h"
#include "client/directory_reader.h"
#include "common/result.h"
#include "io/runtime/sync.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

struct TreeOptions {
  void add_options(CLI::App& app) {
    app.add_flag("-r,--recursive", is_recursive, "Include directories and their contents");
    add_progress_options(app);
  }
  void add_progress_options(CLI::App& app) {
    app.add_option("-j,--jobs", file_concurrency, "Files in progress at a time")
        ->check(CLI::Range(1, 4096))
        ->capture_default_str();
    app.add_flag("-q,--quiet", is_quiet, "Print no progress");
  }

  bool is_recursive = false;
  size_t file_concurrency = 128;
  bool is_quiet = false;
};

// Each call returns further entries of a directory, or none at its end.
using EntryPageReader = std::function<Task<Result<std::vector<DirectoryEntry>>>()>;

// `path` is for error messages.
EntryPageReader make_page_reader(Client& client, std::string path, DirectoryReader reader);

// Bounds the concurrency of a recursive command, shows its progress and collects its errors.
class TreeOperation {
 public:
  // Progress goes to standard error each second.
  TreeOperation(Runtime& runtime, size_t file_concurrency, bool show_progress);

  // Runs `process_entry` for each entry of a directory under the concurrency limits, and waits for
  // them. Returns only an error of the listing itself.
  Task<Result<void>> visit_entries(
      EntryPageReader read_page,
      std::function<Task<Result<void>>(const DirectoryEntry&)> process_entry);

  void add_bytes(uint64_t byte_count) { byte_count_ += byte_count; }
  // Returns `root_result`, or else an error if any task has failed.
  Result<void> finish(Result<void> root_result) const;

 private:
  // Starts `task` in `scope` once fewer than `file_concurrency` files are in progress.
  Task<void> start_file(TaskScope& scope, Task<Result<void>> task);
  // Starts `task` in `scope`, or runs it to its end if many directories are in progress already.
  // Waiting instead could deadlock, because a directory waits for its subdirectories.
  Task<void> start_directory(TaskScope& scope, Task<Result<void>> task);
  // After many errors, the traversal should start nothing more.
  bool is_aborted() const;
  Task<void> run_entry(Task<Result<void>> task, std::optional<Semaphore::Permit> permit);
  Task<void> print_progress_periodically();
  void print_progress() const;

  Runtime& runtime_;
  const TimePoint start_time_;
  Semaphore file_limit_;
  Semaphore directory_limit_;
  uint64_t entry_count_ = 0;
  uint64_t byte_count_ = 0;
  uint64_t error_count_ = 0;
  ErrorCode last_error_code_ = ErrorCode::kIoError;
  bool has_printed_progress_ = false;
  TaskScope scope_;
};

}  // namespace quorumfs
