#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Forms a new cluster from the nodes at `addresses`, which must all answer by `deadline`. Resumes
// an interrupted bootstrap of the same nodes. Returns false, and changes nothing, if one of them
// belongs to a cluster whose bootstrap has completed.
// Errors: kUnavailable; kAlreadyExists (a concurrent bootstrap); those of create_initial_map().
Task<Result<bool>> bootstrap_cluster(RpcClient& rpc_client, std::vector<std::string> addresses,
                                     uint32_t partition_count, Deadline deadline);

}  // namespace quorumfs
