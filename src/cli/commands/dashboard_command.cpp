#include <atomic>
#include <deque>

#include "cli/credential_checks.h"
#include "cli/dashboard/activity_summary.h"
#include "cli/status_report.h"
#include "cli/volume_report.h"
#include "dashboard_files.h"
#include "node/http_server.h"

namespace quorumfs {
namespace {

constexpr Duration kSampleInterval = 2s;
constexpr size_t kMaxSampleCount = 30min / kSampleInterval;
// Exceeds the time for a sample of a large cluster whose nodes do not answer.
constexpr Duration kSampleLifetime = 20s;

struct Sample {
  // The body of /state.json.
  std::string json;
  std::chrono::steady_clock::time_point expiry_time;
};

// The server's thread reads it.
using PublishedState = std::atomic<std::shared_ptr<const Sample>>;

std::optional<HttpResponse> find_resource(std::string_view path, const PublishedState& state) {
  if (path == "/") return HttpResponse{"text/html; charset=utf-8", kDashboardPage};
  if (path == "/dashboard.js") return HttpResponse{"text/javascript", kDashboardScript};
  if (path != "/state.json") return std::nullopt;
  const std::shared_ptr<const Sample> sample = state;
  const bool is_current = std::chrono::steady_clock::now() < sample->expiry_time;
  return HttpResponse{"application/json", is_current ? sample->json : "null"};
}

Task<void> publish_samples(ClusterConnection& cluster, PublishedState& published_state) {
  std::deque<Json> history;
  while (true) {
    const TimePoint next_sample_time = cluster.get_deadline(kSampleInterval);
    const auto expiry_time = std::chrono::steady_clock::now() + kSampleLifetime;
    // No figure is older than this, even if the process is paused during the sample.
    const int64_t start_time_ms = cluster.loop.get_wall_time_ns() / 1'000'000;
    std::optional<Json> volumes;
    TaskScope scope(cluster.loop);
    scope.spawn(detail::store_result(collect_volumes(cluster), volumes));
    const Json status = co_await collect_status_report(cluster);
    const Json activity = co_await collect_activity_summary(cluster);
    co_await scope.join();
    const auto get_if_known = [&backfill = status["backfill"]](const char* key) {
      return backfill["is_redundancy_known"] ? backfill[key] : Json();
    };
    history.push_back({{"time_ms", start_time_ms},
                       {"p50_ms", activity["p50_ms"]},
                       {"p99_ms", activity["p99_ms"]},
                       {"p999_ms", activity["p999_ms"]},
                       {"writes_per_second", activity["writes_per_second"]},
                       {"debt_bytes", get_if_known("debt_bytes")},
                       {"repair_bytes", get_if_known("repair_bytes")},
                       {"debt_age_seconds", get_if_known("oldest_debt_age_seconds")}});
    if (history.size() > kMaxSampleCount) history.pop_front();
    const Json state = {{"status", status},
                        {"activity", activity},
                        {"history", history},
                        {"volumes", volumes.value_or(Json())}};
    published_state = std::make_shared<const Sample>(
        state.dump(-1, ' ', false, Json::error_handler_t::replace), expiry_time);
    co_await cluster.loop.sleep_until(next_sample_time);
  }
}

class DashboardCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("--listen", address_, "IP address and port. The page has no authentication")
        ->capture_default_str();
  }

  MapWait get_map_wait() const override { return MapWait::kUnlimited; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_RETURN_IF_ERROR(check_cluster_wide_credential(cluster.view));
    PublishedState state{std::make_shared<const Sample>()};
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
