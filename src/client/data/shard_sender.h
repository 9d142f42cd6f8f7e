#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/data/open_segment.h"
#include "client/data/write_admission.h"
#include "common/latency_estimate.h"
#include "erasure/stripe_codec.h"
#include "io/runtime/compute_pool.h"

namespace quorumfs {

// The delivery of consecutive stripes to one segment, with one request per node.
struct StripeTransfer {
  std::shared_ptr<OpenSegment> segment;
  WriteClass write_class;
  uint64_t fragment_offset = 0;
  // The sum over the stripes.
  uint32_t shard_length = 0;
  // Empty once the encoding has started.
  std::vector<PaddedStripe> unsent_stripes;
  TimePoint start_time;
  // The members are distinct nodes, and each answers for its own shard index only.
  ShardSet durable_shards;
  ShardSet failed_shards;
  // The latency of the seventh durable shard, with which the later ones are compared.
  std::optional<Duration> median_latency;
  // Of the shard that became durable last. It is a lower bound of a median that is still unknown.
  Duration max_latency{0};
  std::optional<Error> last_error;

  // Notified while the quorum is impaired, and at the outcome. One per unreleased stripe.
  absl::InlinedVector<WaitQueue*, 1> writer_queues;
  // Notified when the median latency becomes known and when no shard is pending.
  WaitQueue sender_queue;

  bool has_succeeded() const {
    return std::cmp_greater_equal(durable_shards.count(), write_class.required_shard_count);
  }
  bool has_failed() const {
    return std::cmp_greater(failed_shards.count(), write_class.get_tolerated_loss_count());
  }
  ShardSet get_pending_shards() const { return ~(durable_shards | failed_shards); }
  // True if the transfer cannot succeed without a further shard on one of `members`.
  bool needs_any_member(ShardSet members) const {
    return std::cmp_greater((failed_shards | (members & ~durable_shards)).count(),
                            write_class.get_tolerated_loss_count());
  }
  bool is_quorum_impaired() const {
    return needs_any_member(segment->select_members(
        [this](const NodeHealth& node) { return write_class.is_node_impaired(node); }));
  }
};

// One stripe of a transfer.
struct StripeCopy {
  std::shared_ptr<StripeTransfer> transfer;
  uint64_t fragment_offset = 0;

  bool has_succeeded() const { return transfer->has_succeeded(); }
  bool has_failed() const { return transfer->has_failed(); }
};

// Sends shards, keeps delivering those that are late (chasing), and compares each node's latency
// with that of its peers. A node whose late shards fill its share of the chase buffer gets no more
// until it catches up; backfill rebuilds what it missed.
class ShardSender {
 public:
  ShardSender(DataPathContext& context, NodeHealthTable& health, WriteAdmission& admission);

  // Appends `data` to `segment` as one stripe, and sends all 14 shards. Small stripes of
  // one iteration of the event loop share a transfer. The caller must call release_transfer()
  // before it destroys `writer_queue`.
  StripeCopy send_stripe(std::shared_ptr<OpenSegment> segment, const WriteClass& write_class,
                         const Buffer& data, WaitQueue& writer_queue);
  // Ends a writer's interest. After the last writer, the pending shards become late shards.
  void release_transfer(StripeTransfer& transfer, WaitQueue& writer_queue);

  // The mean over recent transfers.
  Duration get_first_shard_latency() const { return first_shard_latency_.get_mean(); }
  Task<bool> wait_for_transfers(Deadline deadline) { return tasks_.join(deadline); }

 private:
  std::shared_ptr<StripeTransfer> start_transfer(std::shared_ptr<OpenSegment> segment,
                                                 const WriteClass& write_class);
  Task<void> run_transfer(std::shared_ptr<StripeTransfer> transfer);
  Task<void> wait_until_loop_idle();
  // Each encodes the unsent stripes, and starts sending their 14 shards in `sends`.
  Task<void> encode_on_loop(StripeTransfer& transfer, TaskScope& sends);
  Task<void> encode_on_worker(StripeTransfer& transfer, TaskScope& sends);
  void start_sending(StripeTransfer& transfer, int first_shard_index,
                     std::span<const Buffer> shards, TaskScope& sends);
  Task<void> detect_slow_nodes(StripeTransfer& transfer);
  Task<void> send_shard(StripeTransfer& transfer, int shard_index, Buffer shard);
  // Returns an error if nothing should be sent to `node` now.
  Result<void> check_destination(const NodeHealth& node, const WriteClass& write_class) const;
  void finish_shard(StripeTransfer& transfer, int shard_index, Result<void> result);

  DataPathContext& context_;
  NodeHealthTable& health_;
  WriteAdmission& admission_;
  uint64_t late_bytes_ = 0;
  // Of recent transfers. A stripe whose first shards happen to be fast has no slow nodes.
  LatencyEstimate median_latency_{0s};
  LatencyEstimate first_shard_latency_{0s};
  prometheus::Counter& missed_shard_counter_;
  ComputePool compute_pool_;
  // Large transfers are sent in the order of their offsets, so that nodes append to their files.
  Semaphore bulk_order_mutex_{1};
  // The large stripes between send_stripe() and release_transfer().
  size_t bulk_stripe_count_ = 0;
  WaitQueue loop_idle_;
  Callback notify_loop_idle_{[this] { loop_idle_.notify_all(); }};
  TaskScope tasks_;
};

}  // namespace quorumfs
