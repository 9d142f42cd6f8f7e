#pragma once

#include <sys/stat.h>

#include <memory>
#include <string>

#include "common/buffer.h"
#include "common/result.h"

namespace quorumfs {

// A file or pipe of this machine, accessed sequentially with blocking calls. The path "-" selects
// standard input or output.
class LocalFile {
 public:
  static Result<std::shared_ptr<LocalFile>> open_for_reading(const std::string& path);
  // Creates or truncates.
  static Result<std::shared_ptr<LocalFile>> open_for_writing(const std::string& path, mode_t mode);

  LocalFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  LocalFile(const LocalFile&) = delete;
  ~LocalFile();

  // Of a file opened for reading, at that time.
  const struct stat& get_status() const { return status_; }
  // Short only at the end of the file.
  Result<Buffer> read_bytes(size_t length);
  Result<void> write_bytes(std::string_view bytes);
  // Reports write errors that the file system has deferred.
  Result<void> close();

 private:
  int descriptor_;
  std::string path_;
  struct stat status_{};
};

}  // namespace quorumfs
