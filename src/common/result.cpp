#include "common/result.h"

#include <cerrno>
#include <system_error>

namespace quorumfs {

std::string_view get_error_name(ErrorCode code) {
#define QFS_RETURN_NAME(enumerator, value, name, errno_value) \
  if (code == ErrorCode::enumerator) return name;
  QFS_ERROR_CODES(QFS_RETURN_NAME)
#undef QFS_RETURN_NAME
  return "unknown_error";
}

int get_errno(ErrorCode code) {
#define QFS_RETURN_ERRNO(enumerator, value, name, errno_value) \
  if (code == ErrorCode::enumerator) return errno_value;
  QFS_ERROR_CODES(QFS_RETURN_ERRNO)
#undef QFS_RETURN_ERRNO
  return EIO;
}

std::string format_error(const Error& error) {
  return fmt::format("{}: {}", get_error_name(error.code), error.message);
}

Failure make_system_error(int errno_value, std::string_view operation) {
  ErrorCode code = ErrorCode::kIoError;
  if (errno_value == ENOSPC || errno_value == EDQUOT) code = ErrorCode::kNoSpace;
  if (errno_value == ENOENT) code = ErrorCode::kNotFound;
  if (errno_value == EEXIST) code = ErrorCode::kAlreadyExists;
  if (errno_value == EACCES) code = ErrorCode::kPermissionDenied;
  return make_error(code, "{}: {}", operation, std::generic_category().message(errno_value));
}

}  // namespace quorumfs
