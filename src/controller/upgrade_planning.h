#pragma once

#include <string>
#include <vector>

#include "common/feature_version.h"
#include "proto/controller.pb.h"

namespace quorumfs {

// Returns the names of the nodes, in any state, whose last heartbeat did not support `version`.
std::vector<std::string> list_outdated_nodes(const proto::ClusterMap& map, FeatureVersion version);
// Errors: kUnsupportedVersion, with the names of list_outdated_nodes().
Result<void> check_nodes_support_version(const proto::ClusterMap& map, FeatureVersion version);

// Plans kFinalizeUpgrade. Leaves `change` empty if the cluster has at least `version`.
Result<void> plan_finalization(const proto::ClusterMap& map, FeatureVersion version,
                               proto::MapChange& change);

}  // namespace quorumfs
