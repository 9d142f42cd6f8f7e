#include <nlohmann/json.hpp>

#include "bench/json_document.h"
#include "bench/report.h"

namespace quorumfs::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OperationStatistics, latency, bytes, error_latency, errors)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, operations, client_cpu_seconds, client_memory_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Phase, name, begin_second, end_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterSample, second, values)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verification, file_count, bytes, absent_file_count,
                                   refused_write_count, failure_count, failures)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, scenario, parameters, start_time, process_count,
                                   client_count, intervals, phases, cluster_samples, counters,
                                   verification)

namespace {
constexpr DocumentFormat kReportFormat{"quorumfs-bench-report", 1};
}

std::string format_report_as_json(const Report& report) {
  nlohmann::json json = report;
  json["summary"] = nlohmann::json::object();
  for (const PhaseSummary& summary : summarize_phases(report)) {
    nlohmann::json& entry = json["summary"][summary.name] = summary.total;
    entry["duration_seconds"] = summary.duration_seconds;
    entry["cluster"] = summary.cluster_values;
    if (auto cpu = summary.get_client_cpu_us_per_write()) entry["client_cpu_us_per_write"] = *cpu;
    if (auto cpu = summary.get_server_cpu_us_per_write()) entry["server_cpu_us_per_write"] = *cpu;
  }
  return format_document(kReportFormat, std::move(json));
}

Result<Report> parse_report(std::string_view json_text) {
  return parse_document<Report>(kReportFormat, json_text);
}

}  // namespace quorumfs::bench
