#pragma once

#include <string>
#include <vector>

#include "admin/node_survey.h"
#include "cli/cluster_command.h"

namespace quorumfs {

// Returns the group's faults that need an operator, each with its cause and remedy: too few voters
// for an election or for changes, an unfinished recovery, and replicas that stopped because a
// leader lacks committed entries.
std::vector<std::string> diagnose_group(const ClusterView& view, GroupId group_id,
                                        const NodeObservations& observations);

// Returns one problem for each running node that the controller has marked as slow.
std::vector<std::string> diagnose_slow_nodes(const proto::ClusterMap& map);

// Returns one warning for each rack without which a group has too few voters for a cold start.
std::vector<std::string> diagnose_rack_layout(const proto::ClusterMap& map);

}  // namespace quorumfs
