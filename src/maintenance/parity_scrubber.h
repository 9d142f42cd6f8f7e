#pragma once

#include "maintenance/fragment_prober.h"
#include "metadata/segment_damage_reporter.h"
#include "replication/group_client.h"
#include "storage/scrubber.h"

namespace quorumfs {

// Checks, for the scrubbers of a storage node, that a segment's fragments form a codeword. Its
// arguments must outlive it.
class ParityScrubber {
 public:
  ParityScrubber(RpcClient& rpc_client, GroupClient& group_client, ClusterView& view,
                 SegmentDamageReporter& damage_reporter);

  // Compares the ranges that have more than ten shards. At the first mismatch it has the segment
  // rewritten, which chooses among the shards by the client's checksums. Charges `throttle`
  // for the bytes that all nodes read.
  Task<void> check_segment(SegmentId segment_id, ScrubThrottle throttle);

 private:
  Task<Result<proto::SegmentLayout>> fetch_layout(SegmentId segment_id);

  RpcClient& rpc_client_;
  GroupClient& group_client_;
  ClusterView& view_;
  SegmentDamageReporter& damage_reporter_;
  FragmentProber prober_;
  prometheus::Counter& checked_bytes_counter_;
};

}  // namespace quorumfs
