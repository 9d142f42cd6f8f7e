#pragma once

#include "client/data/segment_pool.h"
#include "client/data/shard_sender.h"

namespace quorumfs {

// Makes stripes of one WriteClass durable. If a stripe's quorum fails or depends on slow nodes, it
// writes the stripe again to the segment's successor and returns whichever copy is durable first.
class StripeWriter {
 public:
  StripeWriter(DataPathContext& context, NodeHealthTable& health, LayoutCache& layouts,
               ShardSender& sender, WriteClass write_class, uint64_t placement_seed);

  // `data` holds 1 to kMaxStripeLength bytes. Returns an extent for all of it, at file_offset 0.
  // `busy_deadline` replaces an earlier `deadline` if the nodes are only busy at that time.
  // Errors: kUnavailable, kOverloaded, kNoSpace.
  Task<Result<proto::Extent>> write_stripe(Buffer data, Deadline deadline, Deadline busy_deadline);

  SegmentPool& get_pool() { return pool_; }

 private:
  ShardSet find_silent_members(const StripeTransfer& transfer) const;
  // Whether pending shards would let a durable stripe survive the loss of a rack.
  bool should_wait_for_racks(const StripeTransfer& transfer) const;
  // A hedge needs no budget if the write would probably fail without it.
  bool should_hedge(const StripeTransfer& transfer);
  Failure describe_failure(const StripeTransfer& transfer) const;
  // Makes later writes avoid the nodes that did not answer, or fail at once without them.
  void record_timeout(const StripeTransfer& transfer);

  DataPathContext& context_;
  NodeHealthTable& health_;
  ShardSender& sender_;
  prometheus::Counter& stripe_counter_;
  prometheus::Counter& hedge_counter_;
  prometheus::Counter& winning_hedge_counter_;
  prometheus::Counter& rack_exposure_counter_;
  TokenBucket hedge_budget_;
  SegmentPool pool_;
};

}  // namespace quorumfs
