#include "cli/files/local_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

namespace quorumfs {

Result<std::shared_ptr<LocalFile>> LocalFile::open_for_reading(const std::string& path) {
  const int descriptor = path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_system_error(errno, "open " + path);
  auto file = std::make_shared<LocalFile>(descriptor, path);
  if (fstat(descriptor, &file->status_) != 0) return make_system_error(errno, "stat " + path);
  return file;
}

Result<std::shared_ptr<LocalFile>> LocalFile::open_for_writing(const std::string& path,
                                                               mode_t mode) {
  const int descriptor = path == "-"
                             ? dup(STDOUT_FILENO)
                             : open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode);
  if (descriptor < 0) return make_system_error(errno, "open " + path);
  return std::make_shared<LocalFile>(descriptor, path);
}

LocalFile::~LocalFile() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<Buffer> LocalFile::read_bytes(size_t length) {
  Buffer buffer = Buffer::allocate(length);
  size_t offset = 0;
  while (offset < length) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(read(descriptor_, buffer.get_mutable_data() + offset, length - offset));
    if (count < 0) return make_system_error(errno, "read " + path_);
    if (count == 0) break;
    offset += count;
  }
  return buffer.get_slice(0, offset);
}

Result<void> LocalFile::write_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
    if (count < 0) return make_system_error(errno, "write " + path_);
    bytes.remove_prefix(count);
  }
  return {};
}

Result<void> LocalFile::close() {
  if (::close(std::exchange(descriptor_, -1)) != 0)
    return make_system_error(errno, "close " + path_);
  return {};
}

}  // namespace quorumfs
