#pragma once

#include "cli/cluster_command.h"

namespace quorumfs {

// Asks the partitions for every segment that a file of the backup at `path` refers to. This is for
// backups of format version 1, whose expiry only wall clocks show. A partition that does not
// answer is skipped with a warning, because a restore must work without it.
// Errors: kNotPermitted if a segment was reclaimed; those of BackupReader.
Task<Result<void>> check_backup_segments_exist(ClusterConnection& cluster, std::string path);

}  // namespace quorumfs
