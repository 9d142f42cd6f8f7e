#include "metadata/intent_settlement.h"

#include <bitset>
#include <set>

#include "common/log.h"
#include "common/range_set.h"
#include "common/stripe_geometry.h"
#include "io/task_scope.h"
#include "metadata/proposal.h"
#include "metadata/segment_methods.h"
#include "storage/methods.h"

namespace quorumfs {
namespace {

// An intent is settled once two consecutive scans have found it.
constexpr Duration kScanInterval = 100ms;
constexpr Duration kRequestTimeout = 500ms;
constexpr size_t kMaxConcurrentSettlementCount = 256;
// An acknowledged stripe lacks up to two shards, and two more may be lost with their disks (P1).
constexpr size_t kAbortThreshold = 2 * (kShardCount - kWriteQuorum) + 1;

// One attempt to decide an intent.
class Settlement {
 public:
  Settlement(ServiceContext& context, const proto::Extent& extent, proto::SegmentLayout layout)
      : context_(context),
        layout_(std::move(layout)),
        range_{extent.fragment_offset(),
               extent.fragment_offset() + get_shard_length(extent.stripe_length())},
        requests_(context.runtime) {}

  // Returns whether the intent commits, or nullopt if too few nodes answer.
  Task<std::optional<bool>> decide_intent() {
    // The writer knows only the first location of each shard index. Those are not retired before
    // the segment is closed, which the intent prevents.
    std::bitset<kShardCount> seen_shards;
    for (const proto::FragmentLocation& location : layout_.locations()) {
      requests_.spawn(fence_node(location, !seen_shards[location.shard_index()]));
      seen_shards.set(location.shard_index());
    }
    if (!co_await wait_for_decision() && held_shards_.count() >= kDataShardCount) {
      for (const proto::FragmentLocation& target : targets_) requests_.spawn(rebuild_shard(target));
      co_await wait_for_decision();
    }
    if (held_shards_.count() >= kWriteQuorum) co_return true;
    if (missing_count_ >= kAbortThreshold) co_return false;
    co_return std::nullopt;
  }

 private:
  Deadline get_deadline() const { return context_.runtime.get_time() + kRequestTimeout; }

  Task<bool> wait_for_decision() {
    return progress_.wait_until(
        [this] {
          return held_shards_.count() >= kWriteQuorum || missing_count_ >= kAbortThreshold;
        },
        context_.runtime.get_time() + kRequestTimeout / 2);
  }

  Task<void> fence_node(proto::FragmentLocation location, bool is_original) {
    const std::optional<Peer> peer = context_.cluster_view.find_peer(location.node_id());
    if (!peer) co_return;
    proto::GetDurableRangesRequest request;
    request.set_is_fence(true);
    proto::FragmentId& fragment = *request.add_fragments();
    fragment.set_segment_id(layout_.segment_id());
    fragment.set_shard_index(location.shard_index());
    const auto response = co_await context_.group_client.get_rpc_client().call(
        *peer, kGetDurableRanges, request, get_deadline());
    if (!response || response->ranges_size() != 1) co_return;
    const Result<RangeSet> ranges = RangeSet::from_proto(response->ranges(0));
    if (!ranges) co_return;
    if (ranges->contains(range_)) {
      held_shards_.set(location.shard_index());
      sources_.push_back(location);
    } else {
      missing_count_ += is_original;
      targets_.push_back(location);
    }
    progress_.notify_all();
  }

  Task<void> rebuild_shard(proto::FragmentLocation target) {
    const std::optional<Peer> peer = context_.cluster_view.find_peer(target.node_id());
    if (!peer) co_return;
    proto::RebuildFragmentRequest request;
    request.set_segment_id(layout_.segment_id());
    request.set_shard_index(target.shard_index());
    *request.mutable_ranges() = RangeSet(range_).to_proto();
    request.mutable_sources()->Add(sources_.begin(), sources_.end());
    if (co_await context_.group_client.get_rpc_client().call(*peer, kRebuildFragment, request,
                                                             get_deadline())) {
      held_shards_.set(target.shard_index());
      progress_.notify_all();
    }
  }

  ServiceContext& context_;
  const proto::SegmentLayout layout_;
  const Range range_;
  std::bitset<kShardCount> held_shards_;
  size_t missing_count_ = 0;
  std::vector<proto::FragmentLocation> sources_;
  std::vector<proto::FragmentLocation> targets_;
  WaitQueue progress_;
  TaskScope requests_;
};

Task<void> try_settle_intent(ServiceContext& context, Replica& replica, proto::WriteIntent intent) {
  const proto::Extent& extent = intent.write().extents(0);
  proto::GetLayoutsRequest request;
  request.add_segment_ids(extent.segment_id());
  const auto response = co_await context.group_client.call(
      get_segment_owner(extent.segment_id()), kGetLayouts, request,
      context.runtime.get_time() + kRequestTimeout, {.is_read_only = true});
  if (!response || response->layouts_size() != 1) co_return;
  Settlement settlement(context, extent, response->layouts(0));
  const std::optional<bool> is_committed = co_await settlement.decide_intent();
  const char* outcome = "undecided";
  if (is_committed) outcome = *is_committed ? "commit" : "abort";
  context.runtime.get_metrics()
      .get_counter("metadata_intent_settlements_total", "Attempts to settle a write intent",
                   {{"outcome", outcome}})
      .Increment();
  if (!is_committed) co_return;
  QFS_LOG_INFO("settling the write intent of inode_id={}: {}", intent.write().inode_id(), outcome);
  proto::PartitionCommand command;
  *command.mutable_settle_intent()->mutable_intent() = intent;
  command.mutable_settle_intent()->set_is_committed(*is_committed);
  std::ignore = co_await propose_command(replica, std::move(command),
                                         context.runtime.get_time() + kRequestTimeout);
}

}  // namespace

Task<void> settle_intents(ServiceContext& context, Replica& replica, Partition& partition) {
  std::set<IntentId> previous_ids;
  std::set<IntentId> active_ids;
  const auto run_attempt = [&](proto::WriteIntent intent) -> Task<void> {
    const IntentId intent_id = get_intent_id(intent);
    co_await try_settle_intent(context, replica, std::move(intent));
    active_ids.erase(intent_id);
  };
  TaskScope attempts(context.runtime);
  while (true) {
    if (partition.get_tables().intents.is_empty()) co_await partition.get_intent_queue().wait();
    std::set<IntentId> current_ids;
    for (const auto& [inode_id, intent] : partition.get_tables().intents.get_intents()) {
      const IntentId intent_id = get_intent_id(intent);
      current_ids.insert(intent_id);
      if (previous_ids.contains(intent_id) && active_ids.size() < kMaxConcurrentSettlementCount &&
          active_ids.insert(intent_id).second) {
        attempts.spawn(run_attempt(intent));
      }
    }
    previous_ids = std::move(current_ids);
    co_await context.runtime.sleep_for(kScanInterval);
  }
}

}  // namespace quorumfs
