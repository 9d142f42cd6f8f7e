#pragma once

#include "cli/node_survey.h"

namespace quorumfs {

// Returns one sentence for each clone of a node and for each seed of another cluster.
Task<std::vector<std::string>> list_identity_problems(ClusterConnection& cluster,
                                                      const NodeObservations& observations);

}  // namespace quorumfs
