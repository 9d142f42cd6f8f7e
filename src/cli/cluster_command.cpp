#include "cli/cluster_command.h"

#include <fmt/format.h>

#include "cli/output.h"
#include "cluster/map_subscriber.h"

namespace quorumfs {
namespace {

constexpr Duration kConnectTimeout = 5s;

Task<Result<void>> connect_and_run(const ClientConfig& config, EventLoop& loop, Network& network,
                                   const ConnectedFunction& function) {
  RpcClient rpc_client(loop, network);
  ClusterView view;
  MapSubscriber subscriber(rpc_client, view, config.seeds);
  QFS_CO_RETURN_IF_ERROR(co_await subscriber.wait_for_map(loop.get_time() + kConnectTimeout));
  GroupClient group_client(rpc_client, view);
  ClusterConnection cluster{config, loop, network, rpc_client, view, group_client};
  co_return co_await function(cluster);
}

}  // namespace

Result<void> run_with_connection(const std::string& config_path, Access access,
                                 const ConnectedFunction& function) {
  QFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path));
  if (access == Access::kNode) config.key_file = config.admin_key_file;
  EventLoop loop;
  QFS_ASSIGN_OR_RETURN(const std::unique_ptr<Network> network,
                       create_configured_network(loop, loop.get_network(), config));
  return loop.run_task(connect_and_run(config, loop, *network, function));
}

Result<proto::NodeRecord> resolve_node(const proto::ClusterMap& map, const std::string& text) {
  const proto::NodeRecord* match = nullptr;
  std::vector<std::string> matching_ids;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (text == node.name() || "node." + text == node.name() || text == node.address() ||
        text == format_id(node.node_id())) {
      match = &node;
      matching_ids.push_back(format_id(node.node_id()));
    }
  }
  if (match == nullptr) {
    return make_error(ErrorCode::kNotFound, "no node has the name, address or id \"{}\"", text);
  }
  if (matching_ids.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "\"{}\" matches several nodes; give one of the ids {}", text,
                      fmt::join(matching_ids, ", "));
  }
  return *match;
}

}  // namespace quorumfs
