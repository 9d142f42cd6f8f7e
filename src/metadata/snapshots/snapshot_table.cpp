#include "metadata/snapshots/snapshot_table.h"

#include <algorithm>

#include "metadata/snapshots/preserved_rows.h"
#include "metadata/state/keys.h"

namespace quorumfs {

SnapshotTable::SnapshotTable(GroupStore& store, proto::PartitionHeader& header)
    : store_(store), header_(header) {
  store_.scan(keys::get_tag_begin(keys::kSnapshotStateTag),
              keys::get_tag_end(keys::kSnapshotStateTag),
              [&](std::string_view key, std::string_view value) {
                auto& volume = volumes_[keys::KeyParser(key).read_integer<VolumeId>()];
                QFS_CHECK(volume.ParseFromArray(value.data(), value.size()));
                return true;
              });
}

SnapshotId SnapshotTable::find_stamp(VolumeId volume_id, SnapshotId cut_id) const {
  const auto found = volumes_.find(volume_id);
  if (found == volumes_.end()) return 0;
  const auto& snapshot_ids = found->second.snapshot_ids();
  const auto next = std::upper_bound(snapshot_ids.begin(), snapshot_ids.end(), cut_id);
  return next == snapshot_ids.begin() ? 0 : *(next - 1);
}

uint64_t SnapshotTable::get_preserved_bytes(VolumeId volume_id) const {
  const auto found = volumes_.find(volume_id);
  return found == volumes_.end() ? 0 : found->second.preserved_bytes();
}

bool SnapshotTable::is_awaiting_cut(VolumeId volume_id) const {
  const proto::SnapshotRound& round = header_.snapshot_round();
  return has_prepared_round() &&
         std::binary_search(round.volume_ids().begin(), round.volume_ids().end(), volume_id) &&
         std::ranges::count(round.failed_volume_ids(), volume_id) == 0;
}

proto::InitialSnapshotState SnapshotTable::make_initial_state() const {
  proto::InitialSnapshotState state;
  state.set_cut_id(header_.cut_id());
  for (const auto& [volume_id, volume] : volumes_) {
    for (const SnapshotId snapshot_id : volume.snapshot_ids()) {
      SnapshotKey{volume_id, snapshot_id}.copy_to_proto(*state.add_snapshots());
    }
  }
  return state;
}

void SnapshotTable::join_catalog(const proto::InitialSnapshotState& state) {
  if (!header_.is_joining_catalog()) return;
  header_.set_is_joining_catalog(false);
  header_.set_cut_id(state.cut_id());
  for (const auto& [volume_id, volume] : std::exchange(volumes_, {})) {
    dirty_volume_ids_.insert(volume_id);
  }
  for (const proto::SnapshotKey& key : state.snapshots()) {
    change_volume(key.volume_id()).add_snapshot_ids(key.snapshot_id());
  }
}

void SnapshotTable::prepare_round(const proto::SnapshotRound& round) {
  if (round.round_id() <= std::max(header_.cut_id(), header_.snapshot_round().round_id())) return;
  raise_cut_id(round.round_id() - 1);
  *header_.mutable_snapshot_round() = round;
}

void SnapshotTable::raise_cut_id(SnapshotId cut_id) {
  if (cut_id <= header_.cut_id()) return;
  const proto::SnapshotRound& round = header_.snapshot_round();
  if (has_prepared_round() && round.round_id() <= cut_id) {
    for (const VolumeId volume_id : round.volume_ids()) {
      change_volume(volume_id).add_snapshot_ids(round.round_id());
    }
  }
  header_.set_cut_id(cut_id);
}

void SnapshotTable::delete_snapshot(SnapshotKey key) {
  if (!has_snapshot(key)) return;
  proto::VolumeSnapshotState& volume = change_volume(key.volume_id);
  auto& snapshot_ids = *volume.mutable_snapshot_ids();
  const auto next =
      snapshot_ids.erase(std::find(snapshot_ids.begin(), snapshot_ids.end(), key.snapshot_id));
  // The next snapshot sees each row of this one that died later.
  const SnapshotId end_id = next == snapshot_ids.end() ? header_.cut_id() + 1 : *next;
  proto::DeletionCursor& cursor = *volume.add_deletion_cursors();
  cursor.set_begin_key(make_index_key(key.volume_id, key.snapshot_id));
  cursor.set_end_key(make_index_key(key.volume_id, end_id));
}

void SnapshotTable::fail_volume(VolumeId volume_id) {
  header_.mutable_snapshot_round()->add_failed_volume_ids(volume_id);
}

void SnapshotTable::count_preserved_extent(VolumeId volume_id, uint32_t length,
                                           int count_difference) {
  header_.set_preserved_extent_count(header_.preserved_extent_count() + count_difference);
  proto::VolumeSnapshotState& volume = change_volume(volume_id);
  volume.set_preserved_bytes(volume.preserved_bytes() + int64_t{count_difference} * length);
}

std::optional<VolumeId> SnapshotTable::find_deletion_volume() const {
  for (const auto& [volume_id, volume] : volumes_) {
    if (!volume.deletion_cursors().empty()) return volume_id;
  }
  return std::nullopt;
}

void SnapshotTable::advance_deletion(VolumeId volume_id, const std::string& begin_key) {
  proto::VolumeSnapshotState& volume = change_volume(volume_id);
  if (!begin_key.empty()) return volume.mutable_deletion_cursors(0)->set_begin_key(begin_key);
  volume.mutable_deletion_cursors()->DeleteSubrange(0, 1);
  if (volume.ByteSizeLong() == 0) volumes_.erase(volume_id);
}

void SnapshotTable::flush_cache() {
  for (const VolumeId volume_id : std::exchange(dirty_volume_ids_, {})) {
    const keys::FixedKey key(keys::kSnapshotStateTag, volume_id);
    if (const auto found = volumes_.find(volume_id); found != volumes_.end()) {
      store_.put_record(key, found->second);
    } else {
      store_.erase(key);
    }
  }
}

proto::VolumeSnapshotState& SnapshotTable::change_volume(VolumeId volume_id) {
  dirty_volume_ids_.insert(volume_id);
  return volumes_[volume_id];
}

}  // namespace quorumfs
