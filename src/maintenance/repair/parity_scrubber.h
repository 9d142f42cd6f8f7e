#pragma once

#include <set>

#include "client/data/segment_damage_reporter.h"
#include "maintenance/repair/fragment_prober.h"
#include "protocol/routing/group_client.h"
#include "storage/scrubber.h"

namespace quorumfs {

// Checks, for a storage node's scrubbers or a segment's owner, that its fragments form a codeword.
// Its arguments must outlive it.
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
  // Like check_segment(), but reports nothing. Returns true if the segment has 14 complete shards,
  // which are all readable and form a codeword, or if it has been reclaimed.
  Task<bool> verify_segment(SegmentId segment_id, ScrubThrottle throttle);

 private:
  struct ComparisonResult {
    // All 14 shards were compared in their entirety.
    bool is_complete = false;
    int mismatch_count = 0;
  };
  enum class Purpose { kScrub, kRequestedCheck, kVerification };

  Task<void> check_requested_segments();
  // Only the scrub compares a segment that lacks shards.
  Task<ComparisonResult> compare_fragments(SegmentId segment_id, ScrubThrottle throttle,
                                           Purpose purpose);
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
