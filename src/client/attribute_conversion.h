#pragma once

#include "client/file_types.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

inline std::shared_ptr<const InodeAcls> to_inode_acls(const proto::InodeAttributes& attributes) {
  if (attributes.access_acl().empty() && attributes.default_acl().empty()) return nullptr;
  return std::make_shared<InodeAcls>(InodeAcls{attributes.access_acl(), attributes.default_acl()});
}

inline FileAttributes to_file_attributes(const proto::InodeAttributes& attributes) {
  return {.handle = {attributes.inode_id(), attributes.generation()},
          .mode = attributes.mode(),
          .uid = attributes.uid(),
          .gid = attributes.gid(),
          .link_count = attributes.link_count(),
          .device_number = attributes.device(),
          .size = attributes.size(),
          .allocated_bytes = attributes.allocated_bytes(),
          .version = attributes.version(),
          .atime_ns = attributes.atime_ns(),
          .mtime_ns = attributes.mtime_ns(),
          .ctime_ns = attributes.ctime_ns(),
          .parent_id = attributes.parent_id(),
          .symlink_target = attributes.symlink_target(),
          .is_buffered = attributes.is_buffered(),
          .is_write_once = attributes.is_write_once(),
          .is_frozen = attributes.is_frozen(),
          .is_immutable = attributes.is_immutable(),
          .allows_unlinked_writes = attributes.allows_unlinked_writes(),
          .volume_id = attributes.volume_id(),
          .is_converting = attributes.is_converting(),
          .acls = to_inode_acls(attributes)};
}

inline DirectoryPage to_directory_page(proto::ReadDirectoryResponse response) {
  DirectoryPage page{.has_more = response.has_more(), .parent_id = response.parent_id()};
  page.entries.reserve(response.entries_size());
  for (proto::DirectoryEntry& entry : *response.mutable_entries()) {
    page.entries.push_back({std::move(*entry.mutable_name()), entry.inode_id(), entry.file_type()});
    page.entries.back().is_volume_root = entry.is_volume_root();
    if (entry.has_attributes()) {
      page.entries.back().attributes = to_file_attributes(entry.attributes());
    }
  }
  return page;
}

}  // namespace quorumfs
