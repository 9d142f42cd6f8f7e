#pragma once

#include <optional>

#include "client/data/batch_decoder.h"
#include "client/data/layout_cache.h"
#include "client/data/node_health.h"
#include "client/data/open_segment.h"
#include "common/hedge_policy.h"

namespace quorumfs {

// What the reads of one Lane learn and count together.
struct ReadStatistics {
  explicit ReadStatistics(Metrics& metrics);

  HedgePolicy hedge_policy;
  // A moving average over reads that needed no hedge.
  Duration typical_latency = 2ms;
  // Until then nodes are expected to be slow, because a hedge has won.
  TimePoint spare_source_end_time;
  // When the latest request was sent that has been answered.
  TimePoint answered_request_time;
  prometheus::Counter& hedge_counter;
  prometheus::Counter& decode_counter;
  prometheus::Counter& checksum_mismatch_counter;
};

// One attempt to read slices of one segment, with at most one request per fragment and step. It
// asks the data shards for the needed cells. If one fails, is late or is avoided, it collects 10
// fragments and decodes; if the result fails its checksum, it tries every other set of 10.
class BatchRead {
 public:
  // What an attempt does once only stalled shards are pending.
  enum class StallPolicy { kWait, kFailIfDamaged, kFail };

  BatchRead(DataPathContext& context, NodeHealthTable& health, ComputePool& compute_pool,
            ReadStatistics& statistics, SharedLocations locations,
            std::span<const StripeSlice> slices, char* output, Lane lane);

  // Call once. `stalled_shards` are requested only if the others do not suffice.
  // Errors: kUnavailable, kCorruption.
  Task<Result<void>> run(Deadline deadline, ShardSet stalled_shards, StallPolicy stall_policy);

  // The attempt has failed only because of its StallPolicy.
  bool has_ended_early() const { return has_ended_early_; }
  // Those that have left a request unanswered for long, in this attempt or an earlier one. None
  // if parity could not replace them all.
  ShardSet get_stalled_shards() const;
  // A location failed or is known to be unreachable, so the layout may have changed.
  bool has_impaired_shard() const;
  // A node answered that it lacks a range, or returned damaged bytes.
  bool has_damaged_shard() const { return has_damaged_shard_; }
  bool has_checksum_mismatch() const { return has_checksum_mismatch_; }
  // A request failed in a way that a retry may not.
  bool has_transient_failure() const { return has_transient_failure_; }

 private:
  struct Shard {
    // Best last.
    absl::InlinedVector<NodeHealth*, 1> nodes;
    // The latest request is for all ranges, so its result can be a source for decoding.
    bool is_source = false;
    int pending_request_count = 0;
    // Since then, `pending_request_count` has been positive.
    TimePoint request_time;
    // No longer counted on, though its response is still used.
    bool is_late = false;
    bool has_failed = false;
    Buffer source_bytes;
  };

  // Lower is better; 0 is a node without known problems.
  int get_node_rank(const NodeHealth& node) const;
  void start_direct_requests();
  void start_request(int shard_index, bool is_source);
  Task<void> fetch_shard(int shard_index, bool is_source);
  Task<Result<Buffer>> fetch_from_node(NodeHealth& node, int shard_index, const RangeSet& ranges);
  bool is_decoding_needed() const;
  bool is_failure_certain() const;
  int count_expected_sources() const;
  // Starts requests until `source_count` sources have arrived or are expected in time.
  void request_sources(int source_count);
  ShardSet get_pending_shards() const;
  bool is_queued_on_link(TimePoint start_time, TimePoint now) const;
  ShardSet find_stalled_shards(TimePoint now) const;
  // Returns true if any shard is late.
  bool mark_late_shards(ShardSet late_shards);
  // Tries the sets of 10 sources that have not been tried.
  Task<void> decode_new_combinations();
  void record_success(bool is_hedged, Duration latency);
  Failure describe_failure() const;

  DataPathContext& context_;
  NodeHealthTable& health_;
  ReadStatistics& statistics_;
  const SegmentId segment_id_;
  const Lane lane_;
  BatchDecoder decoder_;
  std::array<Shard, kShardCount> shards_;
  Deadline deadline_;
  ShardSet stalled_shards_;
  // Bit masks of shard indexes.
  uint32_t arrived_sources_ = 0;
  uint32_t tried_sources_ = 0;
  int pending_request_count_ = 0;
  // Those of which a node has answered that it lacks the ranges.
  ShardSet missing_shards_;
  bool has_decoded_ = false;
  bool has_ended_early_ = false;
  bool has_damaged_shard_ = false;
  bool has_checksum_mismatch_ = false;
  bool has_transient_failure_ = false;
  std::optional<Error> last_error_;
  WaitQueue progress_;
  TaskScope requests_;
};

}  // namespace quorumfs
