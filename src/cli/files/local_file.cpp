#include "cli/files/local_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

namespace quorumfs {

Result<std::shared_ptr<LocalFile>> LocalFile::adopt_descriptor(int descriptor,
                                                               const std::string& path) {
  if (descriptor < 0) return make_system_error(errno, "open " + path);
  auto file = std::make_shared<LocalFile>(descriptor, path);
  if (fstat(descriptor, &file->status_) != 0) return make_system_error(errno, "stat " + path);
  return file;
}

Result<std::shared_ptr<LocalFile>> LocalFile::open_for_reading(const std::string& path) {
  const int descriptor = path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC);
  QFS_ASSIGN_OR_RETURN(std::shared_ptr<LocalFile> file, adopt_descriptor(descriptor, path));
  if (file->is_seekable() && file->status_.st_size > 0) {
    const off_t hole_offset = lseek(descriptor, 0, SEEK_HOLE);
    file->has_holes_ = hole_offset >= 0 && hole_offset < file->status_.st_size;
    if (hole_offset > 0 && lseek(descriptor, 0, SEEK_SET) != 0)
      return make_system_error(errno, "seek " + path);
  }
  return file;
}

Result<std::shared_ptr<LocalFile>> LocalFile::open_for_writing(const std::string& path, int flags,
                                                               mode_t mode) {
  return adopt_descriptor(path == "-"
                              ? dup(STDOUT_FILENO)
                              : open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, mode),
                          path);
}

LocalFile::~LocalFile() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<Range> LocalFile::find_data(uint64_t offset) const {
  const off_t begin = lseek(descriptor_, static_cast<off_t>(offset), SEEK_DATA);
  if (begin < 0 && errno != ENXIO) return make_system_error(errno, "seek " + path_);
  const off_t end =
      begin < 0 ? lseek(descriptor_, 0, SEEK_END) : lseek(descriptor_, begin, SEEK_HOLE);
  if (end < 0) return make_system_error(errno, "seek " + path_);
  const uint64_t end_offset = std::max<uint64_t>(end, offset);
  return Range{begin < 0 ? end_offset : static_cast<uint64_t>(begin), end_offset};
}

Result<Buffer> LocalFile::read_bytes(Range range) {
  if (is_at_end_) return Buffer();
  Buffer buffer = Buffer::allocate(range.get_length());
  size_t length = 0;
  while (length < buffer.size() && !is_at_end_) {
    auto* const data = buffer.get_mutable_data() + length;
    const size_t remaining_length = buffer.size() - length;
    const auto offset = static_cast<off_t>(range.begin + length);
    const ssize_t count =
        TEMP_FAILURE_RETRY(has_holes_ ? pread(descriptor_, data, remaining_length, offset)
                                      : read(descriptor_, data, remaining_length));
    if (count < 0) return make_system_error(errno, "read " + path_);
    is_at_end_ = count == 0;
    length += count;
  }
  return buffer.get_slice(0, length);
}

Result<void> LocalFile::write_bytes(uint64_t offset, std::string_view bytes) {
  if (offset > write_offset_ && is_seekable()) {
    const auto size = static_cast<off_t>(offset);
    if (ftruncate(descriptor_, size) != 0 || lseek(descriptor_, size, SEEK_SET) < 0) {
      return make_system_error(errno, "extend " + path_);
    }
    write_offset_ = offset;
  }
  while (write_offset_ < offset) {
    static const std::string kZeros(64 << 10, '\0');
    QFS_RETURN_IF_ERROR(append_bytes(std::string_view(kZeros).substr(0, offset - write_offset_)));
  }
  return append_bytes(bytes);
}

Result<void> LocalFile::append_bytes(std::string_view bytes) {
  write_offset_ += bytes.size();
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
    if (count < 0) return make_system_error(errno, "write " + path_);
    bytes.remove_prefix(count);
  }
  return {};
}

Result<void> LocalFile::sync_contents() {
  if (fsync(descriptor_) != 0) return make_system_error(errno, "fsync " + path_);
  return {};
}

Result<void> LocalFile::close() {
  if (::close(std::exchange(descriptor_, -1)) != 0)
    return make_system_error(errno, "close " + path_);
  return {};
}

}  // namespace quorumfs
