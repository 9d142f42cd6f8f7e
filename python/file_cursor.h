#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "quorumfs/file_system.h"

namespace quorumfs::api {

// A write of several blocks failed with `cause` after `written_bytes` were acknowledged.
struct PartialWrite {
  Error cause;
  size_t written_bytes = 0;
};

// An open File with a position. Python runs signal handlers between any two of its instructions,
// and io's buffered classes repeat a call that raised. So each call that they make is native from
// its start to its return. Call the methods with the GIL; threads may share the object.
class FileCursor {
 public:
  // `mode` is that of open().
  FileCursor(File file, std::string mode) : file_(std::move(file)), mode_(std::move(mode)) {}

  bool is_readable() const { return mode_.find_first_of("r+") != std::string::npos; }
  bool is_writable() const { return mode_.find_first_of("wax+") != std::string::npos; }
  // These raise ValueError after close_file(), and io.UnsupportedOperation for another mode.
  File get_file() const;
  File get_readable_file() const;
  File get_writable_file() const;
  void close_file();

  size_t write_data(const pybind11::object& data);
  // Both read at most kMaxTransferBytes.
  pybind11::bytes read_bytes(size_t length);
  size_t read_into(const pybind11::object& destination);
  uint64_t seek_position(int64_t offset, int whence);
  uint64_t get_position() const { return position_; }
  // Returns false, and changes nothing, unless the position is `expected_position`.
  bool advance_position(uint64_t expected_position, uint64_t byte_count);

 private:
  // Call these without the GIL.
  std::unique_lock<std::mutex> lock_position();
  size_t read_and_advance(const File& file, char* destination, size_t length);
  void write_blocks(const File& file, std::string_view data);

  // Guarded by the GIL.
  std::optional<File> file_;
  const std::string mode_;
  const bool is_appending_ = mode_.find('a') != std::string::npos;
  const pid_t process_id_ = getpid();
  // Guards changes of the members below. Its holder never waits for the GIL.
  std::mutex mutex_;
  std::atomic<uint64_t> position_ = 0;
  // A buffered writer may still have bytes that are in the file already.
  bool refuses_buffered_writes_ = false;
};

}  // namespace quorumfs::api
