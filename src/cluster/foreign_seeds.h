#pragma once

#include <string>
#include <vector>

#include "rpc/rpc_client.h"

namespace quorumfs {

// Returns one sentence for each of `addresses` whose node answers within a second, and is in a
// cluster with another id than `cluster_id`.
Task<std::vector<std::string>> describe_foreign_seeds(RpcClient& rpc_client,
                                                      std::vector<std::string> addresses,
                                                      uint64_t cluster_id);

}  // namespace quorumfs
