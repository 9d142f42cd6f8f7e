#pragma once

#include <sys/stat.h>

#include <memory>
#include <string>

#include "common/buffer.h"
#include "common/range_set.h"
#include "common/result.h"
#include "common/time.h"

namespace quorumfs {

// `time_ns` may be negative.
inline timespec to_file_timespec(int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time_ns));
  return {seconds.count(), (Duration(time_ns) - seconds).count()};
}

// A file or pipe of this machine, accessed sequentially with blocking calls. The path "-" selects
// standard input or output.
class LocalFile {
 public:
  static Result<std::shared_ptr<LocalFile>> open_for_reading(const std::string& path);
  // Creates the file. `flags` is O_TRUNC or O_EXCL.
  static Result<std::shared_ptr<LocalFile>> open_for_writing(const std::string& path, int flags,
                                                             mode_t mode);

  LocalFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  LocalFile(const LocalFile&) = delete;
  ~LocalFile();

  // These two describe the file at the time of opening.
  const struct stat& get_status() const { return status_; }
  bool has_holes() const { return has_holes_; }
  // Returns the next range of data from `offset` on, or an empty one at the end of the file.
  // Requires has_holes().
  Result<Range> find_data(uint64_t offset) const;
  // Short only at the end of the file. `range` must follow the previous one unless has_holes().
  Result<Buffer> read_bytes(Range range);
  // `offset` must not be below the end of the previous write. The gap becomes a hole, or zeros in a
  // pipe, a device or standard output.
  Result<void> write_bytes(uint64_t offset, std::string_view bytes);
  Result<void> sync_contents();
  // Reports write errors that the file system has deferred.
  Result<void> close();

 private:
  static Result<std::shared_ptr<LocalFile>> adopt_descriptor(int descriptor,
                                                             const std::string& path);
  bool is_seekable() const { return S_ISREG(status_.st_mode) && path_ != "-"; }
  Result<void> append_bytes(std::string_view bytes);

  int descriptor_;
  std::string path_;
  struct stat status_{};
  bool has_holes_ = false;
  bool is_at_end_ = false;
  uint64_t write_offset_ = 0;
};

}  // namespace quorumfs
