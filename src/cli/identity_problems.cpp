#include "cli/identity_problems.h"

#include <set>

#include "cluster/foreign_seeds.h"

namespace quorumfs {

Task<std::vector<std::string>> list_identity_problems(ClusterConnection& cluster,
                                                      const NodeObservations& observations) {
  std::set<std::string> problems;
  std::vector<std::string> unknown_seeds = cluster.config.seeds;
  for (const auto& [node_id, observation] : observations) {
    if (!observation.status) continue;
    std::erase(unknown_seeds, observation.status->node().address());
    problems.insert(observation.status->clone_reports().begin(),
                    observation.status->clone_reports().end());
  }
  const std::vector<std::string> foreign_seeds = co_await describe_foreign_seeds(
      cluster.rpc_client, std::move(unknown_seeds), cluster.view.get_map()->cluster_id());
  for (const std::string& seed : foreign_seeds) problems.insert(seed + ", not to this one");
  co_return std::vector(problems.begin(), problems.end());
}

}  // namespace quorumfs
