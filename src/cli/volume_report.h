#pragma once

#include "cli/output.h"
#include "io/runtime/task.h"
#include "proto/volume.pb.h"

namespace quorumfs {

struct ClusterConnection;

// Returns `report` with "byte_limit" and "inode_limit", which are null if there is none.
inline Json add_limits(Json report, const proto::QuotaLimits& limits) {
  report["byte_limit"] = limits.has_byte_count() ? Json(limits.byte_count()) : Json();
  report["inode_limit"] = limits.has_inode_count() ? Json(limits.inode_count()) : Json();
  return report;
}

inline Json describe_volume(const std::string& path, const proto::VolumeRecord& record) {
  return add_limits({{"path", path.empty() ? Json() : Json(path)},
                     {"volume_id", record.volume_id()},
                     {"is_converting", record.is_converting()}},
                    record.limits());
}

// Returns the usage and the snapshots of each volume, or null while they are unknown.
Task<Json> collect_volumes(ClusterConnection& cluster);

}  // namespace quorumfs
