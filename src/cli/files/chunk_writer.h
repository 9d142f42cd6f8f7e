#pragma once

#include <algorithm>
#include <limits>

#include "client/data/data_path_context.h"
#include "client/transient_error.h"
#include "common/buffer.h"
#include "io/runtime.h"

namespace quorumfs {

// Writes the chunks of one upload, and repeats their transient failures. The client's congestion
// window limits the number of writes, but the deadline of each is fixed whatever its length. So
// after a failure, chunks are split into short writes, which grow again while they are fast.
class ChunkWriter {
 public:
  explicit ChunkWriter(Runtime& runtime) : runtime_(runtime) {}

  // `write(offset, bytes)` returns a task with a Result. Writing the same bytes to the same offset
  // again must be safe, whatever the outcome of an attempt.
  template <typename Write>
  Task<Result<void>> write_chunk(Write write, uint64_t offset, Buffer data) {
    std::optional<TimePoint> first_failure_time;
    for (uint64_t written_bytes = 0; written_bytes < data.size();) {
      const uint64_t length = std::min(max_write_bytes_, data.size() - written_bytes);
      const TimePoint start_time = runtime_.get_time();
      const auto result =
          co_await write(offset + written_bytes, data.get_slice(written_bytes, length));
      const TimePoint now = runtime_.get_time();
      if (result) {
        written_bytes += length;
        last_success_time_ = now;
        if (now - start_time < kMaxGrowthLatency) {
          max_write_bytes_ = std::max(max_write_bytes_, 2 * length);
        }
        continue;
      }
      if (!first_failure_time) first_failure_time = now;
      if (!is_transient_error(result.error()) ||
          now >= std::max(*first_failure_time, last_success_time_) + kRetryTimeout) {
        co_return Failure(result.error());
      }
      max_write_bytes_ = kLargeTransferBytes;
      co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
    }
    co_return Result<void>{};
  }

 private:
  // Counted from a chunk's first failure or the last success of any chunk, whichever is later.
  static constexpr Duration kRetryTimeout = 10s;
  static constexpr Duration kRetryDelay = 300ms;
  // Twice this is still below the latency target of the congestion window.
  static constexpr Duration kMaxGrowthLatency = 150ms;

  Runtime& runtime_;
  uint64_t max_write_bytes_ = std::numeric_limits<uint64_t>::max();
  TimePoint last_success_time_;
};

}  // namespace quorumfs
