#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace quorumfs {

// X(enumerator, wire value, name, errno). Wire values are stored and never change.
#define QFS_ERROR_CODES(X)                                                                 \
  /* Outcomes of a write. */                                                               \
  X(kFileGone, 1, "file_gone", ESTALE)                                                     \
  X(kUnavailable, 2, "unavailable", EIO)                                                   \
  X(kOverloaded, 3, "overloaded", EIO)                                                     \
  X(kNoSpace, 4, "no_space", ENOSPC)                                                       \
  X(kOutcomeUnknown, 5, "outcome_unknown", ETIMEDOUT)                                      \
  /* Namespace errors. */                                                                  \
  X(kNotFound, 10, "not_found", ENOENT)                                                    \
  X(kAlreadyExists, 11, "already_exists", EEXIST)                                          \
  X(kNotDirectory, 12, "not_directory", ENOTDIR)                                           \
  X(kIsDirectory, 13, "is_directory", EISDIR)                                              \
  X(kNotEmpty, 14, "not_empty", ENOTEMPTY)                                                 \
  X(kInvalidArgument, 15, "invalid_argument", EINVAL)                                      \
  X(kNameTooLong, 16, "name_too_long", ENAMETOOLONG)                                       \
  X(kPermissionDenied, 17, "permission_denied", EACCES)                                    \
  X(kNotPermitted, 18, "not_permitted", EPERM)                                             \
  X(kFileTooLarge, 19, "file_too_large", EFBIG)                                            \
  X(kNoAttribute, 20, "no_attribute", ENODATA)                                             \
  X(kWouldBlock, 21, "would_block", EAGAIN)                                                \
  X(kNotSupported, 22, "not_supported", EOPNOTSUPP)                                        \
  X(kTooManyLinks, 23, "too_many_links", EMLINK)                                           \
  X(kSymlinkLoop, 24, "symlink_loop", ELOOP)                                               \
  X(kTooLarge, 25, "too_large", E2BIG)                                                     \
  X(kBusy, 26, "busy", EBUSY)                                                              \
  X(kBadHandle, 27, "bad_handle", EBADF)                                                   \
  X(kInterrupted, 28, "interrupted", EINTR)                                                \
  X(kLockLost, 29, "lock_lost", EIO)                                                       \
  X(kTooManyLocks, 30, "too_many_locks", ENOLCK)                                           \
  X(kCrossVolume, 35, "cross_volume", EXDEV)                                               \
  X(kQuotaExceeded, 36, "quota_exceeded", EDQUOT)                                          \
  /* Transport errors. kNotSent: the peer did not and will not execute the request. */     \
  /* kNoResponse: the deadline passed or the connection broke; the peer may execute it. */ \
  X(kNotSent, 40, "not_sent", EIO)                                                         \
  X(kNoResponse, 41, "no_response", EIO)                                                   \
  X(kProtocolError, 42, "protocol_error", EPROTO)                                          \
  X(kUnsupportedVersion, 43, "unsupported_version", EPROTO)                                \
  X(kUnauthenticated, 44, "unauthenticated", EACCES)                                       \
  /* Errors between components. */                                                         \
  X(kIoError, 50, "io_error", EIO)                                                         \
  X(kCorruption, 51, "corruption", EIO)                                                    \
  X(kRangeMissing, 52, "range_missing", EIO)                                               \
  X(kNotLeader, 53, "not_leader", EIO)                                                     \
  X(kSessionExpired, 54, "session_expired", EIO)                                           \
  X(kSegmentClosed, 55, "segment_closed", EIO)                                             \
  X(kSegmentReclaimed, 56, "segment_reclaimed", EIO)                                       \
  X(kConflict, 57, "conflict", EIO)                                                        \
  X(kAborted, 58, "aborted", EIO)                                                          \
  X(kDeadlineExceeded, 59, "deadline_exceeded", ETIMEDOUT)

enum class ErrorCode : uint32_t {
#define QFS_DEFINE_ENUMERATOR(enumerator, value, name, errno_value) enumerator = (value),
  QFS_ERROR_CODES(QFS_DEFINE_ENUMERATOR)
#undef QFS_DEFINE_ENUMERATOR
};

// Returns the snake_case name that reports and documents use.
std::string_view get_error_name(ErrorCode code);
int get_errno(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kIoError;
  std::string message;
};

// Returns "<name>: <message>".
std::string format_error(const Error& error);

template <typename T>
using Result = tl::expected<T, Error>;

// Converts to any Result<T>.
using Failure = tl::unexpected<Error>;

template <typename... Arguments>
Failure make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  return Failure(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Describes a failed system call as "<operation>: <strerror>".
Failure make_system_error(int errno_value, std::string_view operation);

template <typename T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace quorumfs

#define QFS_CONCATENATE_TOKENS(left, right) left##right
#define QFS_UNIQUE_NAME(line) QFS_CONCATENATE_TOKENS(result_on_line_, line)
#define QFS_PROPAGATE(keyword, result, ...) \
  auto result = (__VA_ARGS__);              \
  if (!result) keyword ::quorumfs::Failure(std::move(result.error()))

// Return the error of a Result expression to the caller. The CO_ forms are for coroutines.
#define QFS_RETURN_IF_ERROR(...)                                   \
  do {                                                             \
    QFS_PROPAGATE(return, QFS_UNIQUE_NAME(__LINE__), __VA_ARGS__); \
  } while (false)
#define QFS_CO_RETURN_IF_ERROR(...)                                   \
  do {                                                                \
    QFS_PROPAGATE(co_return, QFS_UNIQUE_NAME(__LINE__), __VA_ARGS__); \
  } while (false)
#define QFS_ASSIGN_OR_RETURN(target, ...)                        \
  QFS_PROPAGATE(return, QFS_UNIQUE_NAME(__LINE__), __VA_ARGS__); \
  target = std::move(*QFS_UNIQUE_NAME(__LINE__))
#define QFS_CO_ASSIGN_OR_RETURN(target, ...)                        \
  QFS_PROPAGATE(co_return, QFS_UNIQUE_NAME(__LINE__), __VA_ARGS__); \
  target = std::move(*QFS_UNIQUE_NAME(__LINE__))
