#pragma once

#include <vector>

#include "cluster/cluster_view.h"
#include "metadata/state/partition.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Chooses, on a partition's leader, where the inodes of new files go. While the partition has more
// commits than the others, a growing fraction of them goes elsewhere, and their commits follow.
class SpillPolicy {
 public:
  // `commit_rate_threshold` is MetadataOptions::spill_commit_rate.
  SpillPolicy(Runtime& runtime, Partition& partition, GroupClient& group_client,
              const ClusterView& cluster_view, uint64_t commit_rate_threshold);

  // Runs until it is cancelled. It sends requests only while the rate is above the threshold.
  Task<void> track_load();

  PartitionId choose_partition();
  // Commits per second.
  uint64_t get_commit_rate() const { return commit_rate_; }

 private:
  // Updates `target_ids_` from a few random partitions, and returns their mean commit rate.
  Task<double> sample_other_partitions();

  Runtime& runtime_;
  Partition& partition_;
  GroupClient& group_client_;
  const ClusterView& cluster_view_;
  PartitionId partition_id_;
  double commit_rate_threshold_;
  double commit_rate_ = 0;
  double spill_fraction_ = 0;
  // The partitions with fewer commits than this one, in the last sample that had any, except
  // those that have failed to answer since.
  std::vector<PartitionId> target_ids_;
};

}  // namespace quorumfs
