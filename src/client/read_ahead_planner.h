#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "common/ids.h"
#include "common/range_set.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

// Read-ahead is split at multiples of this, so that a read waits only for the part it needs.
inline constexpr uint64_t kReadAheadChunkBytes = kMaxStripeLength;

// Detects sequential reads and chooses the file ranges to fetch before they are requested. The
// window is proportional to the bytes read in sequence, so a reader that stops wastes little.
class ReadAheadPlanner {
 public:
  // The windows of the streams that are being read share `max_total_bytes` equally. Larger ones
  // would evict each other from the cache before they are read.
  ReadAheadPlanner(uint64_t max_window_bytes, uint64_t max_total_bytes)
      : max_window_bytes_(max_window_bytes), max_total_bytes_(max_total_bytes) {}

  void set_max_total_bytes(uint64_t max_total_bytes) { max_total_bytes_ = max_total_bytes; }
  // Records a read of `range`, and returns the range to fetch now, which may be empty.
  Range plan_read_ahead(FileHandle handle, Range range, uint64_t file_size);

 private:
  struct Stream {
    // The bytes that were read in sequence.
    Range consumed;
    uint64_t fetched_end = 0;
    uint64_t last_period = 0;
  };

  // Returns the number of streams with a sequential read in this period of reads, or in the
  // previous one if that is larger.
  uint64_t count_active_streams(Stream& read_stream);

  const uint64_t max_window_bytes_;
  uint64_t max_total_bytes_;
  uint64_t sequential_read_count_ = 0;
  uint64_t period_stream_count_ = 0;
  uint64_t previous_period_stream_count_ = 0;
  absl::flat_hash_map<FileHandle, Stream> streams_;
};

}  // namespace quorumfs
