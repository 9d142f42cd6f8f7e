#include "admin/rack_maintenance.h"
#include "cli/cluster_command.h"
#include "controller/maintenance_planning.h"

namespace quorumfs {
namespace {

class MaintenanceStartCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("RACK", rack_, "The nodes' rack label")->required();
    app.add_option("--hours", hours_, "Hours until the maintenance ends by itself")
        ->check(CLI::Range(0.01, static_cast<double>(kMaxMaintenanceDuration / 1h)))
        ->capture_default_str();
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_RETURN_IF_ERROR(
        co_await start_rack_maintenance(cluster, rack_, from_seconds(hours_ * 3600)));
    fmt::print("Rack '{}' is in maintenance for {} hours. Its nodes can be stopped.\n", rack_,
               hours_);
    co_return {};
  }

  std::string rack_;
  double hours_ = 4;
};

class MaintenanceEndCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("RACK", rack_, "The nodes' rack label")->required();
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_RETURN_IF_ERROR(co_await end_rack_maintenance(cluster, rack_));
    fmt::print("Rack '{}' is in service.\n", rack_);
    co_return {};
  }

  std::string rack_;
};

const CommandRegistration<MaintenanceStartCommand> kStartRegistration{
    "admin maintenance start", "Prepare a rack to be switched off without a repair of its data"};
const CommandRegistration<MaintenanceEndCommand> kEndRegistration{"admin maintenance end",
                                                                  "Return a rack to service"};

}  // namespace
}  // namespace quorumfs
