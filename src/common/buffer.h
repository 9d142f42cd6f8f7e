#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "common/check.h"

namespace quorumfs {

// A reference-counted slice of bytes. Copies and slices share the storage, which is filled once
// through get_mutable_data() and treated as immutable after it has been shared.
class Buffer {
 public:
  Buffer() = default;

  // The contents are uninitialized.
  static Buffer allocate(size_t size);
  // Aligned for direct I/O. The contents are uninitialized.
  static Buffer allocate_aligned(size_t size);
  static Buffer copy_from(std::string_view bytes);

  const char* data() const { return data_.get(); }
  char* get_mutable_data() { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view get_view() const { return {data(), size_}; }

  Buffer get_slice(size_t offset, size_t length) const {
    QFS_CHECK(offset <= size_ && length <= size_ - offset);
    return {std::shared_ptr<char[]>(data_, data_.get() + offset), length};
  }

 private:
  Buffer(std::shared_ptr<char[]> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<char[]> data_;
  size_t size_ = 0;
};

inline constexpr size_t kDirectIoAlignment = 4096;

}  // namespace quorumfs
