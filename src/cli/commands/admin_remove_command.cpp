#include "cli/cluster_command.h"
#include "cli/output.h"
#include "cluster/methods.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kProbeTimeout = 1s;
// Longer than the default controller.down_timeout_ms.
constexpr Duration kDownWaitTimeout = 10s;

class AdminRemoveCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("NODE", node_text_, "Name, address or id of a lost or drained node")->required();
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_ASSIGN_OR_RETURN(const proto::NodeRecord node,
                            resolve_node(*cluster.view.get_map(), node_text_, false));
    co_await wait_for_failure_detection(cluster, node);
    proto::RemoveNodeRequest request;
    request.set_node_id(node.node_id());
    QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kRemoveNode, request));
    fmt::print("Removed {} ({}).\n", node.name(), format_id(node.node_id()));
    co_return {};
  }

  // The controller may not have noticed yet that the node was lost.
  static Task<void> wait_for_failure_detection(ClusterConnection& cluster,
                                               const proto::NodeRecord& node) {
    const auto is_down = [&] {
      const proto::NodeRecord* record = cluster.view.find_node(node.node_id());
      return record == nullptr || record->state() != proto::NODE_STATE_UP;
    };
    if (is_down() ||
        co_await cluster.rpc_client.call({node.address(), node.node_id()}, kGetNodeStatus, {},
                                         cluster.get_deadline(kProbeTimeout))) {
      co_return;
    }
    co_await cluster.view.get_change_queue().wait_until(is_down,
                                                        cluster.get_deadline(kDownWaitTimeout));
  }

  std::string node_text_;
};

const CommandRegistration<AdminRemoveCommand> kRegistration{
    "admin remove", "Forget a lost or drained node, and rebuild what it held"};

}  // namespace
}  // namespace quorumfs
