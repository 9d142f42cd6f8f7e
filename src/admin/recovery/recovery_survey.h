// Finds out whether a group needs a recovery, and which replicas that can use.
#pragma once

#include "admin/group_replicas.h"

namespace quorumfs {

// Returns null if none of `replicas` leads the group's present lineage.
const ReachableReplica* find_leader(const proto::GroupRecord& group,
                                    const std::vector<ReachableReplica>& replicas);

// Errors: kBusy if the group has a leader, or enough voters of one membership to elect one.
Result<void> check_majority_is_lost(const proto::GroupRecord& group,
                                    const std::vector<ReachableReplica>& replicas);

struct RecoverySurvey {
  // The record before the members were asked.
  proto::GroupRecord group;
  std::vector<ReachableReplica> replicas;
  // The members without a reachable copy of the partition, apart from one that is joining.
  std::vector<NodeId> missing_ids;
  // They may have formed a quorum.
  bool may_lose_changes = false;
  // Those of them that may be running, and that a recovery must therefore not discard by default.
  std::vector<NodeId> unresponsive_ids;
};

// Asks the partition's members for their status, and waits some seconds for those that matter.
// `partition_id` can be kControllerGroupId.
Task<RecoverySurvey> survey_partition(AdminContext& cluster, PartitionId partition_id);

// Returns a partition other than `recovered_id` that does not answer and cannot elect a leader.
Task<std::optional<PartitionId>> find_unrecovered_partition(AdminContext& cluster,
                                                            PartitionId recovered_id);

}  // namespace quorumfs
