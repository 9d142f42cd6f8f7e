#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <string_view>

namespace quorumfs {

// Skips a test that this machine cannot run, but fails it in CI. The caller must return.
inline void skip_outside_ci(std::string_view reason) {
  ASSERT_EQ(std::getenv("CI"), nullptr) << "unexpected skip in CI: " << reason;
  GTEST_SKIP() << reason;
}

}  // namespace quorumfs
