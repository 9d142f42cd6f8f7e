#pragma once

#include <vector>

#include "protocol/snapshot_methods.h"

namespace quorumfs {

// Returns the creations and deletions that the volume's schedules need at the wall time `time_ns`.
// They have no `request_id`.
std::vector<proto::ChangeSnapshotsRequest> plan_scheduled_changes(const proto::SnapshotList& list,
                                                                  int64_t time_ns);

// Sets the fields of `status` that describe the snapshots and schedules of `list`.
void summarize_snapshots(const proto::SnapshotList& list, proto::VolumeStatus& status);

}  // namespace quorumfs
