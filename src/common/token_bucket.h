#pragma once

#include <algorithm>

#include "common/time.h"

namespace quorumfs {

// A token bucket that starts full. Tokens accrue with time, and through add_tokens().
class TokenBucket {
 public:
  TokenBucket(double tokens_per_second, double max_token_count)
      : tokens_per_second_(tokens_per_second),
        max_token_count_(max_token_count),
        token_count_(max_token_count) {}

  // Takes one token if there is one.
  bool try_acquire_token(TimePoint now) {
    if (!has_token(now)) return false;
    --token_count_;
    return true;
  }

  bool has_token(TimePoint now) { return get_available_time(now, 1) == now; }

  // Returns when the bucket will have `token_count` tokens. 0 waits only for the end of a deficit.
  TimePoint get_available_time(TimePoint now, double token_count = 0) {
    add_tokens(to_seconds(now - refill_time_) * tokens_per_second_);
    refill_time_ = now;
    if (token_count_ >= token_count) return now;
    if (tokens_per_second_ == 0) return kNoDeadline;
    return now + from_seconds((token_count - token_count_) / tokens_per_second_);
  }

  // Takes `token_count` tokens, even into a deficit, and returns when the caller may proceed: once
  // the deficit of the earlier callers has ended. A rate of 0 is unlimited.
  TimePoint reserve_tokens(TimePoint now, double token_count = 1) {
    const TimePoint start_time = get_available_time(now);
    if (tokens_per_second_ > 0) token_count_ -= token_count;
    return start_time;
  }

  void add_tokens(double token_count) {
    token_count_ = std::min(token_count_ + token_count, max_token_count_);
  }

 private:
  double tokens_per_second_;
  double max_token_count_;
  double token_count_;
  TimePoint refill_time_;
};

}  // namespace quorumfs
