#include "client/snapshots/snapshot_reader.h"

#include <absl/strings/str_split.h>

#include "client/attribute_conversion.h"
#include "client/data/data_path.h"
#include "client/data/read_deadline.h"
#include "client/file_reader.h"
#include "client/metadata_session.h"
#include "client/path_resolution.h"
#include "common/stripe_geometry.h"
#include "protocol/file_extent.h"

namespace quorumfs {
namespace {

using Request = proto::QuerySnapshotRequest;
using Response = proto::QuerySnapshotResponse;

constexpr Duration kRestartDelay = 10ms;

FileAttributes to_snapshot_attributes(const proto::InodeAttributes& stored_attributes) {
  FileAttributes attributes = to_file_attributes(stored_attributes);
  // A link count can lack a transaction that was concurrent with the cut.
  attributes.link_count = attributes.is_directory() ? 1 : std::max(attributes.link_count, 1U);
  return attributes;
}

DirectoryEntry to_snapshot_entry(const proto::DirectoryEntry& stored_entry) {
  DirectoryEntry entry{stored_entry.name(), stored_entry.inode_id(), stored_entry.file_type()};
  entry.is_volume_root = stored_entry.is_volume_root();
  if (stored_entry.has_attributes())
    entry.attributes = to_snapshot_attributes(stored_entry.attributes());
  return entry;
}

}  // namespace

Task<Result<Response>> SnapshotReader::send_query(SnapshotInode inode, Request request) const {
  if (inode.is_nested_volume) {
    if (request.has_extents())
      co_return make_error(ErrorCode::kIsDirectory, "inode_id={} is a volume", inode.inode_id);
    Response response;
    response.mutable_attributes()->set_inode_id(inode.inode_id);
    response.mutable_attributes()->set_volume_id(inode.inode_id);
    response.mutable_attributes()->set_mode(S_IFDIR | 0755);
    co_return response;
  }
  inode.snapshot.copy_to_proto(*request.mutable_snapshot());
  request.set_inode_id(inode.inode_id);
  co_return co_await client_.get_metadata_session().send_renewal(
      get_inode_partition(inode.inode_id), kQuerySnapshot, std::move(request),
      client_.get_operation_deadline(), {.prefers_any_replica = true});
}

Task<Result<FileAttributes>> SnapshotReader::get_attributes(SnapshotInode inode) const {
  QFS_CO_ASSIGN_OR_RETURN(const Response response, co_await send_query(inode, {}));
  co_return to_snapshot_attributes(response.attributes());
}

Task<Result<DirectoryEntry>> SnapshotReader::look_up_entry(SnapshotInode directory,
                                                           std::string name) const {
  Request request;
  request.set_entry_name(std::move(name));
  QFS_CO_ASSIGN_OR_RETURN(const Response response, co_await send_query(directory, request));
  if (response.entries().empty()) {
    co_return make_error(ErrorCode::kNotFound, "a snapshot has no entries of a nested volume");
  }
  DirectoryEntry entry = to_snapshot_entry(response.entries(0));
  if (!entry.attributes) {
    QFS_CO_ASSIGN_OR_RETURN(entry.attributes, co_await get_attributes(directory.get_child(entry)));
  }
  co_return entry;
}

Task<Result<SnapshotInode>> SnapshotReader::resolve_path(SnapshotKey snapshot,
                                                         std::string path) const {
  SnapshotInode inode{snapshot, get_volume_root_id(snapshot.volume_id)};
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& name : names) {
    if (name == ".") continue;
    QFS_CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                            add_path_to_error(path, co_await look_up_entry(inode, name)));
    inode = inode.get_child(entry);
  }
  co_return inode;
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotReader::read_directory(
    SnapshotInode directory, std::string start_after) const {
  Request request;
  request.set_start_after_name(std::move(start_after));
  std::vector<DirectoryEntry> entries;
  while (true) {
    QFS_CO_ASSIGN_OR_RETURN(const Response page, co_await send_query(directory, request));
    for (const auto& entry : page.entries()) entries.push_back(to_snapshot_entry(entry));
    if (!entries.empty() || !page.has_resume_name()) co_return entries;
    request.set_start_after_name(page.resume_name());
  }
}

Task<Result<std::map<std::string, std::string>>> SnapshotReader::read_extended_attributes(
    SnapshotInode inode) const {
  Request request;
  request.mutable_extended_attributes();
  QFS_CO_ASSIGN_OR_RETURN(const Response response, co_await send_query(inode, request));
  std::map<std::string, std::string> attributes;
  for (const proto::ExtendedAttribute& attribute : response.extended_attributes()) {
    attributes[attribute.name()] = attribute.value();
  }
  co_return attributes;
}

Task<Result<Response>> SnapshotReader::read_extent_page(SnapshotInode file, Range range,
                                                        SnapshotId min_birth_id) const {
  Request request;
  request.mutable_extents()->set_min_birth_id(min_birth_id);
  request.mutable_extents()->set_offset(range.begin);
  request.mutable_extents()->set_length(range.get_length());
  return send_query(file, std::move(request));
}

Task<Result<RangeSet>> SnapshotReader::list_data_ranges(SnapshotInode file,
                                                        SnapshotId min_birth_id) const {
  RangeSet ranges;
  for (Range range{0, kMaxFileSize}; range.begin < range.end;) {
    QFS_CO_ASSIGN_OR_RETURN(const Response page,
                            co_await read_extent_page(file, range, min_birth_id));
    for (const auto& extent : page.extents())
      ranges.add(FileExtent::from_proto(extent).get_range());
    range = {page.end_offset(), page.attributes().size()};
  }
  co_return ranges;
}

Task<Result<Buffer>> SnapshotReader::read_file(SnapshotInode file, uint64_t offset,
                                               uint64_t length) const {
  if (length > kMaxWriteLength) {
    co_return make_error(ErrorCode::kTooLarge, "read length {} exceeds the limit of {} bytes",
                         length, kMaxWriteLength);
  }
  offset = std::min(offset, kMaxFileSize);
  Runtime& runtime = client_.get_runtime();
  ReadDeadline deadline(runtime.get_time(), client_.get_operation_deadline());
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Result<Buffer> data = co_await read_range(file, {offset, offset + length}, deadline.get_time());
    if (is_first_attempt)
      deadline.extend_from(client_.get_data_path().get_slow_read_progress_time());
    // Compaction has moved the data.
    if (!has_error(data, ErrorCode::kSegmentReclaimed) ||
        runtime.get_time() + kRestartDelay >= deadline.get_time()) {
      co_return data;
    }
    co_await runtime.sleep_for(kRestartDelay);
  }
}

Task<Result<MappedRange>> SnapshotReader::map_range(SnapshotInode file, Range range) const {
  uint64_t file_size = 0;
  std::vector<proto::Extent> extents;
  for (uint64_t offset = range.begin; offset < range.end;) {
    QFS_CO_ASSIGN_OR_RETURN(const Response page,
                            co_await read_extent_page(file, {offset, range.end}));
    file_size = page.attributes().size();
    range.end = std::clamp(file_size, range.begin, range.end);
    extents.insert(extents.end(), page.extents().begin(), page.extents().end());
    offset = page.end_offset();
  }
  co_return MappedRange{range, file_size, std::move(extents)};
}

Task<Result<Buffer>> SnapshotReader::read_range(SnapshotInode file, Range range,
                                                Deadline deadline) const {
  QFS_CO_ASSIGN_OR_RETURN(MappedRange mapped, co_await map_range(file, range));
  if (mapped.range.get_length() == 0) co_return Buffer();
  // No live file has such a generation.
  const FileHandle sequence{file.inode_id, ~file.snapshot.snapshot_id};
  client_.get_file_reader().start_read_ahead(
      sequence, mapped,
      [reader = *this, file](Range chunk, Deadline) { return reader.map_range(file, chunk); });
  co_return co_await client_.get_data_path().read_data(
      std::move(mapped.extents), mapped.range.begin, mapped.range.get_length(), deadline);
}

}  // namespace quorumfs
