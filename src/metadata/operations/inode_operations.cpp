#include "metadata/operations/inode_operations.h"

#include <algorithm>

#include "common/end_of_file_offset.h"
#include "metadata/operations/extended_attributes.h"
#include "metadata/operations/reclamation_operations.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

Result<proto::InodeRecord*> find_writable_file(PartitionTables& tables, InodeId inode_id,
                                               uint64_t generation) {
  proto::InodeRecord* inode = tables.inodes.find_inode_for_update(inode_id);
  QFS_RETURN_IF_ERROR(check_writable(inode, inode_id, generation));
  QFS_RETURN_IF_ERROR(check_regular_file(*inode));
  return inode;
}

// Records a change of the contents from `offset` on. Call it before changing the size.
void record_modification(proto::InodeAttributes& attributes, uint64_t offset, int64_t time_ns) {
  attributes.set_version(attributes.version() + 1);
  if (offset < attributes.size()) attributes.set_rewrite_version(attributes.version());
  attributes.set_mtime_ns(time_ns);
  attributes.set_ctime_ns(time_ns);
}

void clear_set_id_bits(proto::InodeAttributes& attributes) {
  const uint32_t mode = attributes.mode();
  attributes.set_mode(mode & ~((mode & S_IXGRP) != 0 ? S_ISUID | S_ISGID : S_ISUID));
}

Result<void> check_expected_extents(const PartitionTables& tables, const proto::InodeRecord& inode,
                                    Range range, const proto::CommitWrite& request) {
  auto expected = request.expected_extents().begin();
  bool is_equal = true;
  tables.extent_map.scan_range(inode, range, [&](const FileExtent& actual) {
    is_equal =
        expected != request.expected_extents().end() && actual == FileExtent::from_proto(*expected);
    if (is_equal) ++expected;
    return is_equal;
  });
  if (is_equal && expected == request.expected_extents().end() &&
      range.end <= inode.attributes().size()) {
    return {};
  }
  return make_error(ErrorCode::kWouldBlock, "the bytes [{}, {}) of inode_id={} have other extents",
                    range.begin, range.end, request.inode_id());
}

proto::MutationResponse make_attributes_response(const proto::InodeRecord& inode) {
  proto::MutationResponse response;
  *response.mutable_attributes() = export_attributes(inode);
  return response;
}

}  // namespace

Result<void> check_required_locks(PartitionTables& tables, const proto::MutationRequest& request) {
  if (request.required_lock_owners().empty()) return {};
  const std::optional<FileHandle> handle = find_mutated_handle(request);
  if (!handle || tables.file_locks.has_required_locks(handle->inode_id, request)) return {};
  QFS_RETURN_IF_ERROR(find_writable_file(tables, handle->inode_id, handle->generation));
  return make_error(
      ErrorCode::kLockLost,
      "a lock on inode_id={} has expired; unlock or close the file before changing it",
      handle->inode_id);
}

Result<proto::MutationResponse> commit_write(PartitionTables& tables,
                                             const proto::CommitWrite& request, int64_t time_ns,
                                             bool is_segment_leased) {
  // A file that was deleted with a blocked lease still gets its writes, for its readers.
  QFS_ASSIGN_OR_RETURN(
      proto::InodeRecord* const inode,
      is_segment_leased
          ? Result<proto::InodeRecord*>(tables.inodes.find_inode_for_update(request.inode_id()))
          : find_writable_file(tables, request.inode_id(), request.generation()));
  if (!is_segment_leased) QFS_RETURN_IF_ERROR(check_segments_open(tables, request.extents()));
  proto::InodeAttributes& attributes = *inode->mutable_attributes();
  const uint64_t offset = request.is_append() ? attributes.size() : request.offset();
  if (request.is_append() && request.offset() >= kEndOfFileOffsetFlag &&
      request.offset() - kEndOfFileOffsetFlag != offset) {
    return make_error(
        ErrorCode::kNotSupported,
        "the write at offset={} may be an append or an overwrite, and the file has size={}",
        request.offset() - kEndOfFileOffsetFlag, offset);
  }
  uint64_t length = 0;
  for (const proto::Extent& extent : request.extents()) length += extent.length();
  if (offset > kMaxFileSize - length) {
    return make_error(ErrorCode::kFileTooLarge, "offset={} and length={} exceed {} bytes", offset,
                      length, kMaxFileSize);
  }
  if (request.is_conditional()) {
    QFS_RETURN_IF_ERROR(check_expected_extents(tables, *inode, {offset, offset + length}, request));
  }

  tables.extent_map.clear_range(*inode, {offset, offset + length});
  uint64_t end = offset;
  for (const proto::Extent& requested_extent : request.extents()) {
    FileExtent extent = FileExtent::from_proto(requested_extent);
    extent.file_offset = end;
    end += extent.length;
    tables.extent_map.add_extent(*inode, extent);
    update_file_hint(tables, *inode, extent);
  }
  record_modification(attributes, offset, time_ns);
  attributes.set_size(std::max(attributes.size(), end));
  if (request.clears_set_id_bits()) clear_set_id_bits(attributes);

  proto::MutationResponse response;
  response.set_offset(offset);
  response.set_size(attributes.size());
  response.set_version(attributes.version());
  response.set_rewrite_version(attributes.rewrite_version());
  return response;
}

void resize_file(PartitionTables& tables, proto::InodeRecord& inode, uint64_t size,
                 int64_t time_ns) {
  tables.extent_map.clear_range(inode, {size, UINT64_MAX});
  record_modification(*inode.mutable_attributes(), size, time_ns);
  inode.mutable_attributes()->set_size(size);
  if (size == 0) clear_file_hint(tables, inode);
}

Result<proto::MutationResponse> allocate_range(PartitionTables& tables,
                                               const proto::AllocateRange& request,
                                               int64_t time_ns) {
  QFS_ASSIGN_OR_RETURN(proto::InodeRecord* const inode,
                       find_writable_file(tables, request.inode_id(), request.generation()));
  const Range range{request.offset(), request.offset() + request.length()};
  if (request.clears_range()) {
    tables.extent_map.clear_range(*inode, range);
    record_modification(*inode->mutable_attributes(), range.begin, time_ns);
  }
  if (!request.keeps_size() && range.end > inode->attributes().size()) {
    resize_file(tables, *inode, range.end, time_ns);
  }
  if (request.clears_set_id_bits()) clear_set_id_bits(*inode->mutable_attributes());
  inode->mutable_attributes()->set_ctime_ns(time_ns);
  return make_attributes_response(*inode);
}

Result<void> check_required_owner(const proto::SetAttributes& request,
                                  const proto::InodeAttributes& attributes) {
  if ((request.has_required_uid() && request.required_uid() != attributes.uid()) ||
      (request.has_required_gid() && request.required_gid() != attributes.gid())) {
    return make_error(ErrorCode::kNotPermitted, "inode_id={} now has uid={} and gid={}",
                      request.inode_id(), attributes.uid(), attributes.gid());
  }
  return {};
}

Result<proto::MutationResponse> set_attributes(PartitionTables& tables,
                                               const proto::SetAttributes& request,
                                               int64_t time_ns) {
  proto::InodeRecord* inode = tables.inodes.find_inode_for_update(request.inode_id());
  QFS_RETURN_IF_ERROR(check_writable(inode, request.inode_id(), request.generation()));
  proto::InodeAttributes& attributes = *inode->mutable_attributes();
  QFS_RETURN_IF_ERROR(check_required_owner(request, attributes));
  if (request.has_size()) {
    QFS_RETURN_IF_ERROR(check_regular_file(*inode));
    resize_file(tables, *inode, request.size(), time_ns);
  }
  if (request.clears_set_id_bits() && !S_ISDIR(attributes.mode())) clear_set_id_bits(attributes);
  if (request.has_mode()) {
    attributes.set_mode((attributes.mode() & S_IFMT) | (request.mode() & ALLPERMS));
  }
  if (request.has_uid()) attributes.set_uid(request.uid());
  if (request.has_gid()) attributes.set_gid(request.gid());
  if (request.has_is_buffered()) attributes.set_is_buffered(request.is_buffered());
  if (request.has_atime_ns()) attributes.set_atime_ns(request.atime_ns());
  if (request.has_mtime_ns()) attributes.set_mtime_ns(request.mtime_ns());
  if (request.sets_atime_to_now()) attributes.set_atime_ns(time_ns);
  if (request.sets_mtime_to_now()) attributes.set_mtime_ns(time_ns);
  attributes.set_ctime_ns(time_ns);
  return make_attributes_response(*inode);
}

Result<proto::MutationResponse> set_file_lock(PartitionTables& tables,
                                              const proto::SetFileLock& request,
                                              uint64_t client_id) {
  proto::InodeRecord* inode = tables.inodes.find_inode_for_update(request.inode_id());
  if (inode == nullptr && request.lock().type() == proto::LOCK_TYPE_UNLOCKED) return {};
  QFS_RETURN_IF_ERROR(check_readable(inode, request.inode_id(), 0));
  proto::FileLock lock = request.lock();
  lock.set_client_id(client_id);
  QFS_RETURN_IF_ERROR(tables.file_locks.set_lock(*inode, lock));
  return {};
}

void delete_inode(PartitionTables& tables, proto::InodeRecord& inode) {
  tables.extent_map.clear_range(inode, {0, UINT64_MAX});
  clear_file_hint(tables, inode);
  erase_extended_attributes(tables, inode);
  tables.file_locks.release_inode_locks(inode);
  tables.inodes.erase_inode(inode);
}

}  // namespace quorumfs
