#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "common/ids.h"
#include "common/range_set.h"

namespace quorumfs {

// Detects sequential reads and chooses the file ranges to fetch before they are requested. The
// window is proportional to the bytes read in sequence, so a reader that stops wastes little.
class ReadAheadPlanner {
 public:
  explicit ReadAheadPlanner(uint64_t max_window_bytes) : max_window_bytes_(max_window_bytes) {}

  // Records a read of `range`, and returns the range to fetch now, which may be empty.
  Range plan_read_ahead(FileHandle handle, Range range, uint64_t file_size);

 private:
  struct Stream {
    // The bytes that were read in sequence.
    Range consumed;
    uint64_t fetched_end = 0;
  };

  const uint64_t max_window_bytes_;
  absl::flat_hash_map<FileHandle, Stream> streams_;
};

}  // namespace quorumfs
