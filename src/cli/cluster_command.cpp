#include "cli/cluster_command.h"

#include <fmt/format.h>

#include "cli/output.h"
#include "cluster/map_subscriber.h"
#include "rpc/secure_network.h"

namespace quorumfs {
namespace {

constexpr Duration kConfirmationTimeout = 1s;

Task<Result<void>> run_after_first_map(MapSubscriber& subscriber, ClusterConnection& cluster,
                                       MapWait map_wait, const ConnectedFunction& function) {
  constexpr Duration kConnectTimeout = 5s;
  while (true) {
    const Deadline deadline = cluster.get_deadline(kConnectTimeout);
    if (!co_await subscriber.wait_for_map(cluster.get_deadline(kConfirmationTimeout))) {
      subscriber.accept_unconfirmed_map();
    }
    const Result<void> result = co_await subscriber.wait_for_map(deadline);
    if (result) break;
    if (map_wait == MapWait::kLimited || !has_error(result, ErrorCode::kUnavailable))
      co_return result;
    fmt::print(stderr, "Waiting for the cluster: {}\n", result.error().message);
  }
  std::optional<Result<void>> result;
  TaskScope scope(cluster.loop);
  scope.spawn(detail::store_result(function(cluster), result));
  // A command would wait for the nodes without an end, or report them as silent.
  const auto stop_on_revocation = [&]() -> Task<void> {
    co_await cluster.view.get_change_queue().wait_until(
        [&] { return cluster.view.get_revocation().has_value(); });
    scope.cancel_all();
  };
  TaskScope monitor_scope(cluster.loop);
  monitor_scope.spawn(stop_on_revocation());
  co_await scope.join();
  co_return result ? std::move(*result) : check_own_access(cluster.rpc_client, cluster.view);
}

Result<void> connect_and_run(const std::string& config_path, Access access,
                             std::optional<MapWait> map_wait, const ConnectedFunction& function) {
  QFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path));
  if (access == Access::kNode) QFS_RETURN_IF_ERROR(select_node_key(config, config_path));
  EventLoop loop;
  QFS_ASSIGN_OR_RETURN(const std::unique_ptr<Network> network,
                       create_configured_network(loop, config));
  RpcClient rpc_client(loop, *network,
                       make_client_hello(config.options.name, config.options.max_feature_version));
  ClusterView view;
  MapSubscriber subscriber(rpc_client, view, config.seeds);
  GroupClient group_client(rpc_client, view);
  const auto print_progress = [](std::string_view message) { fmt::print(stderr, "{}\n", message); };
  ClusterConnection cluster{
      {loop, rpc_client, view, group_client, print_progress}, config, loop, *network};
  return loop.run_task(map_wait ? run_after_first_map(subscriber, cluster, *map_wait, function)
                                : function(cluster));
}

}  // namespace

Result<void> run_with_connection(const std::string& config_path, Access access,
                                 const ConnectedFunction& function, MapWait map_wait) {
  return connect_and_run(config_path, access, map_wait, function);
}

Result<void> run_without_map(const std::string& config_path, Access access,
                             const ConnectedFunction& function) {
  return connect_and_run(config_path, access, std::nullopt, function);
}

Result<proto::NodeRecord> resolve_node(const proto::ClusterMap& map, const std::string& text,
                                       bool prefers_up_node) {
  std::vector<const proto::NodeRecord*> matches;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (text == node.name() || "node." + text == node.name() || text == node.address() ||
        text == format_id(node.node_id())) {
      matches.push_back(&node);
    }
  }
  if (matches.empty()) {
    return make_error(ErrorCode::kNotFound, "no node has the name, address or id \"{}\"", text);
  }
  const auto is_preferred = [&](const proto::NodeRecord* node) {
    return (node->state() == proto::NODE_STATE_UP) == prefers_up_node;
  };
  if (std::ranges::any_of(matches, is_preferred)) std::erase_if(matches, std::not_fn(is_preferred));
  if (matches.size() == 1) return *matches.front();
  std::vector<std::string> ids;
  ids.reserve(matches.size());
  for (const proto::NodeRecord* node : matches) ids.push_back(format_id(node->node_id()));
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{}\" matches several nodes; give one of the ids {}", text,
                    fmt::join(ids, ", "));
}

}  // namespace quorumfs
