// Recognizes the system calls that take paths.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>

#include <optional>

#include "fuse/caller_inspector.h"

namespace quorumfs {

// Returns the flags if `call` is a rename.
inline std::optional<uint32_t> find_rename_flags(const SystemCall& call) {
#ifdef SYS_rename
  if (call.number == SYS_rename) return 0;
#endif
  if (call.number == SYS_renameat) return 0;
  if (call.number == SYS_renameat2) return call.arguments[4];
#ifdef __x86_64__
  // rename, renameat and renameat2 of 32-bit programs. The 64-bit calls with these numbers take no
  // path.
  if (call.number == 38 || call.number == 302) return 0;
  if (call.number == 353) return call.arguments[4];
#endif
  return std::nullopt;
}

inline bool is_status_by_descriptor(const SystemCall& call) {
  return call.number == SYS_fstat ||
         (call.number == SYS_newfstatat && (call.arguments[3] & AT_EMPTY_PATH) != 0) ||
         (call.number == SYS_statx && (call.arguments[2] & AT_EMPTY_PATH) != 0);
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
    case SYS_utimensat:
      return call.arguments[1] != 0;
    default:
      return false;
  }
}

}  // namespace quorumfs
