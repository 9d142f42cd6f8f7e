#pragma once

#include <map>
#include <set>

#include "proto/partition.pb.h"
#include "protocol/snapshot_methods.h"
#include "replication/group_store.h"

namespace quorumfs {

// The snapshots that see a row: those with `birth_id` < id <= `death_id`.
struct RowLifetime {
  VolumeId volume_id = kRootVolumeId;
  SnapshotId birth_id = 0;
  SnapshotId death_id = UINT64_MAX;

  bool contains(SnapshotId snapshot_id) const {
    return birth_id < snapshot_id && snapshot_id <= death_id;
  }
  bool is_empty() const { return birth_id >= death_id; }
};

// One partition's part of the rounds, and the snapshots that it has cut.
class SnapshotTable {
 public:
  using Volumes = std::map<VolumeId, proto::VolumeSnapshotState>;

  SnapshotTable(GroupStore& store, proto::PartitionHeader& header);

  // Returns the volume's newest snapshot id that is at most `cut_id`, or 0.
  SnapshotId get_stamp(VolumeId volume_id, SnapshotId cut_id = UINT64_MAX) const {
    return cut_id == 0 || volumes_.empty() ? 0 : find_stamp(volume_id, cut_id);
  }
  bool has_snapshots(VolumeId volume_id) const { return get_stamp(volume_id) != 0; }
  bool has_snapshot(SnapshotKey key) const {
    return key.snapshot_id != 0 && get_stamp(key.volume_id, key.snapshot_id) == key.snapshot_id;
  }
  bool is_visible(RowLifetime lifetime) const {
    return get_stamp(lifetime.volume_id, lifetime.death_id) > lifetime.birth_id;
  }
  // Has the volumes with snapshots or with preserved rows.
  const Volumes& get_volumes() const { return volumes_; }
  uint64_t get_preserved_bytes(VolumeId volume_id) const;

  bool has_prepared_round() const { return header_.snapshot_round().round_id() > header_.cut_id(); }
  // Returns whether the volume is in the prepared round, and has not failed in it.
  bool is_awaiting_cut(VolumeId volume_id) const;

  // Returns the argument of another partition's join_catalog().
  proto::InitialSnapshotState make_initial_state() const;
  // Has no effect unless the header has `is_joining_catalog`, which implies that no inode exists.
  void join_catalog(const proto::InitialSnapshotState& state);

  // These are idempotent, and ignore a request of an earlier round.
  void prepare_round(const proto::SnapshotRound& round);
  void raise_cut_id(SnapshotId cut_id);
  void delete_snapshot(SnapshotKey key);
  // Requires is_awaiting_cut().
  void fail_volume(VolumeId volume_id);

  // `count_difference` is 1 or -1.
  void count_preserved_extent(VolumeId volume_id, uint32_t length, int count_difference);

  // Returns a volume that has `deletion_cursors`.
  std::optional<VolumeId> find_deletion_volume() const;
  // Moves the volume's first cursor to `begin_key`. An empty key removes the cursor.
  void advance_deletion(VolumeId volume_id, const std::string& begin_key);

  void flush_cache();

 private:
  SnapshotId find_stamp(VolumeId volume_id, SnapshotId cut_id) const;
  proto::VolumeSnapshotState& change_volume(VolumeId volume_id);

  GroupStore& store_;
  proto::PartitionHeader& header_;
  Volumes volumes_;
  std::set<VolumeId> dirty_volume_ids_;
};

}  // namespace quorumfs
