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

// Returns the set-id bits that a change of the contents of `node` clears, if the caller lacks
// CAP_FSETID. The second function is for requests that do not say whether it does.
SetIdBits select_cleared_bits(fuse_req_t request, const MountNode& node);
SetIdBits select_set_id_bits(const KernelRequest& request, const MountNode& node);

}  // namespace quorumfs
