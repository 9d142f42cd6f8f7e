// The file system under test: a client of a cluster, or any POSIX directory.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/buffer.h"
#include "common/result.h"
#include "io/runtime/task.h"

namespace quorumfs::bench {

// Must outlive its tasks, which may be cancelled.
class TargetFile {
 public:
  virtual ~TargetFile() = default;

  // Both succeed only once `data` is durable. A file supports the one that its WriteAccess names.
  virtual Task<Result<void>> write(uint64_t offset, Buffer data) = 0;
  virtual Task<Result<void>> append(Buffer data) = 0;
  // Short only at the end of the file.
  virtual Task<Result<Buffer>> read(uint64_t offset, uint64_t length) = 0;
  // Returns the size that the file had when it was opened.
  virtual uint64_t get_initial_size() const = 0;
};

enum class WriteAccess { kNone, kPositional, kAppend };

// One client. Paths start with a slash. Errors other than kOutcomeUnknown are definite.
class Target {
 public:
  using OpenResult = Result<std::unique_ptr<TargetFile>>;

  virtual ~Target() = default;

  // Errors: kAlreadyExists.
  virtual Task<OpenResult> create_file(std::string path, WriteAccess access) = 0;
  virtual Task<OpenResult> open_file(std::string path, WriteAccess access) = 0;
  virtual Task<Result<uint64_t>> get_file_size(std::string path) = 0;
  virtual Task<Result<void>> rename_file(std::string old_path, std::string new_path) = 0;
  virtual Task<Result<void>> remove_file(std::string path) = 0;

  // Creates missing ancestors too. Succeeds if the directory exists.
  virtual Task<Result<void>> create_directories(std::string path) = 0;
  virtual Task<Result<uint64_t>> count_entries(std::string path) = 0;
  virtual Task<Result<void>> remove_directory(std::string path) = 0;

  // Whether a write to a deleted file must fail with kFileGone, which POSIX does not require.
  virtual bool has_delete_fencing() const = 0;
};

// Creates the clients of one event loop, and must outlive them.
class TargetFactory {
 public:
  virtual ~TargetFactory() = default;
  // `client_index` selects among several mounts.
  virtual Task<Result<std::unique_ptr<Target>>> create_target(size_t client_index) = 0;
};

}  // namespace quorumfs::bench
