// Tests of docs/known-issues.md. GoogleTest has no expected failure, so a test that shows its issue
// continues, and is reported as skipped unless something else fails.
#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace quorumfs {

// For an issue that only some seeds show. The test must also have a limit that can fail.
template <typename Observation>
void check_intermittent_issue(bool is_promise_kept, std::string_view issue,
                              const Observation& observation) {
  if (!is_promise_kept) GTEST_SKIP() << "known issue: " << issue << ": " << observation;
}

// For a deterministic issue. The test fails once the promise is kept.
template <typename Observation>
void check_known_issue(bool is_promise_kept, std::string_view issue,
                       const Observation& observation) {
  EXPECT_FALSE(is_promise_kept) << "the known issue \"" << issue << "\" did not occur; "
                                << "make this an ordinary expectation: " << observation;
  check_intermittent_issue(is_promise_kept, issue, observation);
}

}  // namespace quorumfs
