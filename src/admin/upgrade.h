// The steps of `quorumfs admin upgrade`. They need the node key.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/admin_context.h"

namespace quorumfs {

struct ClientSurvey {
  // Without duplicates, sorted by host and name.
  std::vector<proto::ConnectedClient> clients;
  // The nodes that are up in the map, but have not listed their clients.
  std::vector<std::string> unresponsive_node_names;
};

// Returns the highest feature version that `program` or a node of `map` supports.
FeatureVersion get_target_version(const proto::ClusterMap& map,
                                  const proto::ProgramVersion& program);

Task<ClientSurvey> survey_clients(AdminContext& cluster);
// Returns each partition's format version by its id, or nullopt if it does not answer.
Task<std::vector<std::optional<FeatureVersion>>> survey_format_versions(AdminContext& cluster);
// Errors: kBusy, with the clients that do not support `version`; kUnavailable, with the
// unresponsive nodes.
Result<void> check_clients_support_version(const ClientSurvey& survey, FeatureVersion version);

// Raises the cluster to get_target_version(), and returns that once all partitions have it.
// Idempotent. `ignores_clients` skips check_clients_support_version().
// Errors: those of that check; kUnsupportedVersion (a node or this program is older);
// kUnavailable; kOutcomeUnknown.
Task<Result<FeatureVersion>> finalize_upgrade(AdminContext& cluster, bool ignores_clients,
                                              Deadline deadline);

}  // namespace quorumfs
