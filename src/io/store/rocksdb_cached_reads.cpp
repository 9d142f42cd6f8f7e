#include "io/store/rocksdb_cached_reads.h"

#include <absl/container/inlined_vector.h>
#include <rocksdb/file_system.h>
#include <sys/mman.h>

#include <algorithm>

#include "io/process/descriptor.h"

namespace quorumfs {
namespace {

enum class DiskAccess { kAllowed, kForbidden, kRefused };

thread_local DiskAccess disk_access = DiskAccess::kAllowed;

// Uses mincore(2), because a read with RWF_NOWAIT can start readahead, which waits while the queue
// of a hung disk is full. The mapping is never accessed.
class PageCacheCheckingFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  PageCacheCheckingFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, const std::string& path)
      : FSRandomAccessFileOwnerWrapper(std::move(file)) {
    const Result<Descriptor> descriptor = Descriptor::open_path(path, O_RDONLY);
    if (!descriptor) return;
    file_bytes_ = ::lseek(descriptor->get_number(), 0, SEEK_END);
    mapping_ = ::mmap(nullptr, file_bytes_, PROT_NONE, MAP_SHARED, descriptor->get_number(), 0);
  }
  ~PageCacheCheckingFile() override {
    if (mapping_ != MAP_FAILED) ::munmap(mapping_, file_bytes_);
  }

  rocksdb::IOStatus Read(uint64_t offset, size_t length, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* context) const override {
    if (disk_access != DiskAccess::kAllowed && !is_in_page_cache(offset, length)) {
      disk_access = DiskAccess::kRefused;
      *result = {};
      return rocksdb::IOStatus::IOError("the range is not in the page cache");
    }
    return target()->Read(offset, length, options, result, scratch, context);
  }

  rocksdb::IOStatus Prefetch(uint64_t offset, size_t length, const rocksdb::IOOptions& options,
                             rocksdb::IODebugContext* context) override {
    if (disk_access != DiskAccess::kAllowed) return rocksdb::IOStatus::OK();
    return target()->Prefetch(offset, length, options, context);
  }

 private:
  bool is_in_page_cache(uint64_t offset, size_t length) const {
    if (mapping_ == MAP_FAILED || offset + length > file_bytes_) return false;
    const uint64_t page_bytes = ::getpagesize();
    const uint64_t begin = offset - offset % page_bytes;
    const uint64_t byte_count = offset + length - begin;
    absl::InlinedVector<unsigned char, 16> page_flags((byte_count + page_bytes - 1) / page_bytes);
    return ::mincore(static_cast<char*>(mapping_) + begin, byte_count, page_flags.data()) == 0 &&
           std::ranges::all_of(page_flags, [](unsigned char flags) { return (flags & 1) != 0; });
  }

  uint64_t file_bytes_ = 0;
  void* mapping_ = MAP_FAILED;
};

}  // namespace

std::unique_ptr<rocksdb::FSRandomAccessFile> add_page_cache_check(
    std::unique_ptr<rocksdb::FSRandomAccessFile> file, const std::string& path) {
  return std::make_unique<PageCacheCheckingFile>(std::move(file), path);
}

// Not inlined, because a caller on a Fiber may change its thread between two calls.
[[gnu::noinline]] bool try_without_disk_reads(absl::FunctionRef<void()> operation) {
  disk_access = DiskAccess::kForbidden;
  operation();
  return std::exchange(disk_access, DiskAccess::kAllowed) != DiskAccess::kRefused;
}

}  // namespace quorumfs
