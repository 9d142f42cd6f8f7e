#include "common/log_queue.h"

#include <syslog.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <utility>

#include "common/background_thread.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxQueuedBytes = 1 << 20;

// Avoids stdio, because exit() and the application would wait for the lock of a blocked stderr.
void write_line(const LogQueue::Line& line) {
  constexpr std::array kPriorities{LOG_DEBUG, LOG_INFO, LOG_WARNING, LOG_ERR};
  if (line.is_for_syslog) {
    return ::syslog(kPriorities[static_cast<int>(line.level)], "%s", line.text.c_str());
  }
  for (std::string_view rest = line.text; !rest.empty();) {
    const ssize_t length = ::write(STDERR_FILENO, rest.data(), rest.size());
    if (length <= 0) return;
    rest.remove_prefix(length);
  }
}

}  // namespace

void LogQueue::push_line(Line line) {
  const MutexLock lock(mutex_);
  if (queued_bytes_ < kMaxQueuedBytes) {
    append_line(std::move(line));
  } else {
    ++dropped_line_count_;
  }
  if (has_thread_) return changed_.notify_all();
  try {
    start_background_thread([this] { write_lines(); }).detach();
    has_thread_ = true;
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next line tries again
  }
}

void LogQueue::wait_until_written(std::chrono::milliseconds timeout) {
  MutexLock lock(mutex_);
  changed_.wait_for(lock, timeout, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return lines_.empty() || !has_thread_;
  });
}

void LogQueue::append_line(Line line) {
  queued_bytes_ += line.text.size();
  lines_.push_back(std::move(line));
}

void LogQueue::write_lines() {
  MutexLock lock(mutex_);
  while (true) {
    while (lines_.empty()) changed_.wait(lock);
    const Line& line = lines_.front();
    lock.unlock();
    write_line(line);
    lock.lock();
    queued_bytes_ -= line.text.size();
    if (dropped_line_count_ > 0 && queued_bytes_ < kMaxQueuedBytes / 2) {
      append_line({LogLevel::kWarning,
                   fmt::format("dropped {} log messages, because the log's output was blocked\n",
                               std::exchange(dropped_line_count_, 0)),
                   line.is_for_syslog});
    }
    lines_.pop_front();
    changed_.notify_all();
  }
}

}  // namespace quorumfs
