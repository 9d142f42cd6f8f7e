#pragma once

#include "client/data/segment_pool.h"
#include "client/data/shard_sender.h"
#include "common/hedge_policy.h"

namespace quorumfs {

// Makes stripes of one WriteClass durable. If a stripe's quorum fails or is late, it writes the
// stripe again to another segment and returns whichever copy is durable first.
class StripeWriter {
 public:
  StripeWriter(DataPathContext& context, NodeHealthTable& health, LayoutCache& layouts,
               ShardSender& sender, WriteClass write_class, uint64_t placement_seed);

  // `data` holds 1 to kMaxStripeLength bytes. Returns an extent for all of it, at file_offset 0.
  // Errors: kUnavailable, kOverloaded, kNoSpace.
  Task<Result<proto::Extent>> write_stripe(Buffer data, Deadline deadline, LeasedStripe* leased);

  SegmentPool& get_pool() { return pool_; }
  // Returns the segment of the first copy of the latest durable stripe, or null.
  std::shared_ptr<const OpenSegment> find_recent_segment() const { return recent_segment_.lock(); }

 private:
  void record_success(std::span<const StripeCopy> copies, const StripeCopy& winner, bool is_hedged);
  TimePoint get_hedge_time(const StripeTransfer& transfer) const;
  // Returns the segment for a further copy, or null if none is better or affordable.
  std::shared_ptr<OpenSegment> choose_hedge_segment(std::span<const StripeCopy> copies);
  ShardSet find_silent_members(const StripeTransfer& transfer) const;
  Failure describe_failure(const StripeTransfer& transfer) const;
  // Makes later writes avoid the nodes that did not answer, or fail at once without them.
  void record_timeout(const StripeTransfer& transfer);

  DataPathContext& context_;
  NodeHealthTable& health_;
  ShardSender& sender_;
  HedgePolicy hedge_policy_;
  // A hedge takes 1, and gets 2 back if it wins, so hedges stop where they do not help. Each stripe
  // moves the credit towards a fixed level.
  double hedge_credit_;
  // A moving average of the stripes' median shard latencies. It is high when most nodes are slow.
  Duration mean_latency_{0};
  std::weak_ptr<const OpenSegment> recent_segment_;
  prometheus::Counter& stripe_counter_;
  prometheus::Counter& hedge_counter_;
  prometheus::Counter& winning_hedge_counter_;
  SegmentPool pool_;
};

}  // namespace quorumfs
