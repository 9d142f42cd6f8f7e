#pragma once

#include "maintenance/operations/consistency_report.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Checks that each entry of the volume's intact snapshots has its inode, and that no snapshot has a
// directory twice. One walk covers all snapshots. Errors: kUnavailable.
Task<Result<void>> check_snapshot_namespaces(GroupClient& group_client, VolumeId volume_id,
                                             ConsistencyReport& report);

}  // namespace quorumfs
