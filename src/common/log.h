#pragma once

#include <fmt/core.h>

#include <string_view>

namespace quorumfs {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// Messages go to standard error. The SPDLOG_LEVEL environment variable overrides `level`.
void set_log_level(LogLevel level);
bool is_log_level_enabled(LogLevel level);
// Never waits for the output. Messages are dropped while 1 MiB of them is unwritten.
void write_log_message(LogLevel level, std::string_view message);
// Waits up to 1 s for the earlier messages to be written. exit() calls it; _Exit() and abort() do
// not.
void flush_log();

// Sends later messages to syslog(3) instead of standard error.
void redirect_log_to_syslog();

// Sets text that precedes this thread's messages. The simulation names the process and its time.
void set_log_prefix(std::string_view prefix);

template <typename... Arguments>
void log_message(LogLevel level, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  if (is_log_level_enabled(level)) {
    write_log_message(level, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

}  // namespace quorumfs

#define QFS_LOG_DEBUG(...) ::quorumfs::log_message(::quorumfs::LogLevel::kDebug, __VA_ARGS__)
#define QFS_LOG_INFO(...) ::quorumfs::log_message(::quorumfs::LogLevel::kInfo, __VA_ARGS__)
#define QFS_LOG_WARNING(...) ::quorumfs::log_message(::quorumfs::LogLevel::kWarning, __VA_ARGS__)
#define QFS_LOG_ERROR(...) ::quorumfs::log_message(::quorumfs::LogLevel::kError, __VA_ARGS__)
