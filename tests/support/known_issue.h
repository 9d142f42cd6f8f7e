#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace quorumfs {

// An expectation that one of the README's known issues can break. GoogleTest has no expected
// failure, so the test continues, and is reported as skipped unless something else fails.
template <typename Observation>
void check_known_issue(bool is_promise_kept, std::string_view issue,
                       const Observation& observation) {
  if (!is_promise_kept) GTEST_SKIP() << "known issue: " << issue << ": " << observation;
}

}  // namespace quorumfs
