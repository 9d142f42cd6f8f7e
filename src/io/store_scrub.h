#pragma once

#include <functional>

#include "io/disk.h"

namespace quorumfs {

// Leaves the disk to recovery and backfill after a start.
inline constexpr Duration kFirstScrubDelay = 10min;

// Waits until the scrub may read this many more bytes.
using ScrubThrottle = std::function<Task<void>(uint64_t byte_count)>;

// Verifies all files of `store`, which is on `disk` and has the methods list_files() and
// verify_file() of KeyValueStore. Each file is one operation, so that the disk does not appear to
// hang. Errors: those of verify_file().
template <typename Store>
Task<Result<void>> verify_store_files(Disk& disk, Store& store, ScrubThrottle throttle) {
  const std::vector<std::string> names = co_await disk.run([&] { return store.list_files(); });
  for (const std::string& name : names) {
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t size,
                            co_await disk.run([&] { return store.verify_file(name); }));
    co_await throttle(size);
  }
  co_return Result<void>();
}

}  // namespace quorumfs
