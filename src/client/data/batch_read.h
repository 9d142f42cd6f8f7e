#pragma once

#include <optional>

#include "client/data/batch_decoder.h"
#include "client/data/fragment_fetcher.h"
#include "client/data/layout_cache.h"
#include "client/data/open_segment.h"
#include "client/data/parity_budget.h"
#include "client/data/read_window.h"
#include "client/data/shard_pieces.h"
#include "common/hedge_policy.h"

namespace quorumfs {

// What the reads of one client share.
struct ReadContext {
  // What the reads of one Lane learn together.
  struct LaneStatistics {
    HedgePolicy hedge_policy;
    // A moving average over reads that were not deferred and that no hedge has shortened.
    Duration typical_latency = 2ms;
    // Until then nodes are expected to be slow, because a hedge has won.
    TimePoint spare_source_end_time;
  };

  ReadContext(DataPathContext& context, NodeHealthTable& health);

  Runtime& runtime;
  const DataPathOptions& options;
  NodeHealthTable& health;
  ComputePool compute_pool;
  FragmentFetcher fetcher;
  ReadWindow window;
  ParityBudget parity_budget;
  // Requests that start before it have the longer stall timeout.
  TimePoint congestion_end_time;
  std::array<LaneStatistics, kLaneCount> lane_statistics;
  prometheus::Counter& hedge_counter;
  prometheus::Counter& decode_counter;
  prometheus::Counter& checksum_mismatch_counter;
};

// One attempt to read slices of one segment. It asks the data shards for the needed cells. If one
// fails, stalls, is late or is avoided, it collects that shard's ranges from 10 fragments and
// decodes; if the result fails its checksum, it tries every other set of 10. It fetches no byte
// twice. A shard stalls when there is no evidence of its progress; one that is only late or
// avoided is replaced within the ParityBudget.
class BatchRead {
 public:
  // What an attempt does once only stalled shards are pending.
  enum class StallPolicy { kWait, kFailIfDamaged, kFail };

  BatchRead(ReadContext& context, ReadWindow::Permit& permit, SharedLocations locations,
            std::span<const StripeSlice> slices, char* output, Lane lane);

  // Call once. It ends after `timeout` or at `deadline`; both restart at get_progress_time().
  // `stalled_shards` are requested only if the others do not suffice.
  // Errors: kUnavailable, kCorruption.
  Task<Result<void>> run(ReadDeadline deadline, Duration timeout, ShardSet stalled_shards,
                         StallPolicy stall_policy);

  // When a request that had waited for long last made progress, while enough shards did so.
  TimePoint get_progress_time() const { return progress_time_; }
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
    RangeSet requested_ranges;
    ShardPieces pieces;
    // Those without a result. A request is also pending while its result is being verified.
    absl::InlinedVector<std::shared_ptr<FragmentFetch>, 1> fetches;
    int pending_request_count = 0;
    // Since then, `pending_request_count` has been positive.
    TimePoint request_time;
  };

  // Lower is better; 0 is a node without known problems.
  int get_node_rank(const NodeHealth& node) const;
  int get_shard_rank(int shard_index) const;
  ShardSet get_pending_shards() const;
  // The data shards whose cells have not been verified yet.
  ShardSet get_needed_shards() const;
  RangeSet get_direct_ranges(ShardSet shards) const;

  void start_direct_requests();
  void start_request(int shard_index, RangeSet ranges);
  Task<void> fetch_shard(int shard_index, RangeSet ranges, TimePoint start_time);
  void record_fetch(const FragmentFetch& fetch, int shard_index);
  void record_checksum_mismatch();
  void record_progress(const FragmentFetch& fetch);
  void excuse_pause(Duration duration);

  // These two return when they must be called again.
  TimePoint detect_stalled_shards();
  TimePoint hedge_late_shards();
  // Returns the median latency of the responses that were not deferred, or 0.
  Duration get_peer_latency() const;
  // Returns true if the shards that have neither failed nor stalled suffice.
  bool has_enough_live_shards() const;
  bool is_failure_certain() const;
  void update_permit_state();

  // Returns the bytes that decoding `shards` would add to those requested. Returns nullopt if it
  // would need a node whose rank is above `max_rank`, or would add load to a busy one.
  std::optional<uint64_t> get_replacement_cost(ShardSet shards, int max_rank) const;
  void spend_parity_budget(uint64_t byte_count);
  void add_decode_ranges(const RangeSet& ranges);
  // Lists the shards that could be sources, best first.
  absl::InlinedVector<int, kShardCount> list_sources(const RangeSet& ranges) const;
  // Starts requests until `source_count` sources have arrived or are expected in time.
  void request_sources(int source_count);
  // Tries the sets of 10 sources that have not been tried.
  Task<void> decode_new_combinations();

  void record_success(Duration latency);
  Failure describe_failure() const;

  ReadContext& context_;
  ReadContext::LaneStatistics& statistics_;
  ReadWindow::Permit& permit_;
  const SegmentId segment_id_;
  const Lane lane_;
  BatchDecoder decoder_;
  std::array<Shard, kShardCount> shards_;
  // The time of the present iteration of run().
  TimePoint now_;
  TimePoint progress_time_;
  // In arrival order.
  absl::InlinedVector<Duration, kShardCount> response_latencies_;
  ShardSet failed_shards_;
  ShardSet stalled_shards_;
  // From an earlier attempt. They stay stalled until their own nodes answer.
  ShardSet earlier_stalled_shards_;
  // No longer counted on, though their responses are still used.
  ShardSet late_shards_;
  // Those of which a node has answered that it lacks the ranges.
  ShardSet missing_shards_;
  // What the sources must supply. It only grows.
  RangeSet decode_ranges_;
  ShardSet arrived_sources_;
  ShardSet tried_sources_;
  uint64_t spent_parity_bytes_ = 0;
  TimePoint parity_spending_time_;
  bool is_hedged_ = false;
  bool is_deferred_ = false;
  bool has_decoded_ = false;
  bool has_ended_early_ = false;
  bool has_damaged_shard_ = false;
  bool has_checksum_mismatch_ = false;
  bool has_transient_failure_ = false;
  std::optional<Error> last_error_;
  WaitQueue changed_;
  TaskScope requests_;
};

}  // namespace quorumfs
