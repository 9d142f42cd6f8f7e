#include "admin/backup/backup_pruning.h"
#include "cli/cluster_command.h"
#include "cli/output.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

class AdminPruneBackupsCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("FILE", paths_, "The files to delete")->required()->check(CLI::ExistingFile);
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_ASSIGN_OR_RETURN(const proto::DeletionConstraints constraints,
                            co_await query_partition(cluster.group_client, kControllerGroupId,
                                                     kGetDeletionConstraints));
    QFS_CO_ASSIGN_OR_RETURN(const std::vector<std::string> kept_paths,
                            prune_backups(paths_, cluster.view.get_map()->cluster_id(),
                                          constraints.backup_retention()));
    for (const std::string& path : kept_paths)
      fmt::print(
          "Kept {}, which is retained, is of another cluster, or may be the base of another "
          "backup.\n",
          escape_name(path));
    co_return {};
  }

  std::vector<std::string> paths_;
};

const CommandRegistration<AdminPruneBackupsCommand> kRegistration{
    "admin prune-backups", "Delete backup files, unless they are retained or the base of another"};

}  // namespace
}  // namespace quorumfs
