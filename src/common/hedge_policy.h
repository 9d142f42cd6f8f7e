#pragma once

#include <algorithm>

#include "common/token_bucket.h"

namespace quorumfs {

// Decides when a late request is duplicated, and limits the share of duplicates with a token
// bucket. The margin adapts so that about 2% of requests get a hedge that does not win.
class HedgePolicy {
 public:
  // `peer_latency` is what the same work takes on nodes that are not slow.
  Duration get_delay(Duration peer_latency) const { return 2 * peer_latency + margin_; }

  bool try_acquire_token() { return tokens_.try_acquire_token(TimePoint()); }

  void record_unhedged_request() {
    tokens_.add_tokens(kTokensPerRequest);
    margin_ = std::max(margin_ - margin_ / 200, kMinMargin);
  }

  void record_redundant_hedge() { margin_ = std::min(margin_ + margin_ / 4, kMaxMargin); }

 private:
  static constexpr double kTokensPerRequest = 0.1;
  static constexpr double kMaxTokens = 32;
  static constexpr Duration kMinMargin = 200us;
  static constexpr Duration kMaxMargin = 100ms;

  TokenBucket tokens_{/*tokens_per_second=*/0, kMaxTokens};
  Duration margin_ = 2ms;
};

}  // namespace quorumfs
