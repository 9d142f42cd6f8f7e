#include "metadata/methods.h"

#include <sys/stat.h>

namespace quorumfs {
namespace {

InodeId get_routing_inode(const proto::MutationRequest& request) {
  using Request = proto::MutationRequest;
  switch (request.operation_case()) {
    case Request::kCommitWrite:
      return request.commit_write().inode_id();
    case Request::kCreateInode:
      return request.create_inode().directory_id();
    case Request::kRemoveEntry:
      return request.remove_entry().directory_id();
    case Request::kRenameEntry:
      return request.rename_entry().source_directory_id();
    case Request::kLinkInode:
      return request.link_inode().directory_id();
    case Request::kSetAttributes:
      return request.set_attributes().inode_id();
    case Request::kAllocateRange:
      return request.allocate_range().inode_id();
    case Request::kSetExtendedAttribute:
      return request.set_extended_attribute().inode_id();
    case Request::kSetFileLock:
      return request.set_file_lock().inode_id();
    case Request::kAbortMutation:
    case Request::OPERATION_NOT_SET:
      break;
  }
  return kRootInodeId;
}

}  // namespace

PartitionId get_mutation_partition(const proto::MutationRequest& request) {
  return get_inode_partition(get_routing_inode(request));
}

bool has_lookup_extents(const proto::InodeAttributes& attributes) {
  constexpr uint64_t kMaxFileBytes = 1 << 20;
  return S_ISREG(attributes.mode()) && attributes.size() > 0 && attributes.size() <= kMaxFileBytes;
}

}  // namespace quorumfs
