#pragma once

#include <memory>
#include <optional>
#include <span>

#include "client/data/layout_cache.h"
#include "client/data/open_segment.h"
#include "common/circuit_breaker.h"
#include "common/token_bucket.h"

namespace quorumfs {

// Keeps an active segment and, on other nodes where possible, a standby for hedges and for times
// when the active one has slow members. A background task opens a segment's successor before it is
// needed. After a minute without writes that task ends; the segments and their connections stay.
class SegmentPool {
 public:
  // Pools with equal `placement_seed` use the same nodes, until one of those is nearly full.
  SegmentPool(DataPathContext& context, NodeHealthTable& health, LayoutCache& layouts,
              WriteClass write_class, uint64_t placement_seed);

  const WriteClass& get_write_class() const { return write_class_; }

  // Opens the active segment in the background.
  void prepare_for_writes();
  // Returns the best segment that can reach the required shard count, or null. It has room for a
  // stripe until the caller next suspends.
  std::shared_ptr<OpenSegment> find_segment();
  // Like find_segment(), but waits while a segment is being opened. Fails within 50 ms if too few
  // nodes are reachable. Errors: kUnavailable, kOverloaded, kNoSpace.
  Task<Result<std::shared_ptr<OpenSegment>>> wait_for_segment(Deadline deadline);
  // Returns a segment that needs neither `late_nodes` nor impaired nodes for the required shard
  // count, or null.
  std::shared_ptr<OpenSegment> find_alternative(std::span<const NodeHealth* const> late_nodes);

  // Returns the segments that a write could use now. It does not count as a use of the pool.
  std::vector<std::shared_ptr<OpenSegment>> list_segments() const;

  // Retires all segments of `epoch` and earlier.
  void abandon_epoch(Epoch epoch);

 private:
  struct Slot {
    std::shared_ptr<OpenSegment> segment;
    // From its age, or from a new epoch.
    TimePoint rotation_time;
    TimePoint impaired_since = kNoDeadline;
    std::array<std::shared_ptr<void>, kShardCount> connections;
    bool has_seen_new_epoch = false;
  };
  static constexpr size_t kActiveSlot = 0;
  static constexpr size_t kStandbySlot = 1;

  void record_use();
  bool can_append(const Slot& slot) const;
  int count_impaired_members(const OpenSegment& segment) const;
  bool is_rotation_due(Slot& slot);
  // Returns true if the slot's members are bad enough to look for better ones.
  // True if a member has room for only a few more segments of this size.
  bool has_nearly_full_member(const OpenSegment& segment) const;
  bool needs_other_nodes(Slot& slot);
  Result<SegmentNodes> choose_nodes(size_t slot_index);
  // Lower is better.
  int compute_node_cost(const NodeHealth& node) const;
  bool is_improvement(const SegmentNodes& nodes, const OpenSegment& segment);

  Task<void> maintain_segments();
  // Returns true if it opened a segment.
  Task<Result<bool>> maintain_slot(size_t slot_index);

  DataPathContext& context_;
  NodeHealthTable& health_;
  LayoutCache& layouts_;
  const WriteClass write_class_;
  uint64_t placement_seed_;
  uint64_t max_fragment_length_ = 0;

  std::array<Slot, 2> slots_;
  Epoch min_epoch_ = 0;
  TimePoint last_use_time_;
  TokenBucket avoidance_limiter_;
  // Of the latest segment.
  Duration open_duration_{0};
  // When the standby is opened.
  TimePoint standby_time_ = kNoDeadline;
  // Why the latest attempt to open the active segment failed, if it did.
  std::optional<Error> open_error_;
  CircuitBreaker placement_breaker_;
  WaitQueue segments_changed_;
  prometheus::Counter& opened_counter_;
  TaskScope tasks_;
};

}  // namespace quorumfs
