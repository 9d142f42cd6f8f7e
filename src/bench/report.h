// The results of a benchmark run. The JSON form is documented in docs/benchmarks.md.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/histogram.h"
#include "common/result.h"

namespace quorumfs::bench {

struct OperationStatistics {
  // Of successful operations.
  Histogram latency;
  uint64_t bytes = 0;
  Histogram error_latency;
  std::map<std::string, uint64_t> errors;

  void merge(const OperationStatistics& other);
};

// The operations whose intended start falls in one second of the run, or in a set of seconds.
struct Interval {
  std::map<std::string, OperationStatistics, std::less<>> operations;
  double client_cpu_seconds = 0;
  // Resident memory, summed over the generator processes.
  uint64_t client_memory_bytes = 0;

  void merge(const Interval& other);
};

// Seconds since the start of the run. Phases with the same name are summarized together.
struct Phase {
  std::string name;
  uint64_t begin_second = 0;
  double end_second = 0;
};

// Cluster-wide values at one time. Names that end in "_total" are cumulative.
struct ClusterSample {
  double second = 0;
  std::map<std::string, double> values;
};
inline constexpr char kServerCpuSeconds[] = "server_cpu_seconds_total";

struct Verification {
  uint64_t file_count = 0;
  uint64_t bytes = 0;
  // Files confirmed to be absent after their delete, and refused writes confirmed to be invisible.
  uint64_t absent_file_count = 0;
  uint64_t refused_write_count = 0;
  // Wrong answers, and files that could not be read.
  uint64_t failure_count = 0;
  // The first few.
  std::vector<std::string> failures;

  void add_failure(std::string description);
  void merge(const Verification& other);
};

struct Report {
  std::string scenario;
  std::map<std::string, std::string> parameters;
  // Unix time of second 0.
  double start_time = 0;
  uint64_t process_count = 1;
  uint64_t client_count = 0;
  std::vector<Interval> intervals;
  std::vector<Phase> phases;
  std::vector<ClusterSample> cluster_samples;
  // Counts that are specific to the scenario. Merging adds them.
  std::map<std::string, uint64_t> counters;
  Verification verification;

  // Adds the report of another process, aligned by start time to the nearest second. Phases and
  // cluster samples are taken from the first report that has any.
  // Errors: kInvalidArgument if the scenarios differ or the start times are over an hour apart.
  Result<void> merge(Report other);
};

// All phases of one name.
struct PhaseSummary {
  std::string name;
  double duration_seconds = 0;
  Interval total;
  // The increase of each cumulative cluster value, and the maximum of each other one.
  std::map<std::string, double> cluster_values;

  const OperationStatistics* find_operation(std::string_view operation) const;
  // CPU microseconds per successful write, or nullopt without writes or cluster samples.
  std::optional<double> get_client_cpu_us_per_write() const;
  std::optional<double> get_server_cpu_us_per_write() const;
};

// Returns one summary per name, in order of first appearance.
std::vector<PhaseSummary> summarize_phases(const Report& report, const std::vector<Phase>& phases);
inline std::vector<PhaseSummary> summarize_phases(const Report& report) {
  return summarize_phases(report, report.phases);
}

std::string format_report_as_json(const Report& report);
// Errors: kInvalidArgument, kUnsupportedVersion.
Result<Report> parse_report(std::string_view json_text);
std::string format_report_as_text(const Report& report);

}  // namespace quorumfs::bench
