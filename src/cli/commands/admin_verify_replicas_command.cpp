#include "admin/replica_verification.h"
#include "cli/cluster_command.h"

namespace quorumfs {
namespace {

class AdminVerifyReplicasCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_flag("--replace", replaces_replicas_,
                 "Copy each replica that differs from the majority again, one at a time per group");
    app.add_option("--source", source_,
                   "The node whose replica is correct in the groups whose majority may be wrong");
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    cluster.progress_handler = [](std::string_view line) { fmt::print("{}\n", line); };
    proto::NodeRecord source;
    if (source_) {
      QFS_CO_ASSIGN_OR_RETURN(source, resolve_node(*cluster.view.get_map(), *source_));
    }
    co_return co_await verify_replicas(cluster, replaces_replicas_, source.node_id());
  }

  bool replaces_replicas_ = false;
  std::optional<std::string> source_;
};

const CommandRegistration<AdminVerifyReplicasCommand> kRegistration{
    "admin verify-replicas", "Compare the replicas of all metadata, and replace those that differ"};

}  // namespace
}  // namespace quorumfs
