#pragma once

#include <functional>
#include <string>

#include "protocol/routing/group_client.h"

namespace quorumfs {

// Returns once everything that a partition or the controller committed before the call survives
// any 4 node losses. If that takes several seconds, the voters on nodes that are down are replaced.
// `report_reason` is called after each poll until then, with the cause for one group.
Task<void> wait_for_voters(GroupClient& group_client, ClusterView& cluster_view,
                           std::function<void(std::string)> report_reason);

}  // namespace quorumfs
