#include "bench/recorder.h"

#include <utility>

#include "common/log.h"

namespace quorumfs::bench {

void Recorder::record_success(std::string_view operation, TimePoint intended_start,
                              uint64_t bytes) {
  if (intended_start < start_time_) return;
  OperationStatistics& statistics = get_statistics(operation, intended_start);
  statistics.latency.record(runtime_.get_time() - intended_start);
  statistics.bytes += bytes;
}

void Recorder::record_error(std::string_view operation, TimePoint intended_start,
                            std::string_view error_name) {
  if (intended_start < start_time_) return;
  OperationStatistics& statistics = get_statistics(operation, intended_start);
  statistics.error_latency.record(runtime_.get_time() - intended_start);
  ++statistics.errors[std::string(error_name)];
}

Recorder::Increment Recorder::take_increment() {
  return {std::exchange(intervals_, {}), std::exchange(counters_, {}),
          std::exchange(verification_, {})};
}

void Recorder::log_error(std::string_view operation, const Error& error) {
  if (error.code == ErrorCode::kFileGone || runtime_.get_time() < next_log_time_) return;
  next_log_time_ = runtime_.get_time() + 1s;
  QFS_LOG_WARNING("{} failed: {}", operation, format_error(error));
}

OperationStatistics& Recorder::get_statistics(std::string_view operation,
                                              TimePoint intended_start) {
  auto& operations = intervals_[(intended_start - start_time_) / 1s].operations;
  const auto entry = operations.find(operation);
  return entry != operations.end() ? entry->second : operations[std::string(operation)];
}

void Recorder::Increment::add_to(Report& report) const {
  for (const auto& [second, interval] : intervals) {
    if (second >= report.intervals.size()) report.intervals.resize(second + 1);
    report.intervals[second].merge(interval);
  }
  for (const auto& [name, count] : counters) report.counters[name] += count;
  report.verification.merge(verification);
}

}  // namespace quorumfs::bench
