#pragma once

#include "controller/controller.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Runs on the controller's leader until it is cancelled. Records the moves of plan_replica_moves()
// in the map, drives each through its group's log, and records the resulting membership. A move of
// a suspended partition adds its joining node to the map, and continues after the suspension.
Task<void> run_replica_mover(Controller& controller, GroupClient& group_client,
                             ControllerOptions options);

}  // namespace quorumfs
