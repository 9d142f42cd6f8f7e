#include "common/log.h"

#include <pthread.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <syslog.h>

#include <atomic>
#include <cstdlib>
#include <memory>

#include "common/log_queue.h"

namespace quorumfs {
namespace {

constexpr std::chrono::milliseconds kFlushTimeout{1000};

// glibc aborts if it cannot allocate the record of a thread-local destructor.
[[clang::no_destroy]] thread_local std::string log_prefix;
std::atomic<bool> uses_syslog = false;

spdlog::level::level_enum convert_level(LogLevel level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

[[clang::no_destroy]] LogQueue log_queue;

// The child of a fork() lacks the queue's thread, and must not repeat the parent's lines. Exit
// handlers that are registered later run before the flush.
[[maybe_unused]] const bool kHasProcessHandlers =
    pthread_atfork(nullptr, nullptr, [] { std::construct_at(&log_queue); }) == 0 &&
    std::atexit(flush_log) == 0;

class QueueSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    const auto level = static_cast<LogLevel>(message.level - spdlog::level::debug);
    if (uses_syslog) {
      return log_queue.push_line(
          {level, {message.payload.data(), message.payload.size()}, /*is_for_syslog=*/true});
    }
    spdlog::memory_buf_t text;
    formatter_->format(message, text);
    log_queue.push_line({level, {text.data(), text.size()}});
  }
  void flush_() override {}
};

spdlog::logger& get_logger() {
  // Exit handlers and other threads still log while static objects are destroyed.
  [[clang::no_destroy]] static const std::shared_ptr<spdlog::logger> logger = [] {
    auto new_logger = spdlog::create<QueueSink>("quorumfs");
    new_logger->set_pattern("%Y-%m-%dT%H:%M:%S.%f %l %v");
    new_logger->set_level(spdlog::level::err);
    spdlog::cfg::load_env_levels();
    return new_logger;
  }();
  return *logger;
}

}  // namespace

void set_log_level(LogLevel level) {
  get_logger().set_level(convert_level(level));
  spdlog::cfg::load_env_levels();
}

bool is_log_level_enabled(LogLevel level) { return get_logger().should_log(convert_level(level)); }

void write_log_message(LogLevel level, std::string_view message) {
  get_logger().log(convert_level(level), "{}{}", log_prefix, message);
}

void flush_log() { log_queue.wait_until_written(kFlushTimeout); }

void redirect_log_to_syslog() {
  ::openlog("quorumfs", LOG_PID, LOG_DAEMON);
  uses_syslog = true;
  flush_log();
}

void set_log_prefix(std::string_view prefix) { log_prefix = prefix; }

}  // namespace quorumfs
