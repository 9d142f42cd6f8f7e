#pragma once

#include "admin/node_survey.h"
#include "cli/cluster_command.h"

namespace quorumfs {

// Returns one sentence for each clone of a node and for each seed of another cluster.
Task<std::vector<std::string>> list_identity_problems(ClusterConnection& cluster,
                                                      const NodeObservations& observations);

}  // namespace quorumfs
