#pragma once

#include "client/client.h"

namespace quorumfs {

// Returns a count that includes every partition with inodes, even if the client's map is older than
// an addition. `volume_id` is any volume that the client may read. Errors: those of kGetUsage.
Task<Result<uint32_t>> fetch_partition_count(Client& client, VolumeId volume_id);

}  // namespace quorumfs
