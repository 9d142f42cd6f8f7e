#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace quorumfs {

// Returns whether the running kernel has at least `version`, such as "6.13".
inline bool has_kernel_version(const char* version) {
  utsname system{};
  uname(&system);
  return strverscmp(system.release, version) >= 0;
}

}  // namespace quorumfs
