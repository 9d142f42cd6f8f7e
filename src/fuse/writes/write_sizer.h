#pragma once

#include "client/client.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

// Chooses the length of the parts of large writes. A whole stripe is fastest, but would miss its
// deadline on a slow or busy link, so it is used only while recent large writes were fast.
class WriteSizer {
 public:
  // The longest request of a kernel with the default limit.
  static constexpr size_t kMinPartLength = 1 << 20;

  explicit WriteSizer(Runtime& runtime) : runtime_(runtime) {}

  bool is_link_fast() const { return runtime_.get_time() < sample_expiry_time_; }
  size_t get_part_length() const { return is_link_fast() ? kMaxStripeLength : kMinPartLength; }

  // Runs `write`, which writes `length` bytes.
  Task<Result<WriteResult>> measure_write(size_t length, Task<Result<WriteResult>> write) {
    return length < kMinSampleLength ? std::move(write) : record_sample(length, std::move(write));
  }

 private:
  // A quarter of the time that a write has for its shards.
  static constexpr Duration kMaxStripeDuration = 250ms;
  static constexpr Duration kSampleLifetime = 10s;
  // The duration of a shorter write is mostly round trips.
  static constexpr size_t kMinSampleLength = kMinPartLength / 2;

  Task<Result<WriteResult>> record_sample(size_t length, Task<Result<WriteResult>> write) {
    const TimePoint start_time = runtime_.get_time();
    Result<WriteResult> result = co_await write;
    const bool is_fast = result && runtime_.get_time() - start_time <=
                                       kMaxStripeDuration * length / kMaxStripeLength;
    sample_expiry_time_ = is_fast ? start_time + kSampleLifetime : TimePoint();
    co_return result;
  }

  Runtime& runtime_;
  TimePoint sample_expiry_time_;
};

}  // namespace quorumfs
