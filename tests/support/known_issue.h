#pragma once

#include <gtest/gtest.h>

// The last assertion of a test that shows one of the README's known issues. GoogleTest has no
// expected failure, so the test is reported as skipped while `is_promise_kept` is false.
#define CHECK_KNOWN_ISSUE(is_promise_kept) \
  if (!(is_promise_kept)) GTEST_SKIP() << "known issue: expected " #is_promise_kept "; "
