#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorumfs {

// The [controller] section. docs/design/controller.md explains each key.
struct ControllerOptions {
  Duration heartbeat_interval = 1s;
  // A node is down after this long without a heartbeat.
  Duration down_timeout = 4s;
  // A node is dead after being down for this long.
  Duration dead_timeout = 5min;
  // A metadata node loses its replicas after being much slower than the others for this long.
  // 0 disables that.
  Duration slow_timeout = 1min;
  Duration epoch_interval = 5min;
  // Groups that change a voter at the same time. 0 turns replacement off.
  uint32_t max_replica_moves = 8;
  // Off: replicas move only away from dead, removed and draining nodes.
  bool is_balancing_enabled = true;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("heartbeat_interval_ms", heartbeat_interval);
    visit("down_timeout_ms", down_timeout);
    visit("dead_timeout_ms", dead_timeout);
    visit("slow_timeout_ms", slow_timeout);
    visit("epoch_interval_ms", epoch_interval);
    visit("max_replica_moves", max_replica_moves);
  }

  template <typename Visitor>
  void visit_experiments(Visitor& visit) {
    visit("replica_balancing", is_balancing_enabled);
  }
};

}  // namespace quorumfs
