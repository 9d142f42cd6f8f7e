#include "metadata/snapshots/snapshot_view.h"

#include <algorithm>

namespace quorumfs {
namespace {

template <typename Record>
Record parse_value(std::string_view value) {
  Record record;
  QFS_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())));
  return record;
}

// The lifetimes of one key's versions do not overlap, so only the first that died after the
// snapshot can be visible.
void visit_preserved_version(const GroupStore& store, SnapshotId snapshot_id,
                             std::string_view live_key,
                             absl::FunctionRef<void(const PreservedRow&)> visitor) {
  scan_preserved_rows(store, make_preserved_key(live_key, snapshot_id),
                      make_preserved_key(live_key, UINT64_MAX), [&](const PreservedRow& row) {
                        if (row.lifetime.contains(snapshot_id)) visitor(row);
                        return false;
                      });
}

}  // namespace

Result<void> check_snapshot_exists(const PartitionTables& tables, SnapshotKey snapshot) {
  if (tables.snapshots.has_snapshot(snapshot)) return {};
  return make_error(ErrorCode::kFileGone, "snapshot_id={} was deleted or lost in partition {}",
                    snapshot.snapshot_id, tables.partition_id);
}

proto::InodeRecord parse_preserved_inode(const PreservedRow& row) {
  return parse_value<proto::InodeRecord>(row.value);
}

std::optional<proto::InodeRecord> find_snapshot_inode(const PartitionTables& tables,
                                                      SnapshotKey snapshot, InodeId inode_id) {
  std::optional<proto::InodeRecord> inode;
  proto::InodeRecord buffer;
  const proto::InodeRecord* live_inode = tables.inodes.find_inode(inode_id, buffer);
  if (live_inode != nullptr && live_inode->birth_id() < snapshot.snapshot_id) {
    inode = *live_inode;
  } else {
    visit_preserved_version(tables.store, snapshot.snapshot_id,
                            keys::FixedKey(keys::kInodeTag, inode_id),
                            [&](const PreservedRow& row) { inode = parse_preserved_inode(row); });
  }
  if (inode && inode->attributes().volume_id() != snapshot.volume_id) inode.reset();
  return inode;
}

std::optional<proto::DirectoryEntry> find_snapshot_entry(const GroupStore& store,
                                                         SnapshotId snapshot_id,
                                                         InodeId directory_id,
                                                         const std::string& name) {
  const std::string key = keys::make_entry_key(directory_id, name);
  std::optional<proto::DirectoryEntry> entry(std::in_place);
  if (!store.get_record(key, *entry) || entry->birth_id() >= snapshot_id) {
    entry.reset();
    visit_preserved_version(store, snapshot_id, key, [&](const PreservedRow& row) {
      entry = parse_value<proto::DirectoryEntry>(row.value);
    });
  }
  if (entry) entry->set_name(name);
  return entry;
}

// The page ends at the lower of the names at which the two scans reach a limit.
EntryVersionPage read_entry_versions(const GroupStore& store, InodeId directory_id,
                                     const std::string& start_after, uint32_t row_limit,
                                     TimeSlice time_slice, EntryVersionFilter filter) {
  EntryVersionPage page;
  const auto is_in_page = [&](std::string_view name) {
    return page.resume_name.empty() || name <= page.resume_name;
  };
  const std::string live_prefix = keys::make_entry_key(directory_id);
  for (const bool is_preserved : {true, false}) {
    const std::string prefix = is_preserved ? make_preserved_prefix(live_prefix) : live_prefix;
    const auto get_name = [&](std::string_view key) {
      key.remove_prefix(prefix.size());
      return key.substr(0, key.find('\0'));
    };
    uint32_t row_count = 0;
    const auto count_row = [&](std::string_view key) {
      if (!key.starts_with(prefix) || !is_in_page(get_name(key))) return false;
      if (++row_count >= row_limit || time_slice.has_ended()) page.resume_name = get_name(key);
      return true;
    };
    const auto add_version = [&](std::string_view key, std::string_view value) {
      if (!count_row(key)) return false;
      PreservedRow row = is_preserved ? parse_preserved_row(key, value) : PreservedRow{key, value};
      auto entry = parse_value<proto::DirectoryEntry>(row.value);
      row.lifetime.birth_id = entry.birth_id();
      if (!filter(entry.inode_id(), row.lifetime)) return true;
      entry.set_name(std::string(get_name(key)));
      *page.versions.emplace_back().mutable_entry() = std::move(entry);
      page.versions.back().set_death_id(row.lifetime.death_id);
      return true;
    };
    store.scan_interruptibly(prefix + start_after + '\1', get_prefix_end(prefix), add_version,
                             count_row);
    if (time_slice.has_ended()) time_slice.renew();
  }
  std::erase_if(page.versions,
                [&](const auto& version) { return !is_in_page(version.entry().name()); });
  std::ranges::sort(page.versions, {}, [](const auto& version) -> const std::string& {
    return version.entry().name();
  });
  return page;
}

}  // namespace quorumfs
