#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "cluster/cluster_view.h"
#include "common/token_bucket.h"
#include "metadata/state/partition.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Chooses, on a partition's leader, where the inodes of new files go. While the partition has more
// commits than the others, a growing fraction of them goes elsewhere, and their commits follow.
// So do the files that many clients create at once, as a job does with its logs when it starts:
// their commits come later, and existing files cannot move.
class SpillPolicy {
 public:
  // `commit_rate_threshold` is MetadataOptions::spill_commit_rate.
  SpillPolicy(Runtime& runtime, Partition& partition, GroupClient& group_client,
              const ClusterView& cluster_view, uint64_t commit_rate_threshold);

  // Runs until it is cancelled. It sends requests only while the rate is above the threshold.
  Task<void> track_load();

  PartitionId choose_partition(uint64_t client_id);
  // Commits per second.
  uint64_t get_commit_rate() const { return commit_rate_; }

 private:
  // Updates `target_ids_` from a few random partitions, and returns their mean commit rate.
  Task<double> sample_other_partitions();
  // Records a creation, and returns whether it is spilled as a part of a burst.
  bool try_acquire_burst_token(uint64_t client_id);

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
  // The first clients that created files in the current sampling interval.
  absl::flat_hash_set<uint64_t> creating_client_ids_;
  TokenBucket burst_limiter_;
};

}  // namespace quorumfs
