#include "cli/cluster_command.h"
#include "cli/credential_checks.h"
#include "cli/output.h"
#include "cluster/credentials.h"
#include "maintenance/operations/backfill_wait.h"

namespace quorumfs {
namespace {

constexpr Duration kProgressInterval = 5s;

class BackfillWaitCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("--timeout", timeout_seconds_, "Fail after this many seconds (default: never)")
        ->check(CLI::Range(0.0, 1e9));
    add_json_flag(app, is_json_);
  }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_RETURN_IF_ERROR(check_cluster_wide_credential(cluster.view));
    if (cluster.view.get_map()->credentials().own_record().is_read_only())
      co_return make_read_only_error();
    const TimePoint start_time = cluster.loop.get_time();
    TimePoint next_report_time = start_time + kProgressInterval;
    const auto report_progress = [&](const BackfillProgress& progress) {
      if (cluster.loop.get_time() < next_report_time) return;
      next_report_time = cluster.get_deadline(kProgressInterval);
      fmt::print(stderr, "{} segments left; {}\n", progress.remaining_segment_count,
                 progress.reason);
    };
    const Deadline deadline =
        timeout_seconds_ ? start_time + from_seconds(*timeout_seconds_) : kNoDeadline;
    QFS_CO_RETURN_IF_ERROR(
        co_await wait_for_backfill(cluster.group_client, cluster.view, deadline, report_progress));
    const double elapsed_seconds = to_seconds(cluster.loop.get_time() - start_time);
    if (is_json_) {
      print_json({{"is_complete", true}, {"elapsed_seconds", elapsed_seconds}});
    } else {
      fmt::print("Every acknowledged write has 14 durable shards (waited {:.1f} s).\n",
                 elapsed_seconds);
    }
    co_return Result<void>();
  }

  std::optional<double> timeout_seconds_;
  bool is_json_ = false;
};

const CommandRegistration<BackfillWaitCommand> kRegistration{
    "backfill wait",
    "Wait until every acknowledged write and its metadata survive any 4 node losses"};

}  // namespace
}  // namespace quorumfs
