#include "file_cursor.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "interpreter_access.h"

namespace quorumfs::api {
namespace {

namespace py = pybind11;
using Clock = std::chrono::steady_clock;

constexpr size_t kMinBlockBytes = 4 << 20;
constexpr size_t kMaxBlockBytes = 16 << 20;
// Far below the deadline of a write, also after the block size has doubled.
constexpr std::chrono::milliseconds kFastWriteDuration{50};

[[noreturn]] void raise_unsupported_operation(const std::string& mode, const char* operation) {
  PyErr_Format(py::module_::import("io").attr("UnsupportedOperation").ptr(),
               "mode '%s' does not allow %s", mode.c_str(), operation);
  throw py::error_already_set();
}

// io.BufferedWriter and io.BufferedRandom pass a view that no object exports. Python code cannot
// create one.
bool is_from_buffered_writer(const py::object& data) {
  return PyMemoryView_Check(data.ptr()) && PyMemoryView_GET_BASE(data.ptr()) == nullptr;
}

}  // namespace

File FileCursor::get_file() const {
  if (!file_) throw py::value_error("I/O operation on closed file");
  return *file_;
}

File FileCursor::get_readable_file() const {
  if (!is_readable()) raise_unsupported_operation(mode_, "reading");
  return get_file();
}

File FileCursor::get_writable_file() const {
  if (!is_writable()) raise_unsupported_operation(mode_, "writing");
  return get_file();
}

void FileCursor::close_file() {
  const std::optional<File> file = std::exchange(file_, std::nullopt);
  if (!file || !is_writable()) return;
  const GilRelease release;
  file->close();
}

// The child of a fork() can inherit a locked mutex. All its requests are refused anyway.
std::unique_lock<std::mutex> FileCursor::lock_position() {
  return getpid() == process_id_ ? std::unique_lock(mutex_) : std::unique_lock<std::mutex>();
}

size_t FileCursor::write_data(const py::object& data) {
  const File file = get_writable_file();
  const ExportedBuffer buffer(data, PyBUF_SIMPLE);
  const bool is_buffered = is_from_buffered_writer(data);
  const GilRelease release;
  const auto lock = lock_position();
  if (is_buffered && refuses_buffered_writes_) {
    throw OutcomeUnknownError(ETIMEDOUT, "outcome_unknown",
                              "an earlier write of this buffer may have been applied, so it is not "
                              "repeated; open the file again and read it");
  }
  try {
    write_blocks(file, buffer.get_view());
  } catch (const OutcomeUnknownError&) {
    refuses_buffered_writes_ |= is_buffered && is_appending_;
    throw;
  } catch (const PartialWrite&) {
    refuses_buffered_writes_ |= is_buffered;
    throw;
  }
  return buffer.get_size();
}

// Each block has its own deadline, which a small one meets on a slow network too. The stripes of a
// large one travel in parallel, so blocks grow while they are written quickly.
void FileCursor::write_blocks(const File& file, std::string_view data) {
  size_t block_bytes = data.size() <= kMaxTransferBytes ? data.size() : kMinBlockBytes;
  for (size_t written_bytes = 0; written_bytes < data.size();) {
    const std::string_view block = data.substr(written_bytes, block_bytes);
    const Clock::time_point start_time = Clock::now();
    try {
      if (is_appending_) {
        position_ = file.append(block) + block.size();
      } else {
        file.write(position_, block);
        position_ += block.size();
      }
    } catch (const FileGoneError&) {
      throw;
    } catch (const Error& error) {
      if (written_bytes == 0) throw;
      throw PartialWrite{error, written_bytes};
    }
    written_bytes += block.size();
    const bool is_fast = Clock::now() - start_time < kFastWriteDuration;
    block_bytes =
        std::clamp(is_fast ? block_bytes * 2 : block_bytes / 2, kMinBlockBytes, kMaxBlockBytes);
  }
}

size_t FileCursor::read_and_advance(const File& file, char* destination, size_t length) {
  const auto lock = lock_position();
  const size_t byte_count = file.read(position_, destination, length);
  position_ += byte_count;
  return byte_count;
}

py::bytes FileCursor::read_bytes(size_t length) {
  const File file = get_readable_file();
  length = std::min(length, kMaxTransferBytes);
  return read_new_bytes(
      length, [&](char* destination) { return read_and_advance(file, destination, length); });
}

size_t FileCursor::read_into(const py::object& destination) {
  const File file = get_readable_file();
  const ExportedBuffer buffer(destination, PyBUF_WRITABLE);
  const GilRelease release;
  // Callers such as pickle take a short result as the end of the file.
  size_t total_length = 0;
  while (true) {
    const size_t length =
        read_and_advance(file, buffer.get_data() + total_length, buffer.get_size() - total_length);
    total_length += length;
    if (length < kMaxTransferBytes || total_length == buffer.get_size()) return total_length;
  }
}

uint64_t FileCursor::seek_position(int64_t offset, int whence) {
  const File file = get_file();
  if (whence != SEEK_SET && whence != SEEK_CUR && whence != SEEK_END) {
    throw py::value_error("whence must be SEEK_SET, SEEK_CUR or SEEK_END: " +
                          std::to_string(whence));
  }
  const GilRelease release;
  const auto lock = lock_position();
  const uint64_t origin = whence == SEEK_END   ? file.get_status().size
                          : whence == SEEK_CUR ? position_.load()
                                               : 0;
  int64_t position = 0;
  if (__builtin_add_overflow(origin, offset, &position) || position < 0) {
    throw Error(EINVAL, "invalid_argument",
                "offset " + std::to_string(offset) + " gives a negative or too large position");
  }
  return position_ = position;
}

bool FileCursor::advance_position(uint64_t expected_position, uint64_t byte_count) {
  const auto advance = [&] {
    return position_.compare_exchange_strong(expected_position, expected_position + byte_count);
  };
  // Releasing the GIL for each line would cost a switch interval beside a busy thread.
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) return advance();
  const GilRelease release;
  const auto lock = lock_position();
  return advance();
}

}  // namespace quorumfs::api
