#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

using Request = proto::MutationRequest;

}  // namespace

InodeId get_routing_inode(const proto::MutationRequest& request) {
  switch (request.operation_case()) {
    case Request::kCreateInode:
      return request.create_inode().directory_id();
    case Request::kRemoveEntry:
      return request.remove_entry().directory_id();
    case Request::kRemoveEntries:
      return request.remove_entries().directory_id();
    case Request::kConvertEntry:
      return request.convert_entry().directory_id();
    case Request::kRenameEntry:
      return request.rename_entry().source_directory_id();
    case Request::kLinkInode:
      return request.link_inode().directory_id();
    default:
      return find_mutated_handle(request).value_or(FileHandle{kRootInodeId, 0}).inode_id;
  }
}

std::optional<FileHandle> find_mutated_handle(const proto::MutationRequest& request) {
  switch (request.operation_case()) {
    case Request::kCommitWrite:
      return FileHandle{request.commit_write().inode_id(), request.commit_write().generation()};
    case Request::kSetAttributes:
      return FileHandle{request.set_attributes().inode_id(), request.set_attributes().generation()};
    case Request::kAllocateRange:
      return FileHandle{request.allocate_range().inode_id(), request.allocate_range().generation()};
    case Request::kSetExtendedAttribute:
      return FileHandle{request.set_extended_attribute().inode_id(),
                        request.set_extended_attribute().generation()};
    case Request::kSetFileLock:
      return FileHandle{request.set_file_lock().inode_id(), 0};
    case Request::kUpdateWriters:
      return FileHandle{request.update_writers().inode_id(), request.update_writers().generation()};
    default:
      return std::nullopt;
  }
}

PartitionId get_mutation_partition(const proto::MutationRequest& request) {
  return get_inode_partition(get_routing_inode(request));
}

}  // namespace quorumfs
