#include "metadata/snapshots/comparison_queries.h"

#include <algorithm>

#include "metadata/operations/request_validation.h"
#include "metadata/state/directory_id_codec.h"
#include "protocol/snapshot_diff_methods.h"

namespace quorumfs {
namespace {

using Request = proto::CompareSnapshotsRequest;
using Response = proto::CompareSnapshotsResponse;
using Comparison = proto::InodeComparison;

// Most of these rows add nothing to the response.
constexpr uint32_t kMaxScannedRowCount = 4 * kMaxPageLength;

void list_changed_inodes(const GroupStore& store, const Request& request,
                         const TimeSlice& time_slice, Response& response) {
  const VolumeId volume_id = request.volume_id();
  uint32_t row_count = 0;
  const auto count_row = [&](std::string_view key) {
    ++row_count;
    if (row_count == 1 || (row_count <= kMaxScannedRowCount && !time_slice.has_ended()))
      return true;
    response.set_resume_key(std::string(key));
    return false;
  };
  auto& inode_ids = *response.mutable_changed_inode_ids();
  const auto add_inode = [&](std::string_view key, std::string_view value) {
    if (!count_row(key)) return false;
    const PreservedRow row = parse_index_row(key, value);
    // The inode of an extent has a row too.
    if (row.key.starts_with(keys::kExtentTag)) {
      response.set_resume_key(
          make_index_key(volume_id, row.lifetime.death_id, keys::get_tag_end(keys::kExtentTag)));
      return false;
    }
    const auto inode_id = keys::KeyParser(row.key).read_integer<InodeId>();
    if (row.lifetime.contains(request.old_snapshot_id()) &&
        (inode_ids.empty() || *inode_ids.rbegin() != inode_id)) {
      inode_ids.Add(inode_id);
    }
    return true;
  };
  const std::string begin = std::max(make_index_key(volume_id, request.old_snapshot_id()),
                                     request.changed_inodes().start_key());
  const std::string end = make_index_key(volume_id, request.new_snapshot_id());
  if (begin < end) store.scan_interruptibly(begin, end, add_inode, count_row);
}

// Includes the versions that only the snapshots between the old and the new one see.
void list_lifetimes(const PartitionTables& tables, const Request& request, Comparison& comparison) {
  const auto add_lifetime = [&](const proto::InodeRecord& inode, SnapshotId death_id) {
    if (inode.attributes().volume_id() != request.volume_id()) return;
    proto::InodeLifetime& lifetime = *comparison.add_lifetimes();
    lifetime.set_birth_id(inode.birth_id());
    lifetime.set_death_id(death_id);
    lifetime.set_file_type(inode.attributes().mode() & S_IFMT);
  };
  proto::InodeRecord buffer;
  if (const auto* inode = tables.inodes.find_inode(comparison.inode_id(), buffer)) {
    add_lifetime(*inode, UINT64_MAX);
    if (inode->birth_id() < request.old_snapshot_id()) return;
  }
  const keys::FixedKey key(keys::kInodeTag, comparison.inode_id());
  scan_preserved_rows(tables.store, make_preserved_key(key, request.old_snapshot_id()),
                      make_preserved_key(key, UINT64_MAX), [&](const PreservedRow& row) {
                        add_lifetime(parse_preserved_inode(row), row.lifetime.death_id);
                        return row.lifetime.death_id < request.new_snapshot_id();
                      });
}

void list_entry_versions(const PartitionTables& tables, const Request& request,
                         TimeSlice time_slice, Response& response) {
  const proto::EntryVersionQuery& query = request.entries();
  Comparison directory;
  directory.set_inode_id(query.directory_id());
  list_lifetimes(tables, request, directory);
  if (directory.lifetimes().empty()) return;
  const auto is_selected = [&](InodeId inode_id, RowLifetime lifetime) {
    if (query.lists_all()) {
      return lifetime.birth_id < request.new_snapshot_id() &&
             lifetime.death_id >= request.old_snapshot_id();
    }
    const bool is_in_old = lifetime.contains(request.old_snapshot_id());
    return is_in_old != lifetime.contains(request.new_snapshot_id()) ||
           (is_in_old && std::ranges::binary_search(query.inode_ids(), inode_id));
  };
  EntryVersionPage page =
      read_entry_versions(tables.store, query.directory_id(), query.start_key(),
                          kMaxScannedRowCount, std::move(time_slice), is_selected);
  for (proto::EntryVersion& version : page.versions) *response.add_entries() = std::move(version);
  response.set_resume_key(page.resume_name);
}

std::string encode_compared_attributes(proto::InodeAttributes attributes) {
  attributes.clear_link_count();
  attributes.clear_parent_id();
  attributes.clear_ctime_ns();
  attributes.clear_version();
  attributes.clear_rewrite_version();
  attributes.clear_allocated_bytes();
  return attributes.SerializeAsString();
}

Comparison::Difference find_difference(const proto::InodeRecord& old_inode,
                                       const proto::InodeRecord& new_inode) {
  if (old_inode.extended_attribute_birth_id() != new_inode.extended_attribute_birth_id() ||
      encode_compared_attributes(old_inode.attributes()) !=
          encode_compared_attributes(new_inode.attributes())) {
    return Comparison::ATTRIBUTES;
  }
  return old_inode.attributes().version() == new_inode.attributes().version() ? Comparison::NONE
                                                                              : Comparison::EXTENTS;
}

void compare_inode(const PartitionTables& tables, const Request& request, Comparison& comparison) {
  const auto find_inode = [&](SnapshotId snapshot_id) {
    return find_snapshot_inode(tables, {request.volume_id(), snapshot_id}, comparison.inode_id());
  };
  const std::optional<proto::InodeRecord> old_inode = find_inode(request.old_snapshot_id());
  const std::optional<proto::InodeRecord> new_inode = find_inode(request.new_snapshot_id());
  comparison.set_is_in_old(old_inode.has_value());
  comparison.set_is_in_new(new_inode.has_value());
  if (old_inode) comparison.set_file_type(old_inode->attributes().mode() & S_IFMT);
  if (!new_inode) return;
  const proto::InodeAttributes& attributes = new_inode->attributes();
  comparison.set_file_type(attributes.mode() & S_IFMT);
  if (old_inode) comparison.set_difference(find_difference(*old_inode, *new_inode));
  if (is_directory(*new_inode)) {
    comparison.set_link_count(1);
    comparison.add_directory_ids(attributes.parent_id());
  } else {
    comparison.set_link_count(attributes.link_count());
    for (const uint64_t value : new_inode->directory_ids())
      comparison.add_directory_ids(decode_directory_id(value, comparison.inode_id()));
  }
}

}  // namespace

Result<Response> answer_comparison_query(const PartitionTables& tables, const Request& request,
                                         TimeSlice time_slice) {
  for (const SnapshotId snapshot_id : {request.old_snapshot_id(), request.new_snapshot_id()}) {
    QFS_RETURN_IF_ERROR(check_snapshot_exists(tables, {request.volume_id(), snapshot_id}));
  }
  Response response;
  if (request.has_changed_inodes()) {
    list_changed_inodes(tables.store, request, time_slice, response);
  } else if (request.has_entries()) {
    QFS_RETURN_IF_ERROR(validate_partition(request.entries().directory_id(), tables.partition_id));
    list_entry_versions(tables, request, std::move(time_slice), response);
  }
  QFS_RETURN_IF_ERROR(validate_list_length("inode_ids", request.inodes().inode_ids_size(),
                                           kMaxInodeComparisonCount));
  for (const InodeId inode_id : request.inodes().inode_ids()) {
    QFS_RETURN_IF_ERROR(validate_partition(inode_id, tables.partition_id));
    Comparison& comparison = *response.add_inodes();
    comparison.set_inode_id(inode_id);
    (request.inodes().lists_lifetimes() ? list_lifetimes : compare_inode)(tables, request,
                                                                          comparison);
  }
  return response;
}

}  // namespace quorumfs
