#include "cli/cluster_command.h"
#include "cli/cluster_readiness.h"
#include "cluster/foreign_seeds.h"
#include "controller/bootstrap.h"

namespace quorumfs {
namespace {

constexpr Duration kPollInterval = 100ms;

class ClusterBootstrapCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    add_config_option(app, config_path_);
    app.add_option("ADDRESS", addresses_, "host:port of each founding node; default: the seeds");
    app.add_option("--partitions", partition_count_,
                   "Metadata partitions; `admin partitions add` adds more")
        ->check(CLI::Range(1U, kMaxPartitionCount))
        ->required();
    app.add_option("--timeout", timeout_seconds_, "Seconds to wait for the nodes")
        ->check(CLI::Range(1, 3600))
        ->capture_default_str();
  }

  Result<void> run() override {
    return run_without_map(config_path_, Access::kNode,
                           [this](ClusterConnection& cluster) { return run_bootstrap(cluster); });
  }

 private:
  Task<Result<void>> run_bootstrap(ClusterConnection& cluster) {
    if (addresses_.empty()) addresses_ = cluster.config.seeds;
    const Deadline deadline = cluster.get_deadline(timeout_seconds_ * 1s);
    QFS_CO_ASSIGN_OR_RETURN(
        const bool is_new,
        co_await bootstrap_cluster(cluster.rpc_client, addresses_, partition_count_, deadline));
    if (!is_new) {
      const auto members = co_await describe_foreign_seeds(cluster.rpc_client, addresses_, 0);
      co_return make_error(ErrorCode::kAlreadyExists,
                           "{} of the {} nodes have been bootstrapped already{}", members.size(),
                           addresses_.size(), members.empty() ? "" : ": " + members.front());
    }
    for (Result<void> readiness; !(readiness = co_await check_readiness(cluster, addresses_));) {
      if (cluster.loop.get_time() >= deadline) co_return readiness;
      co_await cluster.loop.sleep_for(kPollInterval);
    }
    fmt::print("The cluster is writable: {} nodes, {} partitions.\n",
               cluster.view.get_map()->nodes_size(), cluster.view.get_map()->partition_count());
    co_return {};
  }

  std::string config_path_;
  std::vector<std::string> addresses_;
  uint32_t partition_count_ = 0;
  int timeout_seconds_ = 30;
};

const CommandRegistration<ClusterBootstrapCommand> kRegistration{
    "cluster bootstrap", "Form a new cluster from running, empty nodes"};

}  // namespace
}  // namespace quorumfs
