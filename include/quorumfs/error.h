#pragma once

#include <string>
#include <system_error>
#include <utility>

namespace quorumfs::api {

// Thrown by every failed call. code() is an errno value in std::generic_category().
//
//   name             errno      Outcome of the write or namespace change
//   file_gone        ESTALE     Not applied. The file was deleted or replaced; do not retry.
//   unavailable      EIO        Not applied, and never will be. Too few nodes answered.
//   overloaded       EIO        Not applied, and never will be. Retry after a delay.
//   no_space         ENOSPC     Not applied, and never will be.
//   quota_exceeded   EDQUOT     Not applied, and never will be. The volume or owner is at a limit.
//   outcome_unknown  ETIMEDOUT  Applied wholly or not at all. It is settled before the next
//                               operation on the file through the same FileSystem.
//
// Other errors have their POSIX meaning, such as not_found (ENOENT) and already_exists (EEXIST).
// Other names also have EIO, such as corruption, so decide on a retry by the name.
class Error : public std::system_error {
 public:
  Error(int errno_value, std::string name, const std::string& message)
      : std::system_error(errno_value, std::generic_category()),
        name_(std::move(name)),
        description_(name_ + ": " + message) {}

  const std::string& get_name() const noexcept { return name_; }
  // Returns "<name>: <message>".
  const char* what() const noexcept override { return description_.c_str(); }

 private:
  std::string name_;
  std::string description_;
};

class FileGoneError : public Error {
 public:
  using Error::Error;
};

class OutcomeUnknownError : public Error {
 public:
  using Error::Error;
};

}  // namespace quorumfs::api
