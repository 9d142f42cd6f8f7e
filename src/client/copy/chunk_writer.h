#pragma once

#include <algorithm>
#include <limits>

#include "client/data/data_path_context.h"
#include "client/transient_error.h"
#include "common/buffer.h"
#include "io/runtime/runtime.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Writes the chunks of one upload, and repeats their transient failures. The client's congestion
// window limits the number of writes, but the deadline of each is fixed whatever its length. So
// after a failure, chunks are split into short writes, which grow again while they are fast.
//
// The shards of a failed write stay queued for the link, and the congestion window is unlimited
// until a write ends. So the bytes in flight also have a limit, which grows with the observed rate.
class ChunkWriter {
 public:
  explicit ChunkWriter(Runtime& runtime) : runtime_(runtime) {}

  // `write(offset, bytes)` returns a task with a Result. Writing the same bytes to the same offset
  // again must be safe, whatever the outcome of an attempt. Must not be cancelled.
  template <typename Write>
  Task<Result<void>> write_chunk(Write write, uint64_t offset, Buffer data) {
    std::optional<TimePoint> first_failure_time;
    for (uint64_t written_bytes = 0; written_bytes < data.size();) {
      const auto get_length = [&] {
        return std::min(max_write_bytes_, data.size() - written_bytes);
      };
      co_await write_ended_.wait_until([&] {
        return in_flight_bytes_ == 0 || in_flight_bytes_ + get_length() <= max_in_flight_bytes_;
      });
      const uint64_t length = get_length();
      const TimePoint start_time = runtime_.get_time();
      const uint64_t start_acknowledged_bytes = acknowledged_bytes_;
      in_flight_bytes_ += length;
      const auto result =
          co_await write(offset + written_bytes, data.get_slice(written_bytes, length));
      in_flight_bytes_ -= length;
      write_ended_.notify_all();
      const TimePoint now = runtime_.get_time();
      if (result) {
        written_bytes += length;
        acknowledged_bytes_ += length;
        last_success_time_ = now;
        raise_in_flight_limit(acknowledged_bytes_ - start_acknowledged_bytes, now - start_time);
        if (now - start_time < kMaxGrowthLatency) {
          max_write_bytes_ = std::max(max_write_bytes_, 2 * length);
        }
        continue;
      }
      if (!first_failure_time) first_failure_time = now;
      if (!is_transient_error(result.error())) co_return Failure(result.error());
      if (now >= std::max(*first_failure_time, last_success_time_) + kRetryTimeout) {
        co_return make_error(result.error().code,
                             "no write succeeded for {} s, so the cluster is down or overloaded, "
                             "or the network is too slow: {}",
                             kRetryTimeout / 1s, result.error().message);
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
  static constexpr uint64_t kInitialInFlightBytes = 4 << 20;
  // The time in which the link can send the bytes in flight. Well below kRetryTimeout.
  static constexpr Duration kMaxBacklog = 3s;

  void raise_in_flight_limit(uint64_t delivered_bytes, Duration duration) {
    const uint64_t backlog_bytes =
        delivered_bytes * (kMaxBacklog / 1ms) / std::max<int64_t>(duration / 1ms, 1);
    max_in_flight_bytes_ = std::max(max_in_flight_bytes_, backlog_bytes);
  }

  Runtime& runtime_;
  uint64_t max_write_bytes_ = std::numeric_limits<uint64_t>::max();
  uint64_t max_in_flight_bytes_ = kInitialInFlightBytes;
  uint64_t in_flight_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;
  TimePoint last_success_time_;
  WaitQueue write_ended_;
};

}  // namespace quorumfs
