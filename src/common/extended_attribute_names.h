#pragma once

#include "common/posix_acl.h"

namespace quorumfs {

// A mount answers "1" for the root of a volume.
inline constexpr const char* kVolumeRootAttributeName = "quorumfs.volume_root";

// Whether mounts and copies accept the extended attribute. Nothing would enforce a security label
// or a capability, and the kernel and ls ask for those often. Samba enforces security.NTACL itself.
inline bool is_supported_attribute_name(std::string_view name) {
  return name.starts_with("user.") || name.starts_with("trusted.") || is_acl_name(name) ||
         name == "security.NTACL";
}

}  // namespace quorumfs
