#include "metadata/snapshots/snapshot_operations.h"

#include "metadata/state/command_codec.h"

namespace quorumfs {
namespace {

using Command = proto::SnapshotCommand;

// Part of the replicated logic.
constexpr int kErasureBatchLength = 256;

void erase_unused_row(PartitionTables& tables, std::string_view live_key, RowLifetime lifetime) {
  if (!live_key.starts_with(keys::kExtentTag)) {
    return erase_preserved_row(tables.store, live_key, lifetime);
  }
  const std::string key = make_preserved_key(live_key, lifetime.death_id);
  if (const std::optional<std::string> value = tables.store.get(key)) {
    tables.extents.erase_preserved_extent(
        PreservedExtent::from_row(parse_preserved_row(key, *value)));
  }
}

void erase_unused_rows(PartitionTables& tables) {
  const std::optional<VolumeId> volume_id = tables.snapshots.find_deletion_volume();
  if (!volume_id) return;
  const auto& cursor = tables.snapshots.get_volumes().at(*volume_id).deletion_cursors(0);
  std::vector<std::pair<std::string, RowLifetime>> unused_rows;
  std::string next_key;
  int row_count = 0;
  tables.store.scan(cursor.begin_key(), cursor.end_key(),
                    [&](std::string_view key, std::string_view value) {
                      if (++row_count > kErasureBatchLength) {
                        next_key = key;
                        return false;
                      }
                      const PreservedRow row = parse_index_row(key, value);
                      if (!tables.snapshots.is_visible(row.lifetime)) {
                        unused_rows.emplace_back(row.key, row.lifetime);
                      }
                      return true;
                    });
  for (const auto& [key, lifetime] : unused_rows) erase_unused_row(tables, key, lifetime);
  tables.snapshots.advance_deletion(*volume_id, next_key);
}

void raise_partition_count(proto::PartitionHeader& header, uint32_t partition_count) {
  header.set_catalog_partition_count(std::max(header.catalog_partition_count(), partition_count));
}

void update_state(SnapshotTable& snapshots, const proto::UpdateSnapshotStateRequest& request) {
  if (request.has_initial_state()) snapshots.join_catalog(request.initial_state());
  snapshots.raise_cut_id(request.cut_id());
  snapshots.prepare_round(request.prepared_round());
  for (const proto::SnapshotKey& key : request.deleted_snapshots()) {
    snapshots.delete_snapshot(SnapshotKey::from_proto(key));
  }
}

Result<void> check_volume_allows_change(const PartitionTables& tables,
                                        const proto::ChangeSnapshotsRequest& request) {
  if (!request.has_create_snapshot() && !request.has_set_schedule()) return {};
  // A prepared deletion or conversion has found no snapshots.
  if (tables.key_locks.find_lock(keys::get_tag_begin(keys::kCatalogTag)) != nullptr) {
    return make_error(ErrorCode::kWouldBlock, "a transaction is changing a volume");
  }
  const auto& volumes = tables.catalog.get_records();
  if (!volumes.contains(request.volume_id())) {
    return make_error(ErrorCode::kNotFound, "volume_id={} does not exist", request.volume_id());
  }
  for (const auto& [volume_id, volume] : volumes) {
    if (request.has_create_snapshot() && volume.is_converting() &&
        (volume_id == request.volume_id() || volume.parent_volume_id() == request.volume_id())) {
      return make_error(ErrorCode::kBusy, "the conversion of volume_id={} is unfinished",
                        volume_id);
    }
  }
  return {};
}

void mark_damaged(PartitionTables& tables, const proto::SnapshotKeyList& list, int64_t time_ns) {
  for (const proto::SnapshotKey& key : list.keys()) {
    tables.snapshot_catalog.mark_damaged(SnapshotKey::from_proto(key), time_ns);
  }
}

}  // namespace

std::string apply_snapshot_command(PartitionTables& tables, const Command& command,
                                   int64_t time_ns) {
  if (const Result<void> is_active = tables.check_feature(kVolumesFeature); !is_active) {
    return encode_failure(is_active.error());
  }
  SnapshotCatalog& catalog = tables.snapshot_catalog;
  switch (command.command_case()) {
    case Command::kUpdateState:
      update_state(tables.snapshots, command.update_state());
      break;
    case Command::kEraseUnusedRows:
      erase_unused_rows(tables);
      break;
    case Command::kChangeCatalog:
      return encode_result(
          check_volume_allows_change(tables, command.change_catalog()).and_then([&] {
            return catalog.apply_change(command.change_catalog(),
                                        tables.has_feature(kCorrectionsFeature));
          }));
    case Command::kStartRound:
      // A fence before the finalization has not raised the cut id.
      catalog.start_round(std::max(tables.header.cut_id(), tables.header.generation_floor()) + 1,
                          time_ns);
      tables.snapshots.prepare_round(catalog.get_active_round());
      break;
    case Command::kFinishRound:
      tables.snapshots.raise_cut_id(command.finish_round().round().round_id());
      catalog.finish_round(command.finish_round());
      break;
    case Command::kEraseRecords:
      for (const proto::SnapshotKey& key : command.erase_records().keys()) {
        catalog.erase_record(SnapshotKey::from_proto(key));
      }
      break;
    case Command::kMarkDamaged:
      mark_damaged(tables, command.mark_damaged(), time_ns);
      break;
    case Command::kRaisePartitionCount:
      raise_partition_count(tables.header, command.raise_partition_count());
      break;
    default:
      exit_on_unsupported_format(tables.partition_id, "a snapshot command is unknown");
  }
  return encode_success(proto::Empty());
}

std::optional<VolumeId> find_unchecked_volume(const PartitionTables& tables,
                                              const proto::PartitionCommand& command) {
  const proto::MutationRequest& request = command.mutation();
  if (tables.partition_id == kCatalogPartitionId || request.has_abort_mutation() ||
      request.has_set_file_lock() ||
      command.checked_cut_id() == tables.header.snapshot_round().round_id()) {
    return std::nullopt;
  }
  proto::InodeRecord buffer;
  const proto::InodeRecord* inode = tables.inodes.find_inode(get_routing_inode(request), buffer);
  if (inode == nullptr || !tables.snapshots.is_awaiting_cut(inode->attributes().volume_id())) {
    return std::nullopt;
  }
  return inode->attributes().volume_id();
}

Result<void> admit_mutation_to_round(PartitionTables& tables,
                                     const proto::PartitionCommand& command) {
  const std::optional<VolumeId> volume_id = find_unchecked_volume(tables, command);
  if (!volume_id) return {};
  if (!command.skips_cut_check()) {
    return make_error(ErrorCode::kConflict, "a snapshot of volume_id={} is being taken",
                      *volume_id);
  }
  tables.snapshots.fail_volume(*volume_id);
  return {};
}

Result<void> check_snapshots_allow_change(const PartitionTables& tables,
                                          const proto::MutationRequest& request,
                                          const proto::CatalogChange& change) {
  const bool starts_conversion =
      request.has_convert_entry() && !tables.catalog.get_records().contains(change.volume_id());
  if (!starts_conversion && !change.erases_record()) return {};
  const int snapshot_count = tables.snapshot_catalog.count_snapshots(
      starts_conversion ? change.parent_volume_id() : change.volume_id());
  if (snapshot_count == 0) return {};
  return make_error(ErrorCode::kBusy, "the {}volume has {} snapshots",
                    starts_conversion ? "enclosing " : "", snapshot_count);
}

void fence_snapshot_rounds(PartitionTables& tables, uint32_t allocatable_partition_count) {
  if (!tables.has_feature(kVolumesFeature)) return;
  tables.header.clear_snapshot_round();
  if (tables.partition_id == kCatalogPartitionId) {
    tables.snapshots.raise_cut_id(tables.header.generation_floor());
    raise_partition_count(tables.header, allocatable_partition_count);
  } else if (allocatable_partition_count != 0) {
    // An allocatable partition must not copy the ids of snapshots whose rows it has lost.
    tables.header.set_is_joining_catalog(tables.partition_id >= allocatable_partition_count);
  }
}

}  // namespace quorumfs
