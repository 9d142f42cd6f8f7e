#include "common/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

namespace quorumfs {
namespace {

thread_local std::string log_prefix;

spdlog::level::level_enum convert_level(LogLevel level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

spdlog::logger& get_logger() {
  // Never destroyed, because loops may run during exit().
  [[clang::no_destroy]] static const std::shared_ptr<spdlog::logger> logger = [] {
    auto new_logger = spdlog::create<spdlog::sinks::dist_sink_mt>(
        "quorumfs",
        std::vector<spdlog::sink_ptr>{std::make_shared<spdlog::sinks::stderr_sink_mt>()});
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

void redirect_log_to_syslog() {
  dynamic_cast<spdlog::sinks::dist_sink_mt&>(*get_logger().sinks().front())
      .set_sinks({std::make_shared<spdlog::sinks::syslog_sink_mt>("quorumfs", LOG_PID, LOG_DAEMON,
                                                                  false)});
}

void set_log_prefix(std::string_view prefix) { log_prefix = prefix; }

}  // namespace quorumfs
