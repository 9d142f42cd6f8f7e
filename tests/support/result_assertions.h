#pragma once

#include <gtest/gtest.h>

#include "common/result.h"

namespace quorumfs {

// Use as ASSERT_TRUE(is_ok(result)); a failure prints the error.
template <typename T>
testing::AssertionResult is_ok(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << format_error(result.error());
}

template <typename T>
testing::AssertionResult is_error(const Result<T>& result, ErrorCode expected_code) {
  if (has_error(result, expected_code)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "expected " << get_error_name(expected_code) << ", actual "
                                     << (result ? "success" : format_error(result.error()));
}

// Returns the value of `result`, or fails the test by throwing.
template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(format_error(result.error()));
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace quorumfs
