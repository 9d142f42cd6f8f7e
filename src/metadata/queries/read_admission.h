// Admits the reads that may be expensive, after their barrier.
#pragma once

#include "metadata/partition_service.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// The shares of the turns while reads of several methods wait, inversely to their typical costs.
enum class ReadWeight { kScan = 1, kQuery = 8, kFileRead = 32 };

// Returns in a turn of the node's read queue. One barrier or unlocked key resumes any number of
// reads, which would otherwise all run ahead of the next commit. The queue has a time slice per
// iteration of the loop, apart from that of the requests, so no backlog of reads refuses a write.
// Errors: kOverloaded after half of the time until the request's deadline.
Task<Result<void>> wait_for_read_turn(PartitionService& partition, uint16_t method_id,
                                      ReadWeight weight, const RequestContext& request_context);

}  // namespace quorumfs
