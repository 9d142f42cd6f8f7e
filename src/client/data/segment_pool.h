#pragma once

#include <memory>
#include <optional>

#include "client/data/layout_cache.h"
#include "client/data/open_segment.h"
#include "common/circuit_breaker.h"
#include "common/token_bucket.h"

namespace quorumfs {

// Provides the segment to which one class of stripes is appended. A background task opens its
// successor before it is needed, and when members are slow or lost. After a minute without writes
// that task ends; the segment and its connections stay.
class SegmentPool {
 public:
  // Pools with equal `placement_seed` use the same nodes, until one of those is nearly full or the
  // pool has written 256 MiB.
  SegmentPool(DataPathContext& context, NodeHealthTable& health, LayoutCache& layouts,
              WriteClass write_class, uint64_t placement_seed);

  const WriteClass& get_write_class() const { return write_class_; }

  // Applies to later stripes.
  void set_lane(Lane lane);

  // Opens the segment in the background.
  void prepare_for_writes();
  // Returns the segment if it can reach the required shard count, or null. It has room for a
  // stripe until the caller next suspends.
  std::shared_ptr<OpenSegment> find_segment();
  // Like find_segment(), but waits while a segment is being opened. Fails within 50 ms if too few
  // nodes are reachable. Errors: kUnavailable, kOverloaded, kNoSpace.
  Task<Result<std::shared_ptr<OpenSegment>>> wait_for_segment(Deadline deadline);

  void record_durable_stripe(Duration latency);
  // Retires all segments of `epoch` and earlier.
  void abandon_epoch(Epoch epoch);

 private:
  using Connections = std::array<std::shared_ptr<void>, kShardCount>;

  void record_use();
  bool can_append() const;
  bool is_rotation_due();
  bool is_copyset_exhausted() const;
  // True if a member has room for only a few more segments of this size.
  bool has_nearly_full_member() const;
  bool has_unwritable_member() const;
  bool has_stalled_quorum() const;
  // True if each quorum needs all members that are not slow, and so waits for every pause of
  // theirs.
  bool lacks_fast_spare() const;
  bool has_persistently_slow_member() const;
  Result<SegmentNodes> choose_nodes();
  // Lower is better.
  int compute_node_cost(const NodeHealth& node) const;
  int get_rack_excess() const;
  // True if nodes have returned, so that a new segment would be spread better over the racks.
  bool can_improve_rack_spread();
  bool is_improvement(const SegmentNodes& nodes);
  Connections hold_connections(const OpenSegment& segment);

  Task<void> maintain_segment();
  // Returns the members of the successor, or nullopt if the segment should stay.
  std::optional<SegmentNodes> plan_replacement();
  Task<Result<void>> replace_segment(SegmentNodes nodes);

  DataPathContext& context_;
  NodeHealthTable& health_;
  LayoutCache& layouts_;
  WriteClass write_class_;
  uint64_t placement_seed_;
  // The total fragment length of the earlier segments with that seed.
  uint64_t copyset_fragment_bytes_ = 0;
  uint64_t max_fragment_length_ = 0;

  std::shared_ptr<OpenSegment> segment_;
  Connections connections_;
  // From the segment's age, or from a new epoch.
  TimePoint rotation_time_;
  bool has_seen_new_epoch_ = false;
  // A member is replaced at this overdue duration.
  Duration max_overdue_duration_{0};

  Epoch min_epoch_ = 0;
  TimePoint last_use_time_;
  TokenBucket avoidance_limiter_;
  // Why the latest attempt to open a segment failed, if it did.
  std::optional<Error> open_error_;
  CircuitBreaker placement_breaker_;
  WaitQueue segments_changed_;
  prometheus::Counter& opened_counter_;
  TaskScope tasks_;
};

}  // namespace quorumfs
