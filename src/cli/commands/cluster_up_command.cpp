#include "cli/command.h"
#include "cli/config_writer.h"
#include "cli/local_cluster/configuration.h"
#include "cli/local_cluster/lifecycle.h"
#include "common/ids.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

constexpr int kDefaultNodeCount = 18;

class ClusterUpCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("DIR", directory_, "Holds the cluster's configuration, data and mounts")
        ->required();
    app.add_option("--nodes", settings_.node_count, "Default: 18, or as many as DIR has")
        ->check(CLI::Range(kShardCount, kMaxLocalNodeCount));
    app.add_option("--mounts", mount_count_, "Default: 1, or as many as DIR has")
        ->check(CLI::Range(0, kMaxLocalMountCount));
    app.add_option("--mount-options", mount_options_,
                   "As `mount -o`, for the mounts that start now");
    app.add_option("--partitions", partition_count_,
                   "Metadata partitions. Default: 4, or as many as DIR has")
        ->check(CLI::Range(1U, 256U));
    app.add_option("--racks", settings_.rack_count, "Label new nodes with this many racks")
        ->check(CLI::Range(1, kMaxLocalNodeCount));
    app.add_option("--disks", settings_.disk_count, "Directories of each new node")
        ->check(CLI::Range(1, 16))
        ->capture_default_str();
    app.add_option("--fast-directory", settings_.fast_directory,
                   "Give node I the storage.fast_directory PATH/node.I, from its next start")
        ->type_name("PATH")
        ->check(CLI::ExistingDirectory);
    app.add_option("--set", settings_.assignments,
                   "Store a configuration value, for the processes that start from now on")
        ->type_name("SECTION.KEY=VALUE")
        ->allow_extra_args(false);
  }

  Result<void> run() override {
    QFS_RETURN_IF_ERROR(create_directory_tree(directory_));
    QFS_ASSIGN_OR_RETURN(const LocalClusterLayout layout, LocalClusterLayout::open(directory_));
    const bool is_new = layout.count_nodes() == 0;
    if (is_new && settings_.node_count == 0) settings_.node_count = kDefaultNodeCount;
    const int mount_count = mount_count_.value_or(is_new ? 1 : layout.count_mounts());
    QFS_ASSIGN_OR_RETURN(const std::vector<std::string> addresses,
                         configure_local_cluster(layout, settings_));
    // Records the count, so that a repetition after a failure mounts as many.
    for (int index = layout.count_mounts(); index < mount_count; ++index) {
      QFS_RETURN_IF_ERROR(create_directory_tree(layout.get_mount_path(index)));
    }

    Result<void> result = start_nodes(layout, addresses, partition_count_);
    if (result) result = start_mounts(layout, mount_count, mount_options_);
    if (!result) {
      // A new cluster that cannot start leaves no processes behind.
      if (is_new) std::ignore = stop_processes(layout);
      return result;
    }
    fmt::print("{} nodes are running. Client configuration: {}\n", addresses.size(),
               layout.get_client_config_path());
    for (int index = 0; index < mount_count; ++index) {
      fmt::print("Mounted at {}\n", layout.get_mount_path(index));
    }
    if (is_new && mount_count > 0 && mount_options_.empty()) {
      fmt::print(
          "Writes fail in an outage. For render jobs, use `--mount-options hard`, volumes and "
          "write-once trees: see docs/farm.md.\n");
    }
    return {};
  }

 private:
  std::string directory_;
  std::string mount_options_;
  LocalClusterSettings settings_;
  std::optional<int> mount_count_;
  std::optional<uint32_t> partition_count_;
};

const CommandRegistration<ClusterUpCommand> kRegistration{
    "cluster up", "Start a cluster on this machine, or whatever of it is not running"};

}  // namespace
}  // namespace quorumfs
