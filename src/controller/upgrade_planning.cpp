#include "controller/upgrade_planning.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/cluster_view.h"
#include "rpc/program_version.h"

namespace quorumfs {

std::vector<std::string> list_outdated_nodes(const proto::ClusterMap& map, FeatureVersion version) {
  std::vector<std::string> names;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (!supports_version(node.program_version(), version)) names.push_back(node.name());
  }
  std::ranges::sort(names);
  return names;
}

Result<void> check_nodes_support_version(const proto::ClusterMap& map, FeatureVersion version) {
  const std::vector<std::string> names = list_outdated_nodes(map, version);
  if (names.empty()) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "upgrade or remove the nodes that do not support feature version {}: {}",
                    version, fmt::join(names, ", "));
}

Result<void> plan_finalization(const proto::ClusterMap& map, FeatureVersion version,
                               proto::MapChange& change) {
  if (version <= get_cluster_version(map)) return {};
  QFS_RETURN_IF_ERROR(check_nodes_support_version(map, version));
  change.set_cluster_version(version);
  return {};
}

}  // namespace quorumfs
