#pragma once

#include "config/node_config.h"

namespace quorumfs {

// Runs a node on this machine's disks and network until SIGTERM or SIGINT. The first signal starts
// a graceful stop, and a second one stops at once.
Result<void> run_node_process(const NodeConfig& config);

}  // namespace quorumfs
