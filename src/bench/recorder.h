#pragma once

#include <map>
#include <string_view>

#include "bench/report.h"
#include "common/result.h"
#include "io/runtime/runtime.h"

namespace quorumfs::bench {

// Collects the measurements of one event loop until they are moved into the report.
class Recorder {
 public:
  explicit Recorder(Runtime& runtime) : runtime_(runtime) {}

  // Sets second 0. Operations that start earlier, or before this call, are not recorded.
  void set_start_time(TimePoint start_time) { start_time_ = start_time; }

  // These record an operation that ends now.
  void record_success(std::string_view operation, TimePoint intended_start, uint64_t bytes = 0);
  void record_error(std::string_view operation, TimePoint intended_start,
                    std::string_view error_name);
  template <typename T>
  void record_result(std::string_view operation, TimePoint intended_start, const Result<T>& result,
                     uint64_t bytes = 0) {
    if (result) {
      record_success(operation, intended_start, bytes);
    } else {
      record_error(operation, intended_start, get_error_name(result.error().code));
      log_error(operation, result.error());
    }
  }

  void add_to_counter(const std::string& name, uint64_t amount = 1) { counters_[name] += amount; }
  Verification& get_verification() { return verification_; }

  // Returns a partial report with what was recorded since the last call.
  struct Increment {
    std::map<uint64_t, Interval> intervals;
    std::map<std::string, uint64_t> counters;
    Verification verification;

    void add_to(Report& report) const;
  };
  Increment take_increment();

 private:
  // The report has only the names of errors. Logs at most one message per second.
  void log_error(std::string_view operation, const Error& error);
  OperationStatistics& get_statistics(std::string_view operation, TimePoint intended_start);

  Runtime& runtime_;
  TimePoint start_time_ = TimePoint::max();
  TimePoint next_log_time_;
  std::map<uint64_t, Interval> intervals_;
  std::map<std::string, uint64_t> counters_;
  Verification verification_;
};

}  // namespace quorumfs::bench
