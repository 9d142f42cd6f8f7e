#include <fmt/format.h>

#include <iterator>

#include "bench/report.h"

namespace quorumfs::bench {
namespace {

constexpr double kMinTrendSeconds = 30;
constexpr uint64_t kTrendRowCount = 10;

double to_milliseconds(uint64_t microseconds) { return static_cast<double>(microseconds) / 1e3; }
double to_megabytes(uint64_t bytes) { return static_cast<double>(bytes) / 1e6; }

// A file_gone for a file that the scenario did not delete fails the verification.
std::string format_errors(const std::string& operation, const OperationStatistics& statistics,
                          bool is_verified) {
  if (statistics.errors.empty()) return "";
  std::string counts;
  bool are_all_expected = true;
  for (const auto& [error_name, count] : statistics.errors) {
    const bool is_expected = is_verified && error_name == get_error_name(ErrorCode::kFileGone);
    counts += fmt::format(" {} {}{},", count, error_name,
                          is_expected ? " (expected: the file was deleted)" : "");
    are_all_expected &= is_expected;
  }
  return fmt::format("  {} {}:{} min {:.3f} ms, max {:.3f} ms\n", operation,
                     are_all_expected ? "refusals" : "errors", counts,
                     to_milliseconds(statistics.error_latency.get_quantile_us(0)),
                     to_milliseconds(statistics.error_latency.get_max_us()));
}

std::string format_operations(const PhaseSummary& summary, bool is_verified) {
  std::string text =
      fmt::format("  {:<14}{:>10}{:>10}{:>9}{:>10}{:>10}{:>10}{:>10}\n", "operation", "count",
                  "per s", "MB/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
  std::string error_text;
  for (const auto& [name, statistics] : summary.total.operations) {
    const Histogram& latency = statistics.latency;
    if (latency.get_count() > 0) {
      text += fmt::format(
          "  {:<14}{:>10}{:>10.1f}{:>9.1f}{:>10.3f}{:>10.3f}{:>10.3f}{:>10.3f}\n", name,
          latency.get_count(), static_cast<double>(latency.get_count()) / summary.duration_seconds,
          to_megabytes(statistics.bytes) / summary.duration_seconds,
          to_milliseconds(latency.get_quantile_us(0.5)),
          to_milliseconds(latency.get_quantile_us(0.99)),
          to_milliseconds(latency.get_quantile_us(0.999)), to_milliseconds(latency.get_max_us()));
    }
    error_text += format_errors(name, statistics, is_verified);
  }
  return text + error_text;
}

std::string format_resource_usage(const PhaseSummary& summary) {
  std::string text = fmt::format("  generator: {:.2f} cores, {:.0f} MB of memory\n",
                                 summary.total.client_cpu_seconds / summary.duration_seconds,
                                 to_megabytes(summary.total.client_memory_bytes));
  if (const auto client_us = summary.get_client_cpu_us_per_write()) {
    text += fmt::format("  CPU per write: client {:.0f} us", *client_us);
    if (const auto server_us = summary.get_server_cpu_us_per_write()) {
      text += fmt::format(", server {:.0f} us; {:.0f} writes per CPU-second", *server_us,
                          1e6 / (*client_us + *server_us));
    }
    text += "\n";
  }
  for (const auto& [name, value] : summary.cluster_values) {
    if (name == kServerCpuSeconds || value == 0) continue;
    text += fmt::format("  {}: {} {:.0f}\n", name, name.ends_with("_total") ? "increase" : "max",
                        value);
  }
  return text;
}

// Compares the latency of each operation that both phases have.
std::string format_ratios(const PhaseSummary& summary, const PhaseSummary& reference) {
  std::string text;
  for (const std::string_view operation : {"write", "whole_file", "read"}) {
    const OperationStatistics* actual = summary.find_operation(operation);
    const OperationStatistics* base = reference.find_operation(operation);
    if (actual == nullptr || base == nullptr) continue;
    if (actual->latency.get_count() == 0 || base->latency.get_max_us() == 0) continue;
    const auto get_ratio = [&](double quantile) {
      return static_cast<double>(actual->latency.get_quantile_us(quantile)) /
             static_cast<double>(base->latency.get_quantile_us(quantile));
    };
    text += fmt::format("  {} relative to {}: p50 {:.2f}x, p99 {:.2f}x, p99.9 {:.2f}x\n", operation,
                        reference.name, get_ratio(0.5), get_ratio(0.99), get_ratio(0.999));
  }
  return text;
}

// Shows how a long run developed: each row summarizes a tenth of it.
std::string format_trend(const Report& report) {
  if (report.phases.size() != 1 || report.phases.front().end_second < kMinTrendSeconds) return "";
  const auto end_second = static_cast<uint64_t>(report.phases.front().end_second);
  std::vector<Phase> parts;
  for (uint64_t i = 0; i < kTrendRowCount; ++i) {
    const uint64_t part_end = end_second * (i + 1) / kTrendRowCount;
    parts.push_back(
        {std::to_string(part_end), end_second * i / kTrendRowCount, static_cast<double>(part_end)});
  }
  std::map<std::string, double> columns = summarize_phases(report).front().cluster_values;
  columns.erase(kServerCpuSeconds);
  std::string text = "\nuntil s  writes/s  p99 ms  client MB";
  for (const auto& column : columns) text += "  " + column.first;
  for (PhaseSummary& part : summarize_phases(report, parts)) {
    const Histogram& latency = part.total.operations["write"].latency;
    text += fmt::format("\n{:>7}{:>10.0f}{:>8.1f}{:>11.0f}", part.name,
                        static_cast<double>(latency.get_count()) / part.duration_seconds,
                        to_milliseconds(latency.get_quantile_us(0.99)),
                        to_megabytes(part.total.client_memory_bytes));
    for (const auto& column : columns) {
      text += fmt::format("  {:>{}.0f}", part.cluster_values[column.first], column.first.size());
    }
  }
  return text + "\n";
}

std::string format_verification(const Verification& verification) {
  std::string text = fmt::format(
      "Verified {} files ({:.1f} MB), {} absent files and {} refused writes: {} failures\n",
      verification.file_count, to_megabytes(verification.bytes), verification.absent_file_count,
      verification.refused_write_count, verification.failure_count);
  for (const std::string& failure : verification.failures) text += fmt::format("  {}\n", failure);
  return text;
}

}  // namespace

std::string format_report_as_text(const Report& report) {
  std::string text = fmt::format("Scenario {}: {} clients in {} process(es)\n", report.scenario,
                                 report.client_count, report.process_count);
  const std::vector<PhaseSummary> summaries = summarize_phases(report);
  for (const PhaseSummary& summary : summaries) {
    text += fmt::format("\nPhase {} ({:.1f} s)\n", summary.name, summary.duration_seconds);
    text += format_operations(summary, report.verification.failure_count == 0);
    if (&summary != &summaries.front()) text += format_ratios(summary, summaries.front());
    text += format_resource_usage(summary);
  }
  text += format_trend(report) + "\n";
  for (const auto& [name, count] : report.counters) text += fmt::format("{}: {}\n", name, count);
  return text + format_verification(report.verification);
}

}  // namespace quorumfs::bench
