#include <atomic>
#include <deque>

#include "cli/dashboard/activity_summary.h"
#include "cli/status_report.h"
#include "dashboard_files.h"
#include "node/http_server.h"

namespace quorumfs {
namespace {

constexpr Duration kSampleInterval = 2s;
constexpr size_t kMaxSampleCount = 30min / kSampleInterval;

// The body of /state.json, which the server's thread reads.
using PublishedState = std::atomic<std::shared_ptr<const std::string>>;

std::optional<HttpResponse> find_resource(std::string_view path, const PublishedState& state) {
  if (path == "/") return HttpResponse{"text/html; charset=utf-8", kDashboardPage};
  if (path == "/dashboard.js") return HttpResponse{"text/javascript", kDashboardScript};
  if (path == "/state.json") return HttpResponse{"application/json", *state.load()};
  return std::nullopt;
}

Task<void> publish_samples(ClusterConnection& cluster, PublishedState& published_state) {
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
    published_state = std::make_shared<const std::string>(
        state.dump(-1, ' ', false, Json::error_handler_t::replace));
    co_await cluster.loop.sleep_until(next_sample_time);
  }
}

class DashboardCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("--listen", address_, "IP address and port. The page has no authentication")
        ->capture_default_str();
  }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    PublishedState state{std::make_shared<const std::string>("null")};
    QFS_CO_ASSIGN_OR_RETURN(const auto server,
                            start_http_server(address_, [&](std::string_view path) {
                              return find_resource(path, state);
                            }));
    fmt::print("Serving http://{}/\n", address_);
    std::fflush(stdout);
    const auto stopped = std::make_shared<Event>();
    cluster.loop.handle_termination_signals([stopped] { stopped->set(); });
    TaskScope scope(cluster.loop);
    scope.spawn(publish_samples(cluster, state));
    co_await stopped->wait();
    co_return {};
  }

  std::string address_ = "127.0.0.1:7480";
};

const CommandRegistration<DashboardCommand> kRegistration{
    "dashboard", "Serve a read-only web page of the cluster's state"};

}  // namespace
}  // namespace quorumfs
