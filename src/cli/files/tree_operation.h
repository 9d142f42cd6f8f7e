#pragma once

#include <string>

#include "cli/command.h"
#include "client/tree/tree_walk.h"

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
  size_t file_concurrency = TreeWalk::kDefaultFileConcurrency;
  bool is_quiet = false;
};

// The TreeWalk of a recursive command, which prints its progress and its errors.
class TreeOperation : public TreeWalk {
 public:
  // Progress goes to standard error each second.
  TreeOperation(Runtime& runtime, size_t file_concurrency, bool show_progress);

  // Returns `root_result`, or else an error if any task has failed.
  Result<void> finish(Result<void> root_result) const;

 private:
  Task<void> print_progress_periodically();
  void print_progress() const;

  Runtime& runtime_;
  const TimePoint start_time_;
  bool has_printed_progress_ = false;
  TaskScope scope_;
};

}  // namespace quorumfs
