#include "common/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace quorumfs {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace quorumfs
