// Up to 0.6.0, an upgrade stopped the cluster and could change how a command applies without
// raising PartitionHeader.format_version. One replica may have applied an entry before that stop,
// and another replays it afterwards, so each entry keeps the logic of the release that wrote it.
// The list is complete: later releases raise the format version instead.
#pragma once

#include <cstdint>

#include "proto/partition.pb.h"

namespace quorumfs {

// The values are stored.
enum class LogRevision : uint32_t {
  // Also the earlier releases.
  kRelease03 = 1,
  // Each operation that ends a generation retains its contents, not only a rename. No transaction
  // enters AWAITING_LEASES. A fence also covers file locks, generations and fragment locations.
  kRelease04 = 2,
  // A participant's limit counts only last branches. An entry whose inode is lost can be removed.
  // A directory's times never decrease. An orphaned branch keeps its new inode.
  kRelease05 = 3,
  // 0.6.0 and all later releases.
  kCurrent = 4,
};

// Returns the revision whose logic applies to a command with kLegacyPartitionCommandFormat, given
// the partition's `header` before it. That is the lowest one if several have the same logic.
LogRevision infer_legacy_revision(const proto::PartitionCommand& command,
                                  const proto::PartitionHeader& header);

// A transaction keeps the revision of the command that began it, in all partitions.
LogRevision get_log_revision(const proto::Transaction& transaction);
// Requires that `transaction` has the request of the command whose revision is `revision`.
void set_log_revision(proto::Transaction& transaction, LogRevision revision);

}  // namespace quorumfs
