#include <deque>

#include "cli/dashboard/activity_summary.h"
#include "cli/dashboard/dashboard_server.h"
#include "cli/status_report.h"
#include "cluster/address.h"

namespace quorumfs {
namespace {

constexpr Duration kSampleInterval = 2s;
constexpr size_t kMaxSampleCount = 30min / kSampleInterval;

Task<void> publish_samples(ClusterConnection& cluster, DashboardServer& server) {
  std::deque<Json> history;
  while (true) {
    const TimePoint next_sample_time = cluster.get_deadline(kSampleInterval);
    const Json status = co_await collect_status_report(cluster);
    const Json activity = co_await collect_activity_summary(cluster);
    history.push_back({{"time_ms", cluster.loop.get_wall_time_ns() / 1'000'000},
                       {"p50_ms", activity["p50_ms"]},
                       {"p99_ms", activity["p99_ms"]},
                       {"p999_ms", activity["p999_ms"]},
                       {"writes_per_second", activity["writes_per_second"]},
                       {"debt_bytes", status["backfill"]["debt_bytes"]},
                       {"debt_age_seconds", status["backfill"]["oldest_debt_age_seconds"]}});
    if (history.size() > kMaxSampleCount) history.pop_front();
    const Json state = {{"status", status}, {"activity", activity}, {"history", history}};
    server.publish_state(state.dump(-1, ' ', false, Json::error_handler_t::replace));
    co_await cluster.loop.sleep_until(next_sample_time);
  }
}

class DashboardCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("--listen", address_, "IP address and port. The page has no authentication")
        ->capture_default_str();
  }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_RETURN_IF_ERROR(parse_address(address_));
    DashboardServer server;
    QFS_CO_RETURN_IF_ERROR(server.listen(address_));
    fmt::print("Serving http://{}/\n", address_);
    std::fflush(stdout);
    const auto stopped = std::make_shared<Event>();
    cluster.loop.handle_termination_signals([stopped] { stopped->set(); });
    TaskScope scope(cluster.loop);
    scope.spawn(publish_samples(cluster, server));
    co_await stopped->wait();
    co_return {};
  }

  std::string address_ = "127.0.0.1:7480";
};

const CommandRegistration<DashboardCommand> kRegistration{
    "dashboard", "Serve a read-only web page of the cluster's state"};

}  // namespace
}  // namespace quorumfs
