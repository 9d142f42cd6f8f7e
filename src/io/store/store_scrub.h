#pragma once

#include <functional>

#include "io/disk/disk.h"
#include "io/runtime/runtime.h"

namespace quorumfs {

// Leaves the disk to recovery and backfill after a start.
inline constexpr Duration kFirstScrubDelay = 10min;

// Waits until the scrub may read this many more bytes.
using ScrubThrottle = std::function<Task<void>(uint64_t byte_count)>;

// Like Disk::run(), but repeats `verification` while it fails for lack of descriptors.
template <typename Verification>
Task<std::invoke_result_t<Verification>> run_verification(Disk& disk, Verification verification) {
  while (true) {
    auto result = co_await disk.run(verification, DiskJobClass::kBackgroundRead);
    if (!has_error(result, ErrorCode::kUnavailable)) co_return result;
    co_await Runtime::get_current().sleep_for(1s);
  }
}

// Verifies all files of `store`, which is on `disk` and has the methods list_files() and
// verify_file() of KeyValueStore. Each file is one operation, so that the disk does not appear to
// hang. Errors: those of verify_file() that recur.
template <typename Store>
Task<Result<void>> verify_store_files(Disk& disk, Store& store, ScrubThrottle throttle) {
  const std::vector<std::string> names = co_await disk.run([&] { return store.list_files(); });
  for (const std::string& name : names) {
    const auto verify_file = [&] { return store.verify_file(name); };
    Result<uint64_t> size = co_await run_verification(disk, verify_file);
    // It may be temporary.
    if (has_error(size, ErrorCode::kIoError)) co_await Runtime::get_current().sleep_for(1min);
    if (!size) size = co_await run_verification(disk, verify_file);
    QFS_CO_RETURN_IF_ERROR(size);
    co_await throttle(*size);
  }
  co_return Result<void>();
}

}  // namespace quorumfs
