#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <string>

#include "common/log.h"
#include "common/mutex.h"

namespace quorumfs {

// Writes log lines on its own thread, so that an output that blocks delays no caller. spdlog's
// asynchronous logger is unsuitable: it formats on its thread, under locks that a fork() can copy
// while they are held, and cannot flush with a timeout. An instance must never be destroyed.
class LogQueue {
 public:
  struct Line {
    LogLevel level;
    std::string text;
    bool is_for_syslog = false;
  };

  // Drops `line` if 1 MiB is waiting. The output later reports the number of dropped lines.
  void push_line(Line line);
  void wait_until_written(std::chrono::milliseconds timeout);

 private:
  void append_line(Line line) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void write_lines();

  Mutex mutex_;
  std::condition_variable changed_;
  // The first line stays until it has been written.
  std::deque<Line> lines_ ABSL_GUARDED_BY(mutex_);
  size_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t dropped_line_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_thread_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace quorumfs
