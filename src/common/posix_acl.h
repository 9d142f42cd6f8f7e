// POSIX ACLs, as the values of Linux's extended attributes (linux/posix_acl_xattr.h). An empty
// string is no ACL.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace quorumfs {

inline constexpr const char* kAccessAclName = "system.posix_acl_access";
inline constexpr const char* kDefaultAclName = "system.posix_acl_default";
// Every response with an inode's attributes has its ACLs.
inline constexpr size_t kMaxAclEntryCount = 32;

// `tag` and `permissions` have the values of linux/posix_acl.h.
struct AclEntry {
  uint32_t tag = 0;
  uint32_t permissions = 0;
  uint32_t id = 0;
};

inline bool is_acl_name(std::string_view name) {
  return name == kAccessAclName || name == kDefaultAclName;
}

// Errors: kInvalidArgument, kTooLarge.
Result<void> validate_acl(std::string_view acl);

// The other functions require a valid ACL.

std::vector<AclEntry> list_acl_entries(std::string_view acl);
// Returns whether `acl` has more than the three entries that a mode can express.
bool is_extended_acl(std::string_view acl);
// The nine permission bits of a mode correspond to the entries for the owner, the mask and others.
// Without a mask, the group bits correspond to the entry for the owning group.
uint32_t get_acl_permissions(std::string_view acl);
void set_acl_permissions(std::string& acl, uint32_t permissions);

}  // namespace quorumfs
