#pragma once

#include <sys/utsname.h>

#include <cstring>
#include <string>

namespace quorumfs {

inline std::string get_kernel_release() {
  utsname system{};
  uname(&system);
  return system.release;
}

// Returns whether the running kernel has at least `version`, such as "6.13".
inline bool has_kernel_version(const char* version) {
  return strverscmp(get_kernel_release().c_str(), version) >= 0;
}

}  // namespace quorumfs
