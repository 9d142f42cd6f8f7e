#include "bench/report.h"

#include <algorithm>
#include <cmath>

namespace quorumfs::bench {
namespace {

constexpr size_t kMaxListedFailures = 20;
constexpr double kMaxStartTimeDifferenceSeconds = 3600;

// Moves second 0 of `report` back by `seconds`.
void prepend_seconds(Report& report, uint64_t seconds) {
  report.start_time -= static_cast<double>(seconds);
  report.intervals.insert(report.intervals.begin(), seconds, Interval{});
  for (Phase& phase : report.phases) {
    phase.begin_second += seconds;
    phase.end_second += static_cast<double>(seconds);
  }
  for (ClusterSample& sample : report.cluster_samples) {
    sample.second += static_cast<double>(seconds);
  }
}

// Accumulates the part of the time from `previous` to `sample` that lies in `phase`. Cumulative
// values are interpolated linearly.
void add_cluster_sample(const ClusterSample& previous, const ClusterSample& sample,
                        const Phase& phase, std::map<std::string, double>& values) {
  const double overlap = std::min(sample.second, phase.end_second) -
                         std::max(previous.second, static_cast<double>(phase.begin_second));
  if (overlap <= 0) return;
  for (const auto& [name, value] : sample.values) {
    if (!name.ends_with("_total")) {
      values[name] = std::max(values[name], value);
    } else if (auto entry = previous.values.find(name); entry != previous.values.end()) {
      values[name] += (value - entry->second) * overlap / (sample.second - previous.second);
    }
  }
}

std::optional<double> divide_by_write_count(const PhaseSummary& summary, double cpu_seconds) {
  const OperationStatistics* writes = summary.find_operation("write");
  if (writes == nullptr || writes->latency.get_count() == 0) return std::nullopt;
  return cpu_seconds * 1e6 / static_cast<double>(writes->latency.get_count());
}

}  // namespace

void OperationStatistics::merge(const OperationStatistics& other) {
  latency.merge(other.latency);
  bytes += other.bytes;
  error_latency.merge(other.error_latency);
  for (const auto& [name, count] : other.errors) errors[name] += count;
}

void Interval::merge(const Interval& other) {
  for (const auto& [name, statistics] : other.operations) operations[name].merge(statistics);
  client_cpu_seconds += other.client_cpu_seconds;
  client_memory_bytes += other.client_memory_bytes;
}

void Verification::add_failure(std::string description) {
  ++failure_count;
  if (failures.size() < kMaxListedFailures) failures.push_back(std::move(description));
}

void Verification::merge(const Verification& other) {
  file_count += other.file_count;
  bytes += other.bytes;
  absent_file_count += other.absent_file_count;
  refused_write_count += other.refused_write_count;
  failure_count += other.failure_count;
  failures.insert(failures.end(), other.failures.begin(), other.failures.end());
  failures.resize(std::min(failures.size(), kMaxListedFailures));
}

Result<void> Report::merge(Report other) {
  if (other.scenario != scenario) {
    return make_error(ErrorCode::kInvalidArgument, "scenario is {}, expected {}", other.scenario,
                      scenario);
  }
  const double difference = std::round(other.start_time - start_time);
  if (std::abs(difference) > kMaxStartTimeDifferenceSeconds) {
    return make_error(ErrorCode::kInvalidArgument, "start_time differs by {} s; the limit is {} s",
                      difference, kMaxStartTimeDifferenceSeconds);
  }
  prepend_seconds(difference > 0 ? other : *this, static_cast<uint64_t>(std::abs(difference)));
  intervals.resize(std::max(intervals.size(), other.intervals.size()));
  for (size_t i = 0; i < other.intervals.size(); ++i) intervals[i].merge(other.intervals[i]);
  if (phases.empty()) phases = std::move(other.phases);
  if (cluster_samples.empty()) cluster_samples = std::move(other.cluster_samples);
  process_count += other.process_count;
  client_count += other.client_count;
  for (const auto& [name, count] : other.counters) counters[name] += count;
  verification.merge(other.verification);
  return {};
}

const OperationStatistics* PhaseSummary::find_operation(std::string_view operation) const {
  const auto entry = total.operations.find(operation);
  return entry == total.operations.end() ? nullptr : &entry->second;
}

std::optional<double> PhaseSummary::get_client_cpu_us_per_write() const {
  return divide_by_write_count(*this, total.client_cpu_seconds);
}

std::optional<double> PhaseSummary::get_server_cpu_us_per_write() const {
  const auto entry = cluster_values.find(kServerCpuSeconds);
  if (entry == cluster_values.end()) return std::nullopt;
  return divide_by_write_count(*this, entry->second);
}

std::vector<PhaseSummary> summarize_phases(const Report& report, const std::vector<Phase>& phases) {
  std::vector<PhaseSummary> summaries;
  for (const Phase& phase : phases) {
    auto summary = std::ranges::find(summaries, phase.name, &PhaseSummary::name);
    if (summary == summaries.end()) summary = summaries.insert(summary, {.name = phase.name});
    summary->duration_seconds += phase.end_second - static_cast<double>(phase.begin_second);
    for (size_t i = phase.begin_second;
         i < report.intervals.size() && static_cast<double>(i) < phase.end_second; ++i) {
      const uint64_t peak_memory_bytes =
          std::max(summary->total.client_memory_bytes, report.intervals[i].client_memory_bytes);
      summary->total.merge(report.intervals[i]);
      summary->total.client_memory_bytes = peak_memory_bytes;
    }
    for (size_t i = 1; i < report.cluster_samples.size(); ++i) {
      add_cluster_sample(report.cluster_samples[i - 1], report.cluster_samples[i], phase,
                         summary->cluster_values);
    }
  }
  return summaries;
}

}  // namespace quorumfs::bench
