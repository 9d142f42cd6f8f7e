#include "maintenance/repair/node_fragment_monitor.h"

#include "io/runtime/task_scope.h"
#include "maintenance/fragment_counts.h"

namespace quorumfs {

namespace {
constexpr Duration kMinComparisonInterval = 200ms;
// The per-node index also changes without a new map.
constexpr int kIdleIntervalFactor = 6;
// For the cluster map to show the incarnation that a survey has found.
constexpr Duration kIncarnationTimeout = 5s;
constexpr Duration kComparisonTimeout = 30s;
constexpr Duration kSurveyPollInterval = 20ms;
}  // namespace

NodeFragmentMonitor::NodeFragmentMonitor(const LeaderContext& context, SegmentMonitor& segments,
                                         FragmentSweeper& sweeper)
    : context_(context), segments_(segments), sweeper_(sweeper), tasks_(context.runtime) {
  const std::map<NodeId, proto::StorageNodeRecord> nodes = context_.table.get_nodes();
  for (const auto& [node_id, node] : nodes) {
    queued_incarnations_[node_id] = node.verified_incarnation();
  }
  add_nodes_without_fragments(nodes);
  tasks_.spawn(watch_nodes());
}

bool NodeFragmentMonitor::has_queued_checks(NodeId node_id) const {
  const auto entry = queued_incarnations_.find(node_id);
  return entry != queued_incarnations_.end() && entry->second == get_condition(node_id).incarnation;
}

bool NodeFragmentMonitor::is_node_verified(NodeId node_id) const {
  return has_queued_checks(node_id) && !verifications_.contains(node_id);
}

std::set<NodeId> NodeFragmentMonitor::list_suspect_nodes() const {
  std::set<NodeId> node_ids;
  for (const auto& [node_id, incarnation] : queued_incarnations_) {
    if (!context_.is_node_up(node_id) || !is_node_verified(node_id)) node_ids.insert(node_id);
  }
  return node_ids;
}

Task<std::set<SegmentId>> NodeFragmentMonitor::list_suspect_segments(
    proto::WaitForBackfillRequest request) {
  std::set<SegmentId> segment_ids(request.damaged_segment_ids().begin(),
                                  request.damaged_segment_ids().end());
  const Deadline deadline = context_.runtime.get_time() + kIncarnationTimeout;
  auto comparisons = co_await compare_fragment_counts(context_, request.fragment_counts());
  for (const auto& [node_id, node] : context_.table.get_nodes()) {
    const auto surveyed = request.incarnations().find(node_id);
    if (surveyed != request.incarnations().end() &&
        co_await wait_for_queued_checks(node_id, surveyed->second, deadline)) {
      // A deletion is no damage for the node, but one from before a restore can have arrived late.
      if (!comparisons[node_id].may_lack_sealed_fragments ||
          co_await run_with_deadline(comparison_.check_differing_segments(node_id),
                                     context_.runtime.get_time() + kComparisonTimeout)) {
        continue;
      }
    }
    const std::vector<SegmentId> node_segment_ids = co_await context_.list_node_segments(node_id);
    segment_ids.insert(node_segment_ids.begin(), node_segment_ids.end());
  }
  co_return segment_ids;
}

Task<bool> NodeFragmentMonitor::wait_for_queued_checks(NodeId node_id, uint64_t incarnation,
                                                       Deadline map_deadline) {
  while (true) {
    const NodeCondition condition = get_condition(node_id);
    const bool is_current = condition.is_up && condition.incarnation == incarnation;
    if (is_current && has_queued_checks(node_id)) co_return true;
    if (!is_current && context_.runtime.get_time() >= map_deadline) co_return false;
    co_await context_.runtime.sleep_for(kSurveyPollInterval);
  }
}

// Such a node has nothing to verify. `nodes` are the others.
void NodeFragmentMonitor::add_nodes_without_fragments(
    const std::map<NodeId, proto::StorageNodeRecord>& nodes) {
  std::erase_if(queued_incarnations_,
                [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (const proto::NodeRecord& node : context_.view.get_map()->nodes()) {
    if (node.has_storage_role() && !nodes.contains(node.node_id())) {
      queued_incarnations_[node.node_id()] = node.incarnation();
    }
  }
}

NodeFragmentMonitor::NodeCondition NodeFragmentMonitor::get_condition(NodeId node_id) const {
  const proto::NodeRecord* node = context_.view.find_node(node_id);
  return {.is_up = context_.is_node_up(node_id),
          .is_leaving = context_.is_node_leaving(node_id),
          .incarnation = node != nullptr ? node->incarnation() : 0};
}

Task<void> NodeFragmentMonitor::watch_nodes() {
  while (true) {
    const uint64_t version = context_.view.get_map()->version();
    co_await compare_nodes();
    compared_map_version_ = version;
    co_await context_.runtime.sleep_for(kMinComparisonInterval);
    co_await record_verifications();
    std::erase_if(comparison_tasks_,
                  [](const auto& entry) { return entry.second.get_task_count() == 0; });
    const bool is_idle =
        comparison_tasks_.empty() && verifications_.empty() && unreachable_fragment_count_ == 0;
    co_await context_.view.get_change_queue().wait_until(
        [&] { return context_.view.get_map()->version() != version; },
        context_.runtime.get_time() +
            context_.options.check_interval * (is_idle ? kIdleIntervalFactor : 1));
  }
}

Task<void> NodeFragmentMonitor::compare_nodes() {
  const std::map<NodeId, proto::StorageNodeRecord> nodes = context_.table.get_nodes();
  std::erase_if(conditions_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  std::erase_if(comparison_tasks_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  add_nodes_without_fragments(nodes);
  uint64_t unreachable_fragment_count = 0;
  for (const auto& [node_id, node] : nodes) {
    const NodeCondition condition = get_condition(node_id);
    if (!condition.is_up) unreachable_fragment_count += node.fragment_count();
    NodeCondition& known_condition =
        conditions_.try_emplace(node_id, NodeCondition{.incarnation = node.verified_incarnation()})
            .first->second;
    const NodeCondition previous = std::exchange(known_condition, condition);
    if (previous == condition) continue;

    if (condition.is_up && !previous.is_up) segments_.check_incomplete_segments(node_id);
    const bool has_restarted = condition.incarnation != previous.incarnation;
    // An old disk can hold fragments that were deleted since.
    if (has_restarted && previous.incarnation != 0) sweeper_.request_sweep(node_id);
    if (condition.is_leaving || previous.is_leaving) {
      co_await segments_.request_checks(co_await context_.list_node_segments(node_id));
    }
    // A short outage loses nothing, so complete segments need no check.
    if (!has_restarted) continue;
    TaskScope& scope = comparison_tasks_.try_emplace(node_id, context_.runtime).first->second;
    scope.cancel_all();
    scope.spawn(verify_node(node_id, condition.incarnation));
  }
  unreachable_fragment_count_ = unreachable_fragment_count;
}

Task<void> NodeFragmentMonitor::verify_node(NodeId node_id, uint64_t incarnation) {
  std::vector<SegmentId> segment_ids = co_await comparison_.check_differing_segments(node_id);
  queued_incarnations_[node_id] = incarnation;
  verifications_[node_id] = {incarnation, std::move(segment_ids)};
}

Task<void> NodeFragmentMonitor::record_verifications() {
  std::vector<proto::SegmentUpdate> updates;
  for (auto& [node_id, verification] : verifications_) {
    std::vector<SegmentId>& segment_ids = verification.unsettled_segments;
    while (!segment_ids.empty() && segments_.is_check_settled(segment_ids.back())) {
      segment_ids.pop_back();
    }
    if (!segment_ids.empty()) continue;
    proto::SegmentUpdate::VerifiedNode& verified =
        *updates.emplace_back().mutable_set_verified_node();
    verified.set_node_id(node_id);
    verified.set_incarnation(verification.incarnation);
  }
  if (!co_await context_.propose_updates(updates)) co_return;
  for (const proto::SegmentUpdate& update : updates) {
    const auto& verified = update.set_verified_node();
    // The comparison of a later incarnation can have ended meanwhile.
    if (verifications_[verified.node_id()].incarnation == verified.incarnation())
      verifications_.erase(verified.node_id());
  }
}

}  // namespace quorumfs
