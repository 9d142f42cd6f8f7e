// The part of `fsck` that concerns volumes.
#pragma once

#include "maintenance/operations/namespace_check.h"
#include "proto/namespace_repair.pb.h"
#include "protocol/volume_methods.h"

namespace quorumfs {

// Recounts the usage of one partition from its inodes.
class UsageRecount {
 public:
  void add_inode(const proto::InodeAttributes& inode);
  void add_totals(ConsistencyReport& report) const;
  // The responses have the users' rows from before and after the scan. A row that has changed
  // between them is not compared.
  void compare_rows(PartitionId partition_id, const proto::GetUsageResponse& initial_usage,
                    const proto::GetUsageResponse& final_usage, ConsistencyReport& report) const;

 private:
  struct Recount {
    UsageCounters counters;
    // Of the ids and ctimes. It tells short-lived inodes of different passes apart.
    uint64_t checksum = 0;
  };

  std::map<UsageKey, Recount> recounts_;
};

struct VolumeProblem {
  const char* kind;
  InodeId inode_id;
  std::string description;
  // Goes to the partition of `routing_inode_id`. Absent if the repair after a recovery has none.
  std::optional<proto::CorrectNamespaceRequest> correction;
  InodeId routing_inode_id = kRootInodeId;
};

// Compares the catalog and the entries with the volume ids of the inodes.
std::vector<VolumeProblem> find_volume_problems(const NamespaceCheck& names,
                                                const proto::VolumeList& catalog);

}  // namespace quorumfs
