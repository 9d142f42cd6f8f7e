// The extended attributes that represent POSIX ACLs. `name` must satisfy is_acl_name().
#pragma once

#include "common/posix_acl.h"
#include "fuse/mount_context.h"

namespace quorumfs {

// Answers a GETXATTR.
void reply_with_acl(fuse_req_t request, const FileAttributes& attributes, std::string_view name,
                    size_t buffer_size);

void handle_acl_query(fuse_req_t request, fuse_ino_t node_id, const char* name, size_t buffer_size);

// An empty `acl` removes it.
KernelRequest::Handler change_acl(KernelRequest& request, MountNode& node, std::string name,
                                  std::string acl);

}  // namespace quorumfs
