// The part of `status` that names what retains space.
#pragma once

#include "cli/output.h"
#include "proto/cluster.pb.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// Lists the backups by descending retained bytes. `usage` may have several elements per holder.
Json describe_retention(const proto::BackupRetention& retention,
                        const proto::RetentionUsage& usage);

// These take a result of describe_retention().
std::string format_retention_summary(const Json& retention);
// Prints the first ten backups, or all with `shows_all`.
void print_retained_backups(const Json& retention, bool shows_all);

}  // namespace quorumfs
