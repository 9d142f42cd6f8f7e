#include "admin/partitions/partition_adder.h"
#include "cli/cluster_command.h"

namespace quorumfs {
namespace {

class AdminPartitionsAddCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("COUNT", added_count_, "How many to add. A partition cannot be removed")
        ->required()
        ->check(CLI::Range(1U, UINT32_MAX));
    app.add_flag("--no-wait", skips_wait_, "Return before the partitions are in use");
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t request_id,
                            co_await start_partition_addition(cluster, added_count_));
    const uint32_t partition_count = cluster.view.get_map()->partition_count();
    if (!skips_wait_) {
      QFS_CO_RETURN_IF_ERROR(co_await wait_for_partition_addition(cluster, request_id));
    }
    fmt::print("{} {} partitions, for a total of {}.\n", skips_wait_ ? "Adding" : "Added",
               added_count_, partition_count);
    co_return {};
  }

  uint32_t added_count_ = 0;
  bool skips_wait_ = false;
};

const CommandRegistration<AdminPartitionsAddCommand> kRegistration{
    "admin partitions add", "Add metadata partitions, which new directories then use"};

}  // namespace
}  // namespace quorumfs
