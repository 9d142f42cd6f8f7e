#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/stripe_geometry.h"
#include "maintenance/repair/fragment_debt.h"
#include "proto/common.pb.h"

namespace quorumfs {

class ClusterView;

// A shard index whose newest location lacks ranges or must be replaced.
struct IncompleteFragment {
  FragmentDebt debt;
  NodeId node_id = 0;
  // When `node_id` became the newest location, if that was after the debt began.
  TimePoint relocation_time;
  bool has_node_answered = false;
  // Since this check, the node has been up and has answered no probe.
  std::optional<TimePoint> silence_start_time;
  // The error of the last rebuild on `node_id`, if that failed.
  std::optional<Error> rebuild_error;
  // When a rebuild last succeeded.
  TimePoint rebuild_success_time = TimePoint::min();
  // Earlier locations that failed their rebuild.
  std::set<NodeId> failed_node_ids;
  // It has sources and a target that works, so only throughput limits its rebuild.
  bool is_payable = false;
  // The check that found it payable. A node's outage before that is no reason to slow writers.
  TimePoint payable_time;

  TimePoint get_location_start_time() const {
    return std::max(debt.get_start_time(), relocation_time);
  }
};

// The result of a finished check. It stays valid while the nodes keep their incarnations.
struct CheckedRedundancy {
  // The fewest shards of a range that may be referenced.
  int shard_count = 0;
  // Of the nodes that answered, according to the cluster map before the probe.
  std::vector<std::pair<NodeId, uint64_t>> incarnations;
};

// What the leader remembers from its checks of one segment.
struct SegmentHealth {
  bool is_sealed = false;
  bool has_been_checked = false;
  // By shard index.
  std::map<uint32_t, IncompleteFragment> incomplete_fragments;
  // Where rebalancing moves a fragment. Reset if that fails or the segment needs repair.
  std::optional<proto::FragmentLocation> move_target;
  // Garbage that the next check frees in place, if it is still unreferenced.
  RangeSet blocks_to_discard;
  // A fragment must move and no node can take it, as of the last check.
  std::optional<uint32_t> blocked_shard_index;
  uint64_t recoverable_bytes = 0;
  // The ranges that any check has found recoverable or referenced.
  RangeSet found_ranges;
  uint64_t unavailable_bytes = 0;
  // Those of `unavailable_bytes` that only a backup may refer to.
  uint64_t unavailable_backup_bytes = 0;
  // As in SegmentSnapshot, but false while the segment is open or may have unrecorded locations.
  bool are_fragments_deleted = false;
  // A backup may refer to ranges that no node lists.
  bool may_have_invisible_backup_data = false;
  // The unsealed segment may have lost every shard of a range, which only the references can show.
  bool needs_reference_check = false;
  // A damage report awaits the DamageVerifier, so one shard may be wrong.
  bool is_suspect = false;
  // Preliminary while a check runs. Reports use `redundancy`.
  int lowest_shard_count = kShardCount;
  // False until a check if the segment was pending under an earlier leader, or reported as damaged.
  bool is_redundancy_known = false;
  // Absent until this leader has finished a check.
  std::optional<CheckedRedundancy> redundancy;
  // The ranges with any shard at `observation_time`, and at the observation before, which was at
  // least half a check interval earlier. Both are empty once the segment is closed.
  RangeSet observed_ranges;
  RangeSet settled_ranges;
  TimePoint observation_time;
  // The undecided ranges of the last check, and those of them that no file referred to.
  RangeSet undecided_ranges;
  RangeSet unreferenced_ranges;
};

// Returns why the segment is incomplete, as the predicate of a sentence.
std::string describe_health(const SegmentHealth& health, const ClusterView& view);

}  // namespace quorumfs
