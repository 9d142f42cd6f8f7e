#pragma once

#include <memory>
#include <string>

#include "io/store/key_value_store.h"

namespace rocksdb {
struct Options;
}

namespace quorumfs {

// Returns the options that open_rocksdb_store() uses, without its listeners and environment.
rocksdb::Options create_rocksdb_options();

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory);
// The same with a changed copy of create_rocksdb_options().
Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                          rocksdb::Options options);

inline constexpr uint64_t kMinBlockCacheBytes = 4 << 20;

// Limits the cache that all stores of the process share. Requires at least kMinBlockCacheBytes.
void set_max_block_cache_bytes(uint64_t byte_count);

struct RocksDbMemoryUsage {
  size_t memtable_bytes = 0;
  size_t block_cache_bytes = 0;
};

// Returns the totals of all stores of the process. Thread-safe.
RocksDbMemoryUsage get_rocksdb_memory_usage();

}  // namespace quorumfs
