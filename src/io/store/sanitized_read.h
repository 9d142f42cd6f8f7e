#pragma once

#include <string_view>

#if __has_feature(thread_sanitizer)
extern "C" void __tsan_read_range(const void* address, size_t length);
#endif

namespace quorumfs {

// Tells ThreadSanitizer that RocksDB reads `buffer` during this object's lifetime. A report with a
// frame of RocksDB is suppressed, so the first and the last access must have none.
class SanitizedRead {
 public:
  explicit SanitizedRead(std::string_view buffer) : buffer_(buffer) { record_read(); }
  SanitizedRead(const SanitizedRead&) = delete;
  ~SanitizedRead() { record_read(); }

 private:
  void record_read() const {
#if __has_feature(thread_sanitizer)
    __tsan_read_range(buffer_.data(), buffer_.size());
#endif
  }

  [[maybe_unused]] std::string_view buffer_;
};

}  // namespace quorumfs
