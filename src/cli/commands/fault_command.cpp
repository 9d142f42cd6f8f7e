#include "cli/cluster_command.h"
#include "cluster/methods.h"

namespace quorumfs {
namespace {

constexpr uint32_t kMaxDelayMilliseconds = 60'000;
// The node's present delay also applies to this command's connection.
constexpr Duration kRequestTimeout = 30s;

class FaultCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("NODE", node_, "Name, address or id of the node")->required();
    const CLI::Range range(0U, kMaxDelayMilliseconds);
    CLI::Option* disk =
        app.add_option("--disk-delay-ms", disk_delay_ms_, "Delay every disk operation")
            ->check(range);
    CLI::Option* network =
        app.add_option("--network-delay-ms", network_delay_ms_, "Delay everything that it sends")
            ->check(range);
    app.add_flag("--clear", is_clearing_, "Remove both delays")->excludes(disk, network);
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    proto::InjectFaultRequest request;
    if (is_clearing_ || disk_delay_ms_) request.set_disk_delay_ms(disk_delay_ms_.value_or(0));
    if (is_clearing_ || network_delay_ms_) {
      request.set_network_delay_ms(network_delay_ms_.value_or(0));
    }
    if (request.ByteSizeLong() == 0) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "give --disk-delay-ms, --network-delay-ms or --clear");
    }
    QFS_CO_ASSIGN_OR_RETURN(const proto::NodeRecord node,
                            resolve_node(*cluster.view.get_map(), node_));
    QFS_CO_RETURN_IF_ERROR(co_await cluster.rpc_client.call({node.address(), node.node_id()},
                                                            kInjectFault, request,
                                                            cluster.get_deadline(kRequestTimeout)));
    co_return {};
  }

  std::string node_;
  std::optional<uint32_t> disk_delay_ms_;
  std::optional<uint32_t> network_delay_ms_;
  bool is_clearing_ = false;
};

const CommandRegistration<FaultCommand> kRegistration{"fault",
                                                      "Inject delays into a node, for tests"};

}  // namespace
}  // namespace quorumfs
