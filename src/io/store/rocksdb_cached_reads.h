// Lets a thread read from RocksDB only what is in the block cache or in the kernel's page cache.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>

namespace rocksdb {
class FSRandomAccessFile;
}

namespace quorumfs {

// Returns a replacement for `file`, which is open at `path`, that obeys try_without_disk_reads().
std::unique_ptr<rocksdb::FSRandomAccessFile> add_page_cache_check(
    std::unique_ptr<rocksdb::FSRandomAccessFile> file, const std::string& path);

// Runs `operation`, and fails each of its file reads that would wait for the disk. Returns false if
// there was one; the operation's result is then invalid.
bool try_without_disk_reads(absl::FunctionRef<void()> operation);

}  // namespace quorumfs
