#pragma once

#include "controller/controller.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Maintains Controller::get_unreachable_node_ids() on the leader, until it is cancelled. A move to
// such a node would never end, and would keep its group from replacing a lost voter.
Task<void> probe_joining_nodes(Controller& controller, RpcClient& rpc_client);

}  // namespace quorumfs
