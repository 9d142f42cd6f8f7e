#pragma once

#include "cli/cluster_command.h"

namespace quorumfs {

// Writes the state that all partitions had at one instant to the new file `path`, and has the
// cluster keep the data that it refers to for `retention_seconds`. Mutations wait for up to half a
// second while the snapshots are created. Returns the size of the file.
Task<Result<uint64_t>> create_backup(ClusterConnection& cluster, std::string path,
                                     uint64_t retention_seconds);

// Replaces the state of all partitions with the backup at `path`, which has been verified. It can
// be repeated after any failure.
Task<Result<void>> restore_backup(ClusterConnection& cluster, std::string path);

}  // namespace quorumfs
