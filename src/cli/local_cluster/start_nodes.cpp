#include <sys/stat.h>

#include "cli/cluster_readiness.h"
#include "cli/config_writer.h"
#include "cli/local_cluster/lifecycle.h"
#include "config/node_config.h"
#include "config/text_file.h"
#include "controller/bootstrap.h"

namespace quorumfs {
namespace {

constexpr Duration kStartTimeout = 120s;
constexpr Duration kPollInterval = 25ms;
// A node that was killed just now may hold its lock and port for a moment longer.
constexpr Duration kRestartRetryPeriod = 2s;
constexpr Duration kRestartRetryDelay = 100ms;
constexpr uint32_t kDefaultPartitionCount = 4;

class NodeStarter {
 public:
  NodeStarter(const LocalClusterLayout& layout, const std::vector<std::string>& addresses,
              std::optional<uint32_t> partition_count)
      : layout_(layout), addresses_(addresses), partition_count_(partition_count) {}

  Task<Result<void>> run(ClusterConnection& cluster) {
    for (int index = 0; index < std::ssize(addresses_); ++index) {
      std::optional<Process> process = layout_.find_node_process(index);
      const bool has_predecessor = read_text_file(layout_.get_node_pid_path(index)).has_value();
      nodes_.push_back({std::move(process), false, has_predecessor});
      if (!nodes_.back().process) QFS_CO_RETURN_IF_ERROR(spawn_node(index));
    }
    const TimePoint start_time = cluster.loop.get_time();
    std::optional<Result<void>> result;
    TaskScope scope(cluster.loop);
    scope.spawn(
        detail::store_result(wait_until_ready(cluster, start_time + kStartTimeout), result));
    while (!co_await scope.join(cluster.get_deadline(kRestartRetryDelay))) {
      const bool may_retry = cluster.loop.get_time() < start_time + kRestartRetryPeriod;
      QFS_CO_RETURN_IF_ERROR(check_processes(may_retry));
    }
    QFS_CO_RETURN_IF_ERROR(*result);
    const uint32_t actual_count = cluster.view.get_map()->partition_count();
    if (partition_count_.value_or(actual_count) == actual_count) co_return {};
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--partitions is {}, but the cluster has {}; its nodes are running",
                         *partition_count_, actual_count);
  }

 private:
  struct NodeProcess {
    std::optional<Process> process;
    bool is_child = false;
    bool has_predecessor = false;
  };

  // To a node, an absent directory is a disk that is not mounted. The node reports any failure.
  Result<void> create_node_directories(int index) const {
    QFS_ASSIGN_OR_RETURN(const NodeConfig config,
                         load_node_config(layout_.get_node_config_path(index)));
    for (const std::filesystem::path directory : config.list_all_directories()) {
      if (create_directory_tree(directory.parent_path())) ::mkdir(directory.c_str(), S_IRWXU);
    }
    return {};
  }

  Result<void> spawn_node(int index) {
    QFS_RETURN_IF_ERROR(create_node_directories(index));
    NodeProcess& node = nodes_[index];
    QFS_ASSIGN_OR_RETURN(node.process, Process::spawn({"node", layout_.get_node_argument(index)},
                                                      layout_.get_node_log_path(index)));
    node.is_child = true;
    return write_text_file(layout_.get_node_pid_path(index),
                           fmt::format("{}\n", node.process->get_pid()));
  }

  Result<void> check_processes(bool may_retry) {
    for (int index = 0; index < std::ssize(nodes_); ++index) {
      const NodeProcess& node = nodes_[index];
      if (!node.process->wait_for_exit()) continue;
      const int status = node.is_child ? node.process->collect_exit_status() : 0;
      if (node.is_child && !(may_retry && node.has_predecessor && status == 1)) {
        const std::string log_path = layout_.get_node_log_path(index);
        return make_error(ErrorCode::kUnavailable,
                          "node.{} exited with status {}; {} ends with: {}", index, status,
                          log_path, read_last_log_line(log_path));
      }
      QFS_RETURN_IF_ERROR(spawn_node(index));
    }
    return {};
  }

  std::vector<std::string> get_unpaused_addresses() const {
    std::vector<std::string> addresses;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (!nodes_[index].process->is_paused()) addresses.push_back(addresses_[index]);
    }
    return addresses;
  }

  Task<Result<void>> wait_until_ready(ClusterConnection& cluster, Deadline deadline) {
    QFS_CO_RETURN_IF_ERROR(
        co_await bootstrap_cluster(cluster.rpc_client, get_unpaused_addresses(),
                                   partition_count_.value_or(kDefaultPartitionCount), deadline));
    while (true) {
      const Result<void> readiness = co_await check_readiness(cluster, get_unpaused_addresses());
      if (readiness || cluster.loop.get_time() >= deadline) co_return readiness;
      co_await cluster.loop.sleep_for(kPollInterval);
    }
  }

  const LocalClusterLayout& layout_;
  const std::vector<std::string>& addresses_;
  const std::optional<uint32_t> partition_count_;
  std::vector<NodeProcess> nodes_;
};

}  // namespace

Result<void> start_nodes(const LocalClusterLayout& layout,
                         const std::vector<std::string>& addresses,
                         std::optional<uint32_t> partition_count) {
  NodeStarter starter(layout, addresses, partition_count);
  return run_without_map(layout.get_client_config_path(), Access::kNode,
                         [&](ClusterConnection& cluster) { return starter.run(cluster); });
}

}  // namespace quorumfs
