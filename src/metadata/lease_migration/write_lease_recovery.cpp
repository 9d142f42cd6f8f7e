#include "metadata/lease_migration/write_lease_recovery.h"

#include "io/runtime/task_scope.h"
#include "metadata/lease_migration/lease_header.h"
#include "metadata/segments/segment_layout.h"
#include "protocol/file_extent.h"
#include "protocol/segment_methods.h"
#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr uint64_t kScanLength = 1 << 20;

proto::Extent make_extent(const LeaseHeader& header) {
  proto::Extent extent;
  extent.set_file_offset(header.file_offset);
  extent.set_length(header.stripe_length);
  extent.set_stripe_length(header.stripe_length);
  extent.set_segment_id(header.segment_id);
  extent.set_fragment_offset(header.fragment_offset + kLeaseHeaderShardLength);
  return extent;
}

// Returns reads of `durable_ranges` that contain each header which overlaps `unscanned_ranges`.
std::vector<Range> plan_header_reads(const RangeSet& unscanned_ranges,
                                     const RangeSet& durable_ranges) {
  std::vector<Range> reads;
  for (const Range range : unscanned_ranges) {
    for (uint64_t begin = range.begin; begin < range.end; begin += kScanLength) {
      const Range widened{begin - std::min<uint64_t>(begin, kLeaseHeaderLength),
                          std::min(range.end, begin + kScanLength) + kLeaseHeaderLength};
      for (const Range read : durable_ranges.get_intersection(widened)) reads.push_back(read);
    }
  }
  return reads;
}

class LeaseRecovery {
 public:
  LeaseRecovery(RpcClient& rpc_client, GroupClient& group_client, const ClusterView& view,
                const proto::WriteLease& lease)
      : rpc_client_(rpc_client), group_client_(group_client), view_(view), lease_(lease) {}

  Task<LeaseRecoveryPlan> recover_writes(uint64_t committed_size) {
    std::vector<ScannedSegment> segments(lease_.segments_size());
    TaskScope tasks(runtime_);
    for (int i = 0; i < lease_.segments_size(); ++i) {
      tasks.spawn(scan_segment(lease_.segments(i), segments[i]));
    }
    co_await tasks.join();

    const LeaseRecoveryPlan plan = plan_lease_recovery(segments, committed_size);
    for (const ScannedSegment& segment : segments) start_rebuilds(plan, segment, tasks);
    co_await tasks.join();
    co_return plan;
  }

 private:
  Deadline get_deadline() const { return runtime_.get_time() + kRequestTimeout; }

  Task<void> scan_segment(const proto::LeasedSegment& leased, ScannedSegment& segment) {
    segment.segment_id = leased.segment_id();
    for (int i = 0; i < kShardCount; ++i) {
      segment.fragments.push_back({make_location(i, leased.node_ids(i))});
    }
    proto::GetLayoutsRequest request;
    request.add_segment_ids(segment.segment_id);
    const auto response =
        co_await group_client_.call(get_segment_owner(segment.segment_id), kGetLayouts, request,
                                    get_deadline(), {.is_read_only = true});
    segment.has_all_locations = response && response->layouts_size() == 1;
    if (segment.has_all_locations) {
      for (const proto::FragmentLocation& location : response->layouts(0).locations()) {
        if (location.node_id() != leased.node_ids(static_cast<int>(location.shard_index()))) {
          segment.fragments.push_back({location});
        }
      }
    }
    TaskScope tasks(runtime_);
    for (ScannedFragment& fragment : segment.fragments) {
      tasks.spawn(fetch_durable_ranges(leased, fragment));
    }
    co_await tasks.join();

    // Each fragment has the headers of its ranges, so one copy of a range suffices.
    RangeSet scanned_ranges;
    for (ScannedFragment& fragment : segment.fragments) {
      if (!co_await scan_fragment(segment, fragment, scanned_ranges))
        fragment = {fragment.location};
      scanned_ranges.add(fragment.durable_ranges);
    }
  }

  Task<void> fetch_durable_ranges(const proto::LeasedSegment& leased, ScannedFragment& fragment) {
    const NodeId node_id = fragment.location.node_id();
    // A node that is only dead can return with the tenth shard of an acknowledged write.
    if (is_node_removed(node_id, leased.segment_id())) {
      fragment.may_hold_unlisted_ranges = false;
      co_return;
    }
    proto::GetDurableRangesRequest request;
    proto::FragmentId& id = *request.add_fragments();
    id.set_segment_id(leased.segment_id());
    id.set_shard_index(fragment.location.shard_index());
    const auto response = co_await call_node(node_id, kGetDurableRanges, request);
    if (!response) {
      const proto::NodeRecord* node = view_.find_node(node_id);
      fragment.is_dead = node != nullptr && node->state() == proto::NODE_STATE_DEAD;
      co_return;
    }
    const proto::GetDurableRangesResponse& answer = response->message;
    fragment.is_dead = !answer.dead_disk_indexes().empty();
    if (answer.ranges_size() != 1 || !answer.unanswered_indexes().empty()) co_return;
    const Result<RangeSet> ranges = RangeSet::from_proto(answer.ranges(0));
    if (!ranges) co_return;
    fragment.has_answered = true;
    fragment.may_hold_unlisted_ranges = !answer.partial_indexes().empty();
    fragment.durable_ranges = ranges->get_intersection(Range{leased.start_offset(), UINT64_MAX});
  }

  Task<Result<void>> scan_fragment(ScannedSegment& segment, const ScannedFragment& fragment,
                                   const RangeSet& scanned_ranges) {
    proto::ReadFragmentRequest request;
    request.set_segment_id(segment.segment_id);
    request.set_shard_index(fragment.location.shard_index());
    const std::vector<Range> reads = plan_header_reads(
        fragment.durable_ranges.get_difference(scanned_ranges), fragment.durable_ranges);
    for (const Range range : reads) {
      *request.mutable_ranges() = RangeSet(range).to_proto();
      QFS_CO_ASSIGN_OR_RETURN(const auto response, co_await call_node(fragment.location.node_id(),
                                                                      kReadFragment, request));
      for (const LeaseHeader& header : find_lease_headers(
               lease_.lease_id(), segment.segment_id, static_cast<int>(request.shard_index()),
               range.begin, response.payload.get_view())) {
        const proto::Extent extent = make_extent(header);
        segment.copies[extent.file_offset()][extent.fragment_offset()] = extent;
      }
    }
    co_return {};
  }

  // A map of the segment's own epoch may be older than the node.
  bool is_node_removed(NodeId node_id, SegmentId segment_id) const {
    return view_.find_node(node_id) == nullptr &&
           view_.get_map()->epoch() > get_segment_epoch(segment_id);
  }

  // Stripes with the same holders share one request to each other node that has answered.
  void start_rebuilds(const LeaseRecoveryPlan& plan, const ScannedSegment& segment,
                      TaskScope& tasks) {
    // By the holders' node ids, which are by shard index.
    std::map<std::map<uint32_t, NodeId>, RangeSet> ranges_by_holders;
    for (const proto::Extent& extent : plan.incomplete_extents) {
      if (extent.segment_id() != segment.segment_id) continue;
      const Range range = FileExtent::from_proto(extent).get_stripe_range();
      std::map<uint32_t, NodeId> holders;
      for (const ScannedFragment& fragment : segment.fragments) {
        if (!fragment.durable_ranges.contains(range)) continue;
        holders[fragment.location.shard_index()] = fragment.location.node_id();
      }
      ranges_by_holders[holders].add(range);
    }
    for (const auto& [holders, ranges] : ranges_by_holders) {
      proto::RebuildFragmentRequest request;
      request.set_segment_id(segment.segment_id);
      // Clients wait for the recovery.
      request.set_urgency(kFullUrgency);
      for (const auto& [shard_index, node_id] : holders) {
        *request.add_sources() = make_location(shard_index, node_id);
      }
      for (const ScannedFragment& fragment : segment.fragments) {
        if (fragment.has_answered && !holders.contains(fragment.location.shard_index())) {
          tasks.spawn(rebuild_ranges(request, ranges, fragment));
        }
      }
    }
  }

  Task<void> rebuild_ranges(proto::RebuildFragmentRequest request, RangeSet ranges,
                            const ScannedFragment& fragment) {
    request.set_shard_index(fragment.location.shard_index());
    *request.mutable_ranges() = ranges.to_proto();
    // After a failure, backfill rebuilds the ranges.
    std::ignore = co_await call_node(fragment.location.node_id(), kRebuildFragment, request);
  }

  template <typename Request, typename Response>
  Task<Result<Envelope<Response>>> call_node(NodeId node_id, Method<Request, Response> method,
                                             const Request& request) {
    const std::optional<Peer> peer = view_.find_peer(node_id);
    if (!peer) co_return make_error(ErrorCode::kNotSent, "node_id={:x} is unknown", node_id);
    co_return co_await rpc_client_.call_with_payload(*peer, method, request, Buffer(),
                                                     get_deadline());
  }

  RpcClient& rpc_client_;
  Runtime& runtime_ = rpc_client_.get_runtime();
  GroupClient& group_client_;
  const ClusterView& view_;
  const proto::WriteLease& lease_;
};

}  // namespace

Task<LeaseRecoveryPlan> recover_leased_writes(RpcClient& rpc_client, GroupClient& group_client,
                                              const ClusterView& view, proto::WriteLease lease,
                                              uint64_t committed_size) {
  LeaseRecovery recovery(rpc_client, group_client, view, lease);
  co_return co_await recovery.recover_writes(committed_size);
}

}  // namespace quorumfs
