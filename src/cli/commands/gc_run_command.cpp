#include "cli/cluster_command.h"
#include "cli/output.h"
#include "maintenance/operations/reclamation_run.h"

namespace quorumfs {
namespace {

constexpr Duration kProgressInterval = 5s;

class GcRunCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override { add_json_flag(app, is_json_); }
  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    TimePoint next_report_time = cluster.get_deadline(kProgressInterval);
    const auto report_progress = [&](std::string_view activity) {
      if (cluster.loop.get_time() < next_report_time) return;
      next_report_time = cluster.get_deadline(kProgressInterval);
      fmt::print(stderr, "{}...\n", activity);
    };
    QFS_CO_ASSIGN_OR_RETURN(
        const ReclamationSummary summary,
        co_await run_reclamation(cluster.group_client, cluster.view, report_progress));
    if (is_json_) {
      print_json({{"epoch", summary.epoch},
                  {"deleted_segment_count", summary.deleted_segment_count},
                  {"rewritten_bytes", summary.rewritten_bytes}});
    } else {
      fmt::print("Closed the segments before epoch {}, rewrote {} and deleted {} segments.\n",
                 summary.epoch, format_byte_count(summary.rewritten_bytes),
                 summary.deleted_segment_count);
    }
    co_return Result<void>();
  }

  bool is_json_ = false;
};

const CommandRegistration<GcRunCommand> kRegistration{
    "gc run", "Close the current segments, then reclaim and compact them now"};

}  // namespace
}  // namespace quorumfs
