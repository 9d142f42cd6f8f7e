#include "metadata/snapshots/snapshot_queries.h"

#include "metadata/access/inode_acls.h"
#include "metadata/operations/request_validation.h"
#include "metadata/snapshots/snapshot_view.h"
#include "protocol/entry_name.h"

namespace quorumfs {
namespace {

using Request = proto::QuerySnapshotRequest;
using Response = proto::QuerySnapshotResponse;

// The rows of one partition as one snapshot sees them.
class SnapshotView {
 public:
  SnapshotView(const PartitionTables& tables, SnapshotKey key) : tables_(tables), key_(key) {}

  Result<void> look_up_entry(InodeId directory_id, const std::string& name,
                             Response& response) const {
    QFS_RETURN_IF_ERROR(validate_name(name));
    auto entry = find_snapshot_entry(tables_.store, key_.snapshot_id, directory_id, name);
    if (!entry) return make_entry_error(ErrorCode::kNotFound, directory_id, name, "does not exist");
    add_entry(std::move(*entry), response);
    return {};
  }

  void read_directory(InodeId directory_id, const std::string& start_after, TimeSlice time_slice,
                      Response& response) const {
    EntryVersionPage page = read_entry_versions(
        tables_.store, directory_id, start_after, kMaxPageLength, std::move(time_slice),
        [&](InodeId, RowLifetime lifetime) { return lifetime.contains(key_.snapshot_id); });
    for (auto& version : page.versions) add_entry(std::move(*version.mutable_entry()), response);
    if (!page.resume_name.empty()) response.set_resume_name(page.resume_name);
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
  void add_entry(proto::DirectoryEntry entry, Response& response) const {
    if (get_inode_partition(entry.inode_id()) == tables_.partition_id) {
      if (const auto inode = find_snapshot_inode(tables_, key_, entry.inode_id())) {
        *entry.mutable_attributes() = export_attributes(*inode);
      }
    }
    *response.add_entries() = std::move(entry);
  }

  const PartitionTables& tables_;
  SnapshotKey key_;
};

// `key` is that of a preserved row or of an index row.
void check_preserved_row(const PartitionTables& tables, std::string_view key,
                         std::string_view value, proto::ScanPreservedRowsResponse& page) {
  const bool is_index_row = key.starts_with(keys::kPreservedIndexTag);
  const PreservedRow row = (is_index_row ? parse_index_row : parse_preserved_row)(key, value);
  const auto [volume_id, birth_id, death_id] = row.lifetime;
  const bool marks_directory =
      row.key.starts_with(keys::kEntryTag) && keys::get_key_name(row.key).empty();
  if (!marks_directory &&
      !tables.store.get_view(is_index_row ? make_preserved_key(row.key, death_id)
                                          : make_index_key(volume_id, death_id, row.key))) {
    page.add_unmatched_keys(std::string(key));
  }
  if (is_index_row) return;
  const auto volume = tables.snapshots.get_volumes().find(volume_id);
  if (!tables.snapshots.is_visible(row.lifetime) &&
      (volume == tables.snapshots.get_volumes().end() ||
       volume->second.deletion_cursors().empty())) {
    page.add_leaked_keys(std::string(key));
  }
  if (!row.key.starts_with(keys::kExtentTag)) return;
  const PreservedExtent preserved = PreservedExtent::from_row(row);
  proto::FileExtent& extent = *page.add_extents();
  extent.set_inode_id(preserved.layer.inode_id);
  preserved.extent.copy_to_proto(*extent.mutable_extent());
}

}  // namespace

Result<Response> query_snapshot(const PartitionTables& tables, const Request& request,
                                TimeSlice time_slice) {
  const SnapshotKey key = SnapshotKey::from_proto(request.snapshot());
  const InodeId inode_id = request.inode_id();
  QFS_RETURN_IF_ERROR(validate_partition(inode_id, tables.partition_id));
  QFS_RETURN_IF_ERROR(check_snapshot_exists(tables, key));
  const SnapshotView view(tables, key);
  const std::optional<proto::InodeRecord> inode = find_snapshot_inode(tables, key, inode_id);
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
    view.read_directory(inode_id, request.start_after_name(), std::move(time_slice), response);
  } else if (request.has_extents()) {
    QFS_RETURN_IF_ERROR(check_regular_file(*inode));
    const uint64_t offset = std::min(request.extents().offset(), kMaxFileSize);
    const Range range{offset, offset + std::min(request.extents().length(), kMaxFileSize - offset)};
    response.set_end_offset(tables.extent_map.read_snapshot_range(*inode, key.snapshot_id, range,
                                                                  request.extents().min_birth_id(),
                                                                  *response.mutable_extents()));
  } else if (request.has_extended_attributes()) {
    if (inode->extended_attribute_count() > 0) view.read_extended_attributes(inode_id, response);
    for (const auto& [name, value] : list_acl_attributes(inode->attributes())) {
      proto::ExtendedAttribute& attribute = *response.add_extended_attributes();
      attribute.set_name(name);
      attribute.set_value(value);
    }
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
    if (record.state() < proto::SnapshotRecord::LISTED)
      list.set_unfinished_count(list.unfinished_count() + 1);
  }
  return list;
}

proto::ScanPreservedRowsResponse check_preserved_rows(
    const PartitionTables& tables, const proto::ScanPreservedRowsRequest& request) {
  proto::ScanPreservedRowsResponse page;
  uint32_t row_count = 0;
  const auto visit_row = [&](std::string_view key, std::string_view value) {
    if (++row_count > kMaxPageLength) {
      page.set_resume_key(std::string(key));
      return false;
    }
    check_preserved_row(tables, key, value, page);
    return true;
  };
  for (const char tag : {keys::kPreservedIndexTag, keys::kPreservedRowTag}) {
    const std::string begin = std::max(request.start_key(), keys::get_tag_begin(tag));
    if (page.resume_key().empty() && begin < keys::get_tag_end(tag)) {
      tables.store.scan(begin, keys::get_tag_end(tag), visit_row);
    }
  }
  return page;
}

}  // namespace quorumfs
