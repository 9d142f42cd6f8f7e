#pragma once

#include "io/disk/disk.h"
#include "io/runtime/task_scope.h"
#include "replication/group_host.h"

namespace quorumfs {

// Watches the free space on the disk of a node's replicas. Their store stops if a write lacks
// space, and the voters of a group grow alike, so they would all stop together. While
// space is low it has the store compacted, because deletions alone free nothing.
class MetadataSpaceMonitor {
 public:
  // `journal_bytes` is ReplicationOptions::journal_bytes, which bounds the size of a flush.
  MetadataSpaceMonitor(Runtime& runtime, Disk& disk, GroupHost& host, uint64_t journal_bytes);

  // True if the space left is needed for a flush and a compaction of the store.
  bool is_space_low() const { return is_space_low_; }

 private:
  Task<void> measure_periodically(Runtime& runtime, Disk& disk, GroupHost& host,
                                  uint64_t journal_bytes);

  bool is_space_low_ = false;
  TaskScope tasks_;
};

}  // namespace quorumfs
