#include "maintenance/repair/node_fragment_monitor.h"

namespace quorumfs {

namespace {
constexpr Duration kMinComparisonInterval = 200ms;
// The per-node index also changes without a new map.
constexpr int kIdleIntervalFactor = 6;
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
    co_await record_verifications();
    co_await context_.runtime.sleep_for(kMinComparisonInterval);
    const bool is_idle = verifications_.empty() && unreachable_fragment_count_ == 0;
    co_await context_.view.get_change_queue().wait_until(
        [&] { return context_.view.get_map()->version() != version; },
        context_.runtime.get_time() +
            context_.options.check_interval * (is_idle ? kIdleIntervalFactor : 1));
  }
}

Task<void> NodeFragmentMonitor::compare_nodes() {
  const std::map<NodeId, proto::StorageNodeRecord> nodes = context_.table.get_nodes();
  std::erase_if(conditions_, [&](const auto& entry) { return !nodes.contains(entry.first); });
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
    // A short outage loses nothing, so complete segments need no check.
    if (!has_restarted && !condition.is_leaving && !previous.is_leaving) continue;
    std::vector<SegmentId> segment_ids = co_await context_.list_all_segments(
        std::bind_front(&SegmentTable::list_node_segments, &context_.table, node_id));
    co_await segments_.request_checks(segment_ids);
    queued_incarnations_[node_id] = condition.incarnation;
    if (has_restarted) verifications_[node_id] = {condition.incarnation, std::move(segment_ids)};
  }
  unreachable_fragment_count_ = unreachable_fragment_count;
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
  if (!co_await context_.propose_updates(std::move(updates))) co_return;
  std::erase_if(verifications_,
                [](const auto& entry) { return entry.second.unsettled_segments.empty(); });
}

}  // namespace quorumfs
