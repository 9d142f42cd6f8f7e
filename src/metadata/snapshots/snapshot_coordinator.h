#pragma once

#include <map>
#include <vector>

#include "metadata/partition_service.h"

namespace quorumfs {

// Runs the rounds, deletions and schedules of all snapshots, on the leader of kCatalogPartitionId.
// Its progress is in the catalog, so the next leader continues it.
class SnapshotCoordinator {
 public:
  explicit SnapshotCoordinator(PartitionService& partition)
      : partition_(partition), runtime_(partition.get_runtime()) {}

  // Runs until it is cancelled.
  Task<void> run_background_work();

 private:
  using Responses = std::vector<proto::UpdateSnapshotStateResponse>;

  // Valid until the caller suspends.
  const SnapshotCatalog& get_catalog() const { return partition_.get_tables().snapshot_catalog; }
  bool has_pending_snapshots() const;

  Task<Result<void>> add_started_partitions();
  Task<Result<void>> run_round();
  // Returns the volumes that have failed in some partition.
  Task<Result<std::set<VolumeId>>> cut_partitions(proto::SnapshotRound round);
  Task<Result<void>> propagate_deletions();
  Task<void> apply_schedules();
  Task<Result<void>> mark_damaged_snapshots();
  Task<Result<bool>> has_volume_root(VolumeId volume_id);

  // Errors: kUnavailable, which names the partitions that have not answered.
  Task<Result<Responses>> update_partitions(proto::UpdateSnapshotStateRequest request,
                                            Deadline deadline);
  // Adds the `initial_state` if the partition needs it.
  Task<Result<proto::UpdateSnapshotStateResponse>> update_partition(
      PartitionId partition_id, proto::UpdateSnapshotStateRequest request, Deadline deadline);
  Task<Result<void>> propose_change(proto::SnapshotCommand change);

  PartitionService& partition_;
  Runtime& runtime_;
  // When to erase the record of each discarded snapshot that no partition has any more.
  std::map<SnapshotKey, TimePoint> erasure_times_;
  Duration schedule_backoff_ = 0s;
  TimePoint next_schedule_time_;
  TimePoint next_comparison_time_;
};

}  // namespace quorumfs
