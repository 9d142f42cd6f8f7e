#include "admin/upgrade.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "admin/map_distribution.h"
#include "cluster/methods.h"
#include "controller/upgrade_planning.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/controller_methods.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kPollInterval = 100ms;
constexpr size_t kRequestConcurrency = 256;
constexpr size_t kMaxNamedClientCount = 20;

// Runs the Task<void> `body(node)` for each node that is up.
template <typename Body>
Task<void> visit_up_nodes(std::shared_ptr<const proto::ClusterMap> map, Body body) {
  co_await run_with_concurrency(
      map->nodes_size(), kRequestConcurrency, [&](size_t index) -> Task<void> {
        const proto::NodeRecord& node = map->nodes(static_cast<int>(index));
        if (node.state() == proto::NODE_STATE_UP) co_await body(node);
      });
}

// Errors: kUnavailable.
Task<Result<void>> wait_for_format_versions(AdminContext& cluster, FeatureVersion version,
                                            Deadline deadline) {
  while (true) {
    const auto versions = co_await survey_format_versions(cluster);
    std::vector<PartitionId> pending_ids;
    for (PartitionId id = 0; id < versions.size(); ++id) {
      if (versions[id] < version) pending_ids.push_back(id);
    }
    if (pending_ids.empty()) co_return {};
    if (cluster.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the cluster has feature version {}, but these partitions adopt it only "
                           "once they are available: {}",
                           version, fmt::join(pending_ids, ", "));
    }
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
}

}  // namespace

FeatureVersion get_target_version(const proto::ClusterMap& map,
                                  const proto::ProgramVersion& program) {
  FeatureVersion version = program.max_feature_version();
  for (const proto::NodeRecord& node : map.nodes()) {
    version = std::max(version, node.program_version().max_feature_version());
  }
  return version;
}

Task<ClientSurvey> survey_clients(AdminContext& cluster) {
  ClientSurvey survey;
  std::map<std::tuple<std::string, std::string, std::string>, proto::ConnectedClient> clients;
  const auto query_node = [&](const proto::NodeRecord& node) -> Task<void> {
    const Peer peer{node.address(), node.node_id()};
    const Result<proto::ConnectedClientList> list = co_await cluster.rpc_client.call(
        peer, kListConnectedClients, {}, cluster.get_deadline(kRequestTimeout));
    if (!list) co_return survey.unresponsive_node_names.push_back(node.name());
    for (const proto::ConnectedClient& client : list->clients()) {
      const proto::ConnectionHello& hello = client.hello();
      clients.try_emplace({client.host(), hello.client_name(), hello.version().SerializeAsString()},
                          client);
    }
  };
  co_await visit_up_nodes(cluster.view.get_map(), query_node);
  for (auto& [key, client] : clients) survey.clients.push_back(std::move(client));
  std::ranges::sort(survey.unresponsive_node_names);
  co_return survey;
}

Task<std::vector<std::optional<FeatureVersion>>> survey_format_versions(AdminContext& cluster) {
  std::vector<std::optional<FeatureVersion>> versions(cluster.view.get_map()->partition_count());
  co_await run_with_concurrency(versions.size(), kRequestConcurrency, [&](size_t id) -> Task<void> {
    const Result<proto::PartitionStatistics> statistics = co_await cluster.group_client.call(
        id, kGetPartitionStatistics, {}, cluster.get_deadline(kRequestTimeout),
        {.is_read_only = true});
    if (statistics) versions[id] = statistics->format_version();
  });
  co_return versions;
}

Result<void> check_clients_support_version(const ClientSurvey& survey, FeatureVersion version) {
  std::vector<std::string> names;
  for (const proto::ConnectedClient& client : survey.clients) {
    if (supports_version(client.hello().version(), version)) continue;
    names.push_back(fmt::format("{} at {}", client.hello().client_name(), client.host()));
  }
  if (!names.empty()) {
    return make_error(
        ErrorCode::kBusy,
        "{} connected clients do not support feature version {}: {}{}; upgrade them, or use "
        "--force "
        "to have them refused",
        names.size(), version,
        fmt::join(std::span(names).first(std::min(names.size(), kMaxNamedClientCount)), ", "),
        names.size() > kMaxNamedClientCount ? " and others (see `admin upgrade status`)" : "");
  }
  if (survey.unresponsive_node_names.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "these nodes did not list their clients: {}; repeat the command, or use --force",
      fmt::join(survey.unresponsive_node_names, ", "));
}

Task<Result<FeatureVersion>> finalize_upgrade(AdminContext& cluster, bool ignores_clients,
                                              Deadline deadline) {
  const proto::ProgramVersion& program = cluster.rpc_client.get_program_version();
  const FeatureVersion version = get_target_version(*cluster.view.get_map(), program);
  if (!supports_version(program, version)) {
    co_return make_error(ErrorCode::kUnsupportedVersion,
                         "nodes support feature version {}, but this program only up to {}; run "
                         "the command with their release",
                         version, program.max_feature_version());
  }
  if (!ignores_clients && cluster.view.get_cluster_version() < version) {
    const ClientSurvey survey = co_await survey_clients(cluster);
    if (const Result<void> supported = check_clients_support_version(survey, version); !supported) {
      // The controller checks the nodes too. Their error comes first, because --force cannot help.
      QFS_CO_RETURN_IF_ERROR(check_nodes_support_version(*cluster.view.get_map(), version));
      co_return Failure(supported.error());
    }
  }
  proto::FinalizeUpgradeRequest request;
  request.set_cluster_version(version);
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::MapVersionResponse response,
      co_await cluster.group_client.call(kControllerGroupId, kFinalizeUpgrade, request, deadline,
                                         {.is_long_running = true}));
  // A node that does not get the map in time gets it with its next heartbeat.
  co_await wait_for_map_distribution(cluster, response.map_version(), AwaitedNodes::kUp,
                                     cluster.get_deadline(kRequestTimeout));
  QFS_CO_RETURN_IF_ERROR(co_await wait_for_format_versions(cluster, version, deadline));
  co_return version;
}

}  // namespace quorumfs
