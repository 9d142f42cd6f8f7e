// Recognizes the system calls that take paths.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>

#include <optional>

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

// That of Linux 6.6.
inline constexpr long kFchmodat2Number = 452;
// Those of Linux 6.13.
inline constexpr long kSetxattratNumber = 463;
inline constexpr long kGetxattratNumber = 464;
inline constexpr long kListxattratNumber = 465;
inline constexpr long kRemovexattratNumber = 466;

// Returns whether `call` is rename(2), which takes no descriptors.
inline bool is_plain_rename([[maybe_unused]] const SystemCall& call) {
#ifdef SYS_rename
  if (call.number == SYS_rename) return true;
#endif
  return false;
}

// Returns the flags if `call` is a rename.
inline std::optional<uint32_t> find_rename_flags(const SystemCall& call) {
  if (is_plain_rename(call) || call.number == SYS_renameat) return 0;
  if (call.number == SYS_renameat2) return call.arguments[4];
  return std::nullopt;
}

inline bool is_link_creation(const SystemCall& call) {
#ifdef SYS_link
  if (call.number == SYS_link) return true;
#endif
  return call.number == SYS_linkat;
}

inline bool is_owner_change_by_descriptor(const SystemCall& call) {
  // An id of -1 stays unchanged.
  return call.number == SYS_fchown &&
         static_cast<uint32_t>(call.arguments[1] & call.arguments[2]) != UINT32_MAX;
}

inline bool is_mode_change(const SystemCall& call) {
#ifdef SYS_chmod
  if (call.number == SYS_chmod) return true;
#endif
  return call.number == SYS_fchmod || call.number == SYS_fchmodat ||
         call.number == kFchmodat2Number;
}

// Returns whether `call` changes the mode, owner or times of a file that it looks up.
inline bool is_change_by_path(const SystemCall& call) {
  switch (call.number) {
#ifdef SYS_chmod
    case SYS_chmod:
    case SYS_chown:
    case SYS_lchown:
    case SYS_utime:
    case SYS_utimes:
#endif
    case SYS_fchmodat:
      return true;
    case SYS_fchownat:
      return (call.arguments[4] & AT_EMPTY_PATH) == 0;
    case kFchmodat2Number:
      return (call.arguments[3] & AT_EMPTY_PATH) == 0;
#ifdef SYS_futimesat
    case SYS_futimesat:
#endif
    case SYS_utimensat:
      return call.arguments[1] != 0;
    default:
      return false;
  }
}

inline bool is_extended_attribute_call_by_path(const SystemCall& call) {
  switch (call.number) {
    case SYS_getxattr:
    case SYS_lgetxattr:
    case SYS_listxattr:
    case SYS_llistxattr:
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_removexattr:
    case SYS_lremovexattr:
      return true;
    case kSetxattratNumber:
    case kGetxattratNumber:
    case kListxattratNumber:
    case kRemovexattratNumber:
      return (call.arguments[2] & AT_EMPTY_PATH) == 0;
    default:
      return false;
  }
}

}  // namespace quorumfs
