#include "cli/cluster_command.h"
#include "cli/output.h"
#include "maintenance/operations/consistency_check.h"

namespace quorumfs {
namespace {

constexpr Duration kProgressInterval = 5s;

void print_json_report(const ConsistencyReport& report) {
  Json problems = Json::array();
  for (const auto& [identity, problem] : report.problems) {
    problems.push_back({{"kind", problem.kind}, {"description", problem.description}});
  }
  print_json({{"directory_count", report.directory_count},
              {"file_count", report.file_count},
              {"extent_count", report.extent_count},
              {"extent_bytes", report.extent_bytes},
              {"referenced_segment_count", report.referenced_segment_count},
              {"degraded_segment_count", report.degraded_segment_count},
              {"problems", std::move(problems)}});
}

void print_text_report(const ConsistencyReport& report) {
  for (const auto& [identity, problem] : report.problems) {
    fmt::print("{}: {}\n", problem.kind, problem.description);
  }
  fmt::print("Checked {} directories, {} files, {} extents and {} segments: {} problems.\n",
             report.directory_count, report.file_count, report.extent_count,
             report.referenced_segment_count, report.problems.size());
  if (report.degraded_segment_count > 0) {
    fmt::print("{} segments are readable but lack shards; see `quorumfs backfill wait`.\n",
               report.degraded_segment_count);
  }
}

class FsckCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override { add_json_flag(app, is_json_); }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    TimePoint next_report_time = cluster.get_deadline(kProgressInterval);
    const auto report_progress = [&](const ConsistencyReport& progress) {
      if (cluster.loop.get_time() < next_report_time) return;
      next_report_time = cluster.get_deadline(kProgressInterval);
      fmt::print(stderr, "{} directories, {} files, {} extents...\n", progress.directory_count,
                 progress.file_count, progress.extent_count);
    };
    QFS_CO_ASSIGN_OR_RETURN(const ConsistencyReport report,
                            co_await check_consistency(cluster.rpc_client, cluster.group_client,
                                                       cluster.view, report_progress));
    is_json_ ? print_json_report(report) : print_text_report(report);
    if (report.problems.empty()) co_return Result<void>();
    co_return make_error(ErrorCode::kCorruption, "fsck found {} problems; the first is {}",
                         report.problems.size(), report.problems.begin()->second.kind);
  }

  bool is_json_ = false;
};

const CommandRegistration<FsckCommand> kRegistration{
    "fsck", "Check the namespace, extents and shards against each other"};

}  // namespace
}  // namespace quorumfs
