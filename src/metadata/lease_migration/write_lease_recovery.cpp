#include "metadata/lease_migration/write_lease_recovery.h"

#include "io/runtime/task_scope.h"
#include "metadata/segments/segment_layout.h"
#include "protocol/file_extent.h"
#include "protocol/segment_methods.h"
#include "protocol/storage_methods.h"
#include "storage/background_pacer.h"

namespace quorumfs {
namespace {

using State = FencedFragment::State;

// An attempt with this timeout drops a write whose rebuild fails, if 3 continuous nodes lack it.
constexpr Duration kFinalRebuildTimeout = 1s;

// A node that was rolled back together with its memory appears continuous. So this plan includes
// the decodable writes that 3 continuous nodes lack.
LeaseRecoveryPlan plan_without_continuity(std::vector<FencedSegment> segments,
                                          uint64_t committed_size) {
  for (FencedSegment& segment : segments) {
    for (FencedFragment& fragment : segment.fragments) {
      if (fragment.state == State::kContinuous) fragment.state = State::kDiscontinuous;
    }
  }
  return plan_lease_recovery(segments, committed_size);
}

class LeaseRecovery {
 public:
  LeaseRecovery(RpcClient& rpc_client, GroupClient& group_client, const ClusterView& view,
                const proto::WriteLease& lease, Duration timeout,
                std::vector<FencedSegment>& segments)
      : rpc_client_(rpc_client),
        group_client_(group_client),
        view_(view),
        lease_(lease),
        timeout_(timeout),
        segments_(segments) {
    segments_.resize(lease.segments_size());
  }

  Task<LeaseRecoveryPlan> recover_writes(uint64_t committed_size) {
    TaskScope tasks(runtime_);
    for (int i = 0; i < lease_.segments_size(); ++i) {
      tasks.spawn(fence_segment(lease_.segments(i), segments_[i]));
    }
    co_await tasks.join();

    const LeaseRecoveryPlan first_plan = plan_without_continuity(segments_, committed_size);
    for (FencedSegment& segment : segments_) start_rebuilds(first_plan, segment, tasks);
    co_await tasks.join();

    LeaseRecoveryPlan plan = plan_lease_recovery(segments_, committed_size);
    const bool should_repeat_rebuild =
        plan.extents.size() < first_plan.extents.size() && timeout_ < kFinalRebuildTimeout;
    if (should_repeat_rebuild || !plan.is_holder_fenced) plan.is_end_decided = false;
    co_return plan;
  }

 private:
  Deadline get_deadline() const { return runtime_.get_time() + timeout_; }

  Task<void> fence_segment(const proto::LeasedSegment& leased, FencedSegment& segment) {
    segment.segment_id = leased.segment_id();
    TaskScope tasks(runtime_);
    const std::vector<FencedFragment> previous_fragments = std::exchange(segment.fragments, {});
    const auto start_fence = [&](const proto::FragmentLocation& location, uint64_t incarnation) {
      segment.fragments.push_back({location, incarnation});
      tasks.spawn(fence_fragment(leased, segment, segment.fragments.size() - 1));
    };
    for (int i = 0; i < kShardCount; ++i) {
      if (!previous_fragments.empty() && previous_fragments[i].state == State::kContinuous) {
        segment.fragments.push_back(previous_fragments[i]);
      } else {
        start_fence(make_location(i, leased.node_ids(i)), leased.incarnations(i));
      }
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
          start_fence(location, 0);
        }
      }
    }
    co_await tasks.join();
  }

  Task<void> fence_fragment(const proto::LeasedSegment& leased, FencedSegment& segment,
                            size_t fragment_index) {
    const proto::FragmentLocation location = segment.fragments[fragment_index].location;
    // A node that is only dead can return with the tenth shard of an acknowledged write.
    if (is_node_removed(location.node_id(), segment.segment_id)) {
      segment.fragments[fragment_index].state = State::kDiscontinuous;
      co_return;
    }
    proto::FenceFragmentRequest request;
    request.set_segment_id(segment.segment_id);
    request.set_shard_index(location.shard_index());
    request.set_lease_id(lease_.lease_id());
    request.set_start_offset(leased.start_offset());
    const auto response = co_await call_node(location.node_id(), kFenceFragment, request);
    if (!response) {
      const proto::NodeRecord* node = view_.find_node(location.node_id());
      segment.fragments[fragment_index].is_dead =
          node != nullptr && node->state() == proto::NODE_STATE_DEAD;
      co_return;
    }
    Result<RangeSet> ranges = RangeSet::from_proto(response->durable_ranges());
    if (!ranges) co_return;

    FencedFragment& fragment = segment.fragments[fragment_index];
    fragment.durable_ranges = std::move(*ranges);
    fragment.has_unavailable_disk = response->has_unavailable_disk();
    fragment.state = response->incarnation() == fragment.leased_incarnation ? State::kContinuous
                                                                            : State::kDiscontinuous;
    fragment.is_dead = fragment.may_hold_unlisted_ranges() && response->has_dead_disk();
    for (const proto::Extent& extent : response->extents()) {
      segment.copies[extent.file_offset()][extent.fragment_offset()] = extent;
    }
  }

  // A map of the segment's own epoch may be older than the node.
  bool is_node_removed(NodeId node_id, SegmentId segment_id) const {
    return view_.find_node(node_id) == nullptr &&
           view_.get_map()->epoch() > get_segment_epoch(segment_id);
  }

  // Stripes with the same holders share one request to each other node that has answered.
  void start_rebuilds(const LeaseRecoveryPlan& plan, FencedSegment& segment, TaskScope& tasks) {
    // By the holders' node ids, which are by shard index.
    std::map<std::map<uint32_t, NodeId>, RangeSet> ranges_by_holders;
    for (const proto::Extent& extent : plan.incomplete_extents) {
      if (extent.segment_id() != segment.segment_id) continue;
      const Range range = FileExtent::from_proto(extent).get_stripe_range();
      std::map<uint32_t, NodeId> holders;
      for (const FencedFragment& fragment : segment.fragments) {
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
      for (FencedFragment& fragment : segment.fragments) {
        if (fragment.state != State::kSilent &&
            !holders.contains(fragment.location.shard_index())) {
          tasks.spawn(rebuild_ranges(request, ranges, fragment));
        }
      }
    }
  }

  Task<void> rebuild_ranges(proto::RebuildFragmentRequest request, RangeSet ranges,
                            FencedFragment& fragment) {
    request.set_shard_index(fragment.location.shard_index());
    *request.mutable_ranges() = ranges.to_proto();
    if (co_await call_node(fragment.location.node_id(), kRebuildFragment, request)) {
      fragment.durable_ranges.add(ranges);
    }
  }

  template <typename Request, typename Response>
  Task<Result<Response>> call_node(NodeId node_id, Method<Request, Response> method,
                                   const Request& request) {
    const std::optional<Peer> peer = view_.find_peer(node_id);
    if (!peer) co_return make_error(ErrorCode::kNotSent, "node_id={:x} is unknown", node_id);
    co_return co_await rpc_client_.call(*peer, method, request, get_deadline());
  }

  RpcClient& rpc_client_;
  Runtime& runtime_ = rpc_client_.get_runtime();
  GroupClient& group_client_;
  const ClusterView& view_;
  const proto::WriteLease& lease_;
  const Duration timeout_;
  std::vector<FencedSegment>& segments_;
};

}  // namespace

Task<LeaseRecoveryPlan> recover_leased_writes(RpcClient& rpc_client, GroupClient& group_client,
                                              const ClusterView& view, proto::WriteLease lease,
                                              uint64_t committed_size, Duration timeout,
                                              std::vector<FencedSegment>& segments) {
  LeaseRecovery recovery(rpc_client, group_client, view, lease, timeout, segments);
  co_return co_await recovery.recover_writes(committed_size);
}

}  // namespace quorumfs
