#pragma once

#include "config/node_config.h"
#include "rpc/secure_network.h"

namespace quorumfs {

// Errors: those of read_key_file(); kInvalidArgument for a client key.
Result<ClusterKey> read_node_key(const NodeConfig& config);

// Checks the key and the directories without changing anything, so the node may be running. The key
// is wrong if a seed refuses it and none accepts it.
Result<void> check_node_setup(const NodeConfig& config);

}  // namespace quorumfs
