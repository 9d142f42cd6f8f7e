#include "common/check.h"

#include <fmt/core.h>

#include <cstdlib>

#include "common/log.h"

namespace quorumfs {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  flush_log();
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace quorumfs
