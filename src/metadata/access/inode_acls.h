// Keeps an inode's mode and ACLs in agreement, as Linux's local file systems do.
#pragma once

#include <utility>
#include <vector>

#include "common/posix_acl.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

inline bool changes_acl(const proto::SetAttributes& request) {
  return request.has_access_acl() || request.has_default_acl();
}

// Errors: kNotSupported for a symbolic link; kPermissionDenied for a default ACL of a file.
Result<void> check_acl_file_type(const proto::SetAttributes& request,
                                 const proto::InodeAttributes& inode);

// Applies the ACLs of `request`, and then its mode.
void apply_permission_changes(const proto::SetAttributes& request, proto::InodeAttributes& inode);

// For a new `inode`, whose directory has `default_acl`.
void inherit_default_acl(const std::string& default_acl, uint32_t umasked_permissions,
                         proto::InodeAttributes& inode);

// Returns the names and values of the extended attributes that represent the ACLs of `inode`.
std::vector<std::pair<std::string, std::string>> list_acl_attributes(
    const proto::InodeAttributes& inode);

}  // namespace quorumfs
