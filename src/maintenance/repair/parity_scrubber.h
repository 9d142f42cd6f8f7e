#pragma once

#include <set>

#include "client/data/segment_damage_reporter.h"
#include "maintenance/repair/fragment_prober.h"
#include "protocol/routing/group_client.h"
#include "storage/scrubber.h"

namespace quorumfs {

// Checks, for the scrubbers of a storage node, that a segment's fragments form a codeword. Its
// arguments must outlive it.
class ParityScrubber {
 public:
  ParityScrubber(RpcClient& rpc_client, GroupClient& group_client, ClusterView& view,
                 SegmentDamageReporter& damage_reporter);

  // Compares the ranges that have more than ten shards. After a mismatch it has the live data
  // rewritten, and the wrong shards rebuilt, because a backup may keep the segment. Charges
  // `throttle` for the bytes that all nodes read.
  Task<void> check_segment(SegmentId segment_id, ScrubThrottle throttle);
  // Checks the segment in the background once it has 14 shards. A restart leaves it to the scrub.
  void request_check(SegmentId segment_id);

 private:
  Task<void> check_requested_segments();
  // Returns true if it compared all 14 shards. With `requires_all_shards`, it skips a segment that
  // lacks any.
  Task<bool> compare_fragments(SegmentId segment_id, ScrubThrottle throttle,
                               bool requires_all_shards);
  Task<Result<proto::SegmentLayout>> fetch_layout(SegmentId segment_id);

  RpcClient& rpc_client_;
  GroupClient& group_client_;
  ClusterView& view_;
  SegmentDamageReporter& damage_reporter_;
  FragmentProber prober_;
  prometheus::Counter& checked_bytes_counter_;
  std::set<SegmentId> requested_segment_ids_;
  TaskScope tasks_{rpc_client_.get_runtime()};
};

}  // namespace quorumfs
