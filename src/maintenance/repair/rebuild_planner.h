#pragma once

#include "maintenance/reclamation/epoch_tracker.h"
#include "maintenance/repair/rebuild_scheduler.h"
#include "maintenance/repair/segment_assessment.h"
#include "maintenance/repair/segment_health.h"

namespace quorumfs {

// Decides after each check which fragments are rebuilt where they are, and which move.
class RebuildPlanner {
 public:
  // While a `backfill wait` needs a segment, a stalled fragment moves after at most this long.
  static constexpr Duration kAwaitedRelocationDelay = 5s;

  RebuildPlanner(const LeaderContext& context, EpochTracker& epochs, FragmentProber& prober,
                 RebuildScheduler& scheduler);

  // Updates `health.incomplete_fragments`, and submits or cancels the segment's jobs. Returns the
  // changes of `record` that the caller should propose.
  std::vector<proto::SegmentUpdate> plan_rebuilds(const proto::SegmentRecord& record,
                                                  const SegmentAssessment& assessment,
                                                  bool is_awaited, SegmentHealth& health);

 private:
  struct Check {
    const proto::SegmentRecord& record;
    const SegmentAssessment& assessment;
    SegmentId segment_id;
    bool is_awaited;
    bool is_closed;
    int lowest_shard_count;
    std::optional<proto::FragmentLocation> move_target;

    // True if `move_target` is for `shard_index`, and is not its newest location yet.
    bool is_move_requested(uint32_t shard_index) const;
  };

  // True if the segment needs nothing but the move to `health.move_target`, and that node works.
  bool can_continue_move(const proto::SegmentRecord& record, const SegmentAssessment& assessment,
                         const SegmentHealth& health) const;
  // The only free nodes may be retired for `blocked_index`. Returns the move of another fragment to
  // one of them, after which that fragment's node can take `blocked_index`.
  std::optional<proto::FragmentLocation> find_unblocking_move(const proto::SegmentRecord& record,
                                                              uint32_t blocked_index) const;
  bool is_usable_target(NodeId node_id) const;
  void update_fragment(const Check& check, uint32_t shard_index, SegmentHealth& health);
  // Returns false if the fragment must move and no node can take it.
  bool plan_fragment(const Check& check, uint32_t shard_index, IncompleteFragment& fragment);
  // True if the fragment stays on its absent node, because the cluster lacks space for its repair.
  bool is_repair_deferred(const Check& check, uint32_t shard_index) const;
  bool is_relocation_due(const Check& check, uint32_t shard_index,
                         const IncompleteFragment& fragment) const;
  // True if `fragment` should return to `node_id`, which is up and has failed an earlier rebuild.
  bool can_retry_target(const Check& check, const IncompleteFragment& fragment, NodeId node_id,
                        const RangeSet& present_ranges) const;
  std::optional<NodeId> choose_target(const Check& check, uint32_t shard_index,
                                      const IncompleteFragment& incomplete) const;
  // Returns another node for a sealed fragment that its node has lost wholly, if that node has a
  // backlog of repairs. The whole cluster then rebuilds a lost disk.
  std::optional<NodeId> choose_offload_target(const Check& check, uint32_t shard_index,
                                              const IncompleteFragment& fragment) const;
  void submit_job(const Check& check, proto::FragmentLocation target, RangeSet ranges,
                  const IncompleteFragment& fragment);
  bool has_enough_nodes_for_rewrite(const SegmentHealth& health) const;

  TimePoint convert_to_time_point(int64_t wall_time_ns) const;
  int64_t convert_to_wall_time_ns(TimePoint time) const;
  std::optional<proto::SegmentUpdate> get_timestamp_update(const Check& check,
                                                           const SegmentHealth& health) const;

  const LeaderContext& context_;
  EpochTracker& epochs_;
  FragmentProber& prober_;
  RebuildScheduler& scheduler_;
};

}  // namespace quorumfs
