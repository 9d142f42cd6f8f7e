#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/cluster_view.h"
#include "common/circuit_breaker.h"
#include "maintenance/repair/probe_pacer.h"
#include "maintenance/repair/segment_snapshot.h"
#include "maintenance/request_batcher.h"
#include "proto/segments.pb.h"
#include "proto/storage.pb.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Asks storage nodes for the durable ranges of segments. Concurrent probes share one request per
// node. It must outlive its probes.
class FragmentProber {
 public:
  static constexpr Duration kProbeTimeout = 3s;

  struct Destination {
    NodeId node_id = 0;
    // As in GetDurableRangesRequest.
    bool is_index_only = false;

    auto operator<=>(const Destination&) const = default;
  };
  struct Answer {
    // Absent after an error of the disk, or with too many ranges for a response.
    std::optional<RangeSet> ranges;
    bool is_partial = false;
  };
  using Answers = std::vector<Answer>;

  // probe_record() waits for the pacer of the segment's state, unless that is null.
  FragmentProber(RpcClient& rpc_client, ClusterView& cluster_view,
                 ProbePacer* unsealed_pacer = nullptr, ProbePacer* sealed_pacer = nullptr);

  // Nodes that the cluster map does not call up are not asked. A node whose last request failed is
  // asked, but delays the result only briefly.
  Task<SegmentSnapshot> probe_segment(proto::SegmentLayout layout, bool is_index_only = false);
  // Like probe_segment(). The nodes check the files' lengths only if a seal may rely on the
  // answers, or with `checks_file_lengths`.
  Task<SegmentSnapshot> probe_record(const proto::SegmentRecord& record,
                                     bool checks_file_lengths = false);
  // Asks one node. Errors: kNotSent if it is not up; those of the call.
  Task<Result<Answers>> fetch_ranges(Destination destination,
                                     std::vector<proto::FragmentId> fragments);

  // Records that a request to `node_id` failed or was slow for another reason than a probe.
  void report_slow_node(NodeId node_id);
  // True for a while after a request to `node_id` failed or was slow.
  bool is_node_slow(NodeId node_id) const;

 private:
  struct NodeHistory {
    bool has_last_probe_failed = false;
    CircuitBreaker slowness_breaker{/*open_duration=*/30s};
  };

  Task<Result<Answers>> fetch_ranges_in_halves(Destination destination,
                                               std::vector<proto::FragmentId> fragments);

  RpcClient& rpc_client_;
  ClusterView& cluster_view_;
  ProbePacer* unsealed_pacer_;
  ProbePacer* sealed_pacer_;
  absl::flat_hash_map<NodeId, NodeHistory> histories_;
  RequestBatcher<Destination, proto::FragmentId, Answer> batcher_;
};

proto::FragmentId make_fragment_id(SegmentId segment_id, uint32_t shard_index);

}  // namespace quorumfs
