#pragma once

#include <string_view>

namespace quorumfs {
[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);
}  // namespace quorumfs

// Aborts if an invariant is violated, in every build type. Never use it on external input.
#define QFS_CHECK(...)                                                     \
  do {                                                                     \
    if (!(__VA_ARGS__)) [[unlikely]] {                                     \
      ::quorumfs::abort_on_failed_check(#__VA_ARGS__, __FILE__, __LINE__); \
    }                                                                      \
  } while (false)
