#include "metadata/snapshots/snapshot_queries.h"

#include "metadata/operations/request_validation.h"
#include "protocol/entry_name.h"

namespace quorumfs {
namespace {

using Request = proto::QuerySnapshotRequest;
using Response = proto::QuerySnapshotResponse;

template <typename Record>
Record parse_value(std::string_view value) {
  Record record;
  QFS_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())));
  return record;
}

// The rows of one partition as one snapshot sees them.
class SnapshotView {
 public:
  SnapshotView(const PartitionTables& tables, SnapshotKey key) : tables_(tables), key_(key) {}

  std::optional<proto::InodeRecord> find_inode(InodeId inode_id) const {
    std::optional<proto::InodeRecord> inode;
    proto::InodeRecord buffer;
    const proto::InodeRecord* live_inode = tables_.inodes.find_inode(inode_id, buffer);
    if (live_inode != nullptr && live_inode->birth_id() < key_.snapshot_id) {
      inode = *live_inode;
    } else {
      inode = find_preserved<proto::InodeRecord>(keys::FixedKey(keys::kInodeTag, inode_id));
    }
    if (inode && inode->attributes().volume_id() != key_.volume_id) inode.reset();
    return inode;
  }

  Result<void> look_up_entry(InodeId directory_id, const std::string& name,
                             Response& response) const {
    QFS_RETURN_IF_ERROR(validate_name(name));
    const std::string key = keys::make_entry_key(directory_id, name);
    std::optional<proto::DirectoryEntry> entry(std::in_place);
    if (!tables_.store.get_record(key, *entry) || entry->birth_id() >= key_.snapshot_id) {
      entry = find_preserved<proto::DirectoryEntry>(key);
    }
    if (!entry) return make_entry_error(ErrorCode::kNotFound, directory_id, name, "does not exist");
    add_entry(name, std::move(*entry), response);
    return {};
  }

  // The page ends at the lower of the names at which the two scans reach their row limit.
  void read_directory(InodeId directory_id, const std::string& start_after,
                      Response& response) const {
    const std::string begin = keys::make_entry_key(directory_id, start_after) + '\1';
    std::string end = get_prefix_end(keys::make_entry_key(directory_id));
    std::map<std::string, proto::DirectoryEntry> entries;
    uint32_t row_count = 0;
    const auto end_page_after = [&](std::string_view key) {
      response.set_resume_name(std::string(keys::get_key_name(key)));
      end = std::string(key) + '\1';
    };
    tables_.store.scan(begin, std::string(end), [&](std::string_view key, std::string_view value) {
      auto entry = parse_value<proto::DirectoryEntry>(value);
      if (entry.birth_id() < key_.snapshot_id) entries.emplace(key, std::move(entry));
      if (++row_count == kMaxPageLength) end_page_after(key);
      return row_count < kMaxPageLength;
    });
    row_count = 0;
    scan_preserved_rows(tables_.store, make_preserved_prefix(begin), make_preserved_prefix(end),
                        [&](const PreservedRow& row) {
                          if (row.key >= end) return false;
                          if (row.lifetime.contains(key_.snapshot_id)) {
                            entries.emplace(row.key, parse_value<proto::DirectoryEntry>(row.value));
                          }
                          if (++row_count == kMaxPageLength) end_page_after(row.key);
                          return true;
                        });
    for (auto& [key, entry] : entries) {
      if (key < end) add_entry(keys::get_key_name(key), std::move(entry), response);
    }
  }

  void read_extended_attributes(InodeId inode_id, Response& response) const {
    const auto add_attribute = [&](std::string_view key, std::string_view value) {
      proto::ExtendedAttribute& attribute = *response.add_extended_attributes();
      attribute.set_name(std::string(keys::get_key_name(key)));
      attribute.set_value(std::string(value));
      return true;
    };
    const std::string prefix = keys::make_extended_attribute_key(inode_id);
    proto::InodeRecord buffer;
    const proto::InodeRecord* live_inode = tables_.inodes.find_inode(inode_id, buffer);
    if (live_inode != nullptr && live_inode->extended_attribute_birth_id() < key_.snapshot_id) {
      return tables_.store.scan(prefix, get_prefix_end(prefix), add_attribute);
    }
    const std::string begin = make_preserved_prefix(prefix);
    scan_preserved_rows(tables_.store, begin, get_prefix_end(begin), [&](const PreservedRow& row) {
      return !row.lifetime.contains(key_.snapshot_id) || add_attribute(row.key, row.value);
    });
  }

 private:
  // The lifetimes of one key's versions do not overlap, so only the first that died after the
  // snapshot can be visible.
  template <typename Record>
  std::optional<Record> find_preserved(std::string_view live_key) const {
    std::optional<Record> record;
    scan_preserved_rows(tables_.store, make_preserved_key(live_key, key_.snapshot_id),
                        make_preserved_key(live_key, UINT64_MAX), [&](const PreservedRow& row) {
                          if (row.lifetime.contains(key_.snapshot_id)) {
                            record = parse_value<Record>(row.value);
                          }
                          return false;
                        });
    return record;
  }

  void add_entry(std::string_view name, proto::DirectoryEntry entry, Response& response) const {
    entry.set_name(std::string(name));
    if (get_inode_partition(entry.inode_id()) == tables_.partition_id) {
      if (const auto inode = find_inode(entry.inode_id())) {
        *entry.mutable_attributes() = export_attributes(*inode);
      }
    }
    *response.add_entries() = std::move(entry);
  }

  const PartitionTables& tables_;
  SnapshotKey key_;
};

}  // namespace

Result<Response> query_snapshot(const PartitionTables& tables, const Request& request) {
  const SnapshotKey key = SnapshotKey::from_proto(request.snapshot());
  const InodeId inode_id = request.inode_id();
  QFS_RETURN_IF_ERROR(validate_partition(inode_id, tables.partition_id));
  if (!tables.snapshots.has_snapshot(key)) {
    return make_error(ErrorCode::kFileGone, "snapshot_id={} was deleted or lost in partition {}",
                      key.snapshot_id, tables.partition_id);
  }
  const SnapshotView view(tables, key);
  const std::optional<proto::InodeRecord> inode = view.find_inode(inode_id);
  if (!inode) {
    return make_error(ErrorCode::kNotFound, "snapshot_id={} does not have inode_id={}",
                      key.snapshot_id, inode_id);
  }
  Response response;
  *response.mutable_attributes() = export_attributes(*inode);
  if (request.has_entry_name()) {
    QFS_RETURN_IF_ERROR(check_directory(&*inode, inode_id));
    QFS_RETURN_IF_ERROR(view.look_up_entry(inode_id, request.entry_name(), response));
  } else if (request.has_start_after_name()) {
    QFS_RETURN_IF_ERROR(check_directory(&*inode, inode_id));
    view.read_directory(inode_id, request.start_after_name(), response);
  } else if (request.has_extents()) {
    QFS_RETURN_IF_ERROR(check_regular_file(*inode));
    const uint64_t offset = std::min(request.extents().offset(), kMaxFileSize);
    const Range range{offset, offset + std::min(request.extents().length(), kMaxFileSize - offset)};
    response.set_end_offset(tables.extent_map.read_snapshot_range(*inode, key.snapshot_id, range,
                                                                  *response.mutable_extents()));
  } else if (request.has_extended_attributes() && inode->extended_attribute_count() > 0) {
    view.read_extended_attributes(inode_id, response);
  }
  return response;
}

proto::SnapshotList list_finished_snapshots(const PartitionTables& tables,
                                            const proto::ListSnapshotsRequest& request) {
  const proto::SnapshotList& stored_list = tables.snapshot_catalog.get_list(request.volume_id());
  proto::SnapshotList list;
  list.set_volume_id(request.volume_id());
  *list.mutable_schedule() = stored_list.schedule();
  for (const proto::SnapshotRecord& record : stored_list.snapshots()) {
    if (record.state() == proto::SnapshotRecord::LISTED) *list.add_snapshots() = record;
  }
  return list;
}

proto::ScanPreservedExtentsResponse scan_preserved_extents(
    const PartitionTables& tables, const proto::ScanPreservedExtentsRequest& request) {
  const std::string prefix = make_preserved_prefix(keys::get_tag_begin(keys::kExtentTag));
  proto::ScanPreservedExtentsResponse page;
  tables.store.scan(prefix + request.start_key(), get_prefix_end(prefix),
                    [&](std::string_view key, std::string_view value) {
                      if (page.extents_size() == kMaxExtentPageLength) {
                        page.set_resume_key(std::string(key.substr(prefix.size())));
                        return false;
                      }
                      const auto preserved =
                          PreservedExtent::from_row(parse_preserved_row(key, value));
                      proto::FileExtent& row = *page.add_extents();
                      row.set_inode_id(preserved.layer.inode_id);
                      preserved.extent.copy_to_proto(*row.mutable_extent());
                      return true;
                    });
  return page;
}

}  // namespace quorumfs
