// Plans the changes of ClusterMap.backup_retention.
#pragma once

#include "common/result.h"
#include "common/time.h"
#include "proto/controller.pb.h"

namespace quorumfs {

inline constexpr uint64_t kMaxRetentionSeconds = 366 * 24 * 3600;
// Every change of the map carries their records to every process.
inline constexpr size_t kMaxRetainedBackupCount = 2048;

// See kRetainData.
Result<void> plan_retention(const proto::ClusterMap& map, const proto::RetainDataRequest& request,
                            proto::MapChange& change);

// Once a step has passed since `step_start_time`, sets that to `now`, advances the retention clock
// and removes the backups that have expired.
void plan_retention_clock(const proto::ClusterMap& map, TimePoint now, TimePoint& step_start_time,
                          proto::MapChange& change);

// Removes every other backup whose snapshots may follow those of the restored one. The restored
// state lacks its segments, which are therefore reclaimed.
void plan_restoration(const proto::ClusterMap& map, uint64_t restored_backup_id,
                      uint64_t restored_map_version, proto::MapChange& change);

// Sets RetainedBackup.precedes_recovery.
void plan_retention_for_recovery(const proto::ClusterMap& map, proto::MapChange& change);

}  // namespace quorumfs
