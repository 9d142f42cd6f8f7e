#pragma once

#include <map>

#include "common/result.h"
#include "protocol/snapshot_methods.h"
#include "replication/group_store.h"

namespace quorumfs {

// Returns whether the snapshot has failed or was deleted.
inline bool is_discarded(const proto::SnapshotRecord& record) {
  return record.state() >= proto::SnapshotRecord::FAILED;
}

// Needs no state. Errors: kInvalidArgument, kNameTooLong.
Result<void> validate_snapshot_change(const proto::ChangeSnapshotsRequest& request);

// The names, holds and schedules of all snapshots, which only kCatalogPartitionId stores. They are
// also in memory.
class SnapshotCatalog {
 public:
  explicit SnapshotCatalog(GroupStore& store);

  const std::map<VolumeId, proto::SnapshotList>& get_lists() const { return lists_; }
  // Returns an empty list for an unknown volume.
  const proto::SnapshotList& get_list(VolumeId volume_id) const;
  // Requested snapshots count, and discarded ones do not.
  int count_snapshots(VolumeId volume_id) const;
  // Has no volumes unless a round is unfinished.
  proto::SnapshotRound get_active_round() const;

  // With `has_corrections`, a repetition of a hold, release or change of the schedule does nothing,
  // and `replaced_holder` applies.
  // Errors: those of kChangeSnapshots.
  Result<proto::SnapshotRecord> apply_change(proto::ChangeSnapshotsRequest request,
                                             bool has_corrections);
  // Gives `round_id` to the first requested snapshot of each volume, unless a round is unfinished.
  void start_round(SnapshotId round_id, int64_t time_ns);
  void finish_round(const proto::FinishRound& command);
  // Erases the record if it is discarded.
  void erase_record(SnapshotKey key);
  // Lists the snapshot under a generated name if it has no record.
  void mark_damaged(SnapshotKey key, int64_t time_ns);
  void erase_schedule(VolumeId volume_id);
  // Ignores holds, and erases the schedule too. Errors: kUnavailable until the volume's rounds end.
  Result<void> delete_all_snapshots(VolumeId volume_id);

 private:
  void save_list(VolumeId volume_id, proto::SnapshotList list);

  GroupStore& store_;
  std::map<VolumeId, proto::SnapshotList> lists_;
};

}  // namespace quorumfs
