#include "admin/upgrade.h"
#include "cli/cluster_command.h"

namespace quorumfs {
namespace {

constexpr Duration kFinalizationTimeout = 30s;

class AdminUpgradeFinalizeCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_flag("--yes", is_confirmed_, "Confirm that no node or client will be downgraded");
    app.add_flag("--force", ignores_clients_,
                 "Finalize although older clients are connected. Their operations then fail");
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    if (!is_confirmed_) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "after the finalization, older nodes and clients are refused for good; "
                           "confirm with --yes");
    }
    QFS_CO_ASSIGN_OR_RETURN(const FeatureVersion version,
                            co_await finalize_upgrade(cluster, ignores_clients_,
                                                      cluster.get_deadline(kFinalizationTimeout)));
    fmt::print("The cluster has feature version {}.\n", version);
    co_return {};
  }

  bool is_confirmed_ = false;
  bool ignores_clients_ = false;
};

const CommandRegistration<AdminUpgradeFinalizeCommand> kRegistration{
    "admin upgrade finalize", "Enable the features of the installed release, irreversibly"};

}  // namespace
}  // namespace quorumfs
