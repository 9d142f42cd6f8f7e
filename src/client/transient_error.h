#pragma once

#include "common/result.h"

namespace quorumfs {

// Whether an operation of a Client was not applied, never will be, and may succeed if repeated.
inline bool is_definite_refusal(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded;
}

// Whether an operation of a Client may succeed if it is repeated unchanged. After kOutcomeUnknown,
// only an idempotent operation may be repeated.
inline bool is_transient_error(const Error& error) {
  return is_definite_refusal(error) || error.code == ErrorCode::kOutcomeUnknown;
}

// Whether the cluster has refused this client's key or program version, and so all its requests.
inline bool is_client_refusal(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kUnsupportedVersion;
}

}  // namespace quorumfs
