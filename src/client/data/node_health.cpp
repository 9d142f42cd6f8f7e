#include "client/data/node_health.h"

#include <algorithm>

#include "common/log.h"
#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kMinCheckInterval = 10ms;
// Leaves time to replace a segment within the deadline of a write, also in a busy cluster.
constexpr Duration kMaxCheckInterval = 75ms;
// An interval with an overdue request counts against its node for this multiple of its length.
constexpr int kPenaltyFactor = 10;
constexpr Duration kMaxPenalty = 2min;
// At most one node in this many is excluded as slow, but always up to kParityShardCount.
constexpr size_t kSlowShareDivisor = 4;
constexpr Duration kPeakLagLifetime = 3s;
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kMinProbeInterval = 50ms;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kProbingPeriod = 1min;

bool needs_probe(const NodeHealth& node) {
  return node.condition == NodeCondition::kUnreachable || node.condition == NodeCondition::kFull;
}

}  // namespace

OverdueSchedule::OverdueSchedule(TimePoint start_time, Duration peer_latency, Duration peer_lag)
    : due_time(start_time + peer_latency +
               std::min(std::max(peer_latency, 2 * peer_lag), kStallDuration)),
      check_interval(std::min(kMinCheckInterval + peer_latency, kMaxCheckInterval)) {}

NodeHealthTable::NodeHealthTable(DataPathContext& context)
    : context_(context),
      slow_mark_counter_(context.runtime.get_metrics().get_counter(
          "client_slow_nodes_total", "Times that a client found a storage node slow")),
      unreachable_mark_counter_(context.runtime.get_metrics().get_counter(
          "client_unreachable_nodes_total",
          "Times that a client found a storage node unreachable")),
      tasks_(context.runtime) {
  tasks_.spawn(follow_cluster_map());
}

NodeHealth& NodeHealthTable::get_node(NodeId node_id) {
  const auto [entry, is_new] = nodes_.try_emplace(node_id);
  NodeHealth& node = entry->second;
  if (is_new) {
    node.peer.node_id = node_id;
    copy_map_record(node);
  }
  node.last_use_time = context_.runtime.get_time();
  return node;
}

void NodeHealthTable::record_response(NodeHealth& node, Lane lane) {
  node.last_response_times[static_cast<int>(lane)] = context_.runtime.get_time();
  // Only a probe ends kUnreachable for good: it also shows that the disk accepts writes.
  if (node.condition == NodeCondition::kUnreachable) expedite_probes();
}

Duration NodeHealthTable::get_peak_lag(const NodeHealth& node) const {
  return context_.runtime.get_time() < node.peak_lag_time + kPeakLagLifetime ? node.peak_lag : 0s;
}

void NodeHealthTable::record_lag(NodeHealth& node, Duration lag) {
  if (lag < get_peak_lag(node)) return;
  node.peak_lag = lag;
  node.peak_lag_time = context_.runtime.get_time();
}

Duration NodeHealthTable::compute_peer_lag(
    const std::array<NodeHealth*, kShardCount>& nodes) const {
  std::array<Duration, kShardCount> lags{};
  std::ranges::transform(nodes, lags.begin(),
                         [this](const NodeHealth* node) { return get_peak_lag(*node); });
  std::ranges::sort(lags);
  return lags[(kShardCount - 1) / 2];
}

void NodeHealthTable::record_failure(NodeHealth& node, const Error& error) {
  const NodeCondition condition =
      error.code == ErrorCode::kNoSpace ? NodeCondition::kFull : NodeCondition::kUnreachable;
  if (node.condition == condition) return;
  QFS_LOG_INFO("avoiding storage node {:016x} at {}: {}", node.peer.node_id, node.peer.address,
               format_error(error));
  if (condition == NodeCondition::kUnreachable) {
    unreachable_mark_counter_.Increment();
    node.last_response_times = {};
    // The node may have moved or been removed.
    context_.cluster_view.request_refresh();
    // In a rolling restart, the previous node has just returned.
    expedite_probes();
  }
  set_condition(node, condition);
  node.last_use_time = context_.runtime.get_time();
  if (!std::exchange(node.is_being_probed, true)) tasks_.spawn(probe_until_reachable(node));
}

void NodeHealthTable::record_overdue_request(NodeHealth& node, const OverdueSchedule& schedule) {
  if (!context_.options.use_avoidance) return;
  const TimePoint now = context_.runtime.get_time();
  // Concurrent requests count once.
  const Duration interval =
      std::min(schedule.check_interval, now - std::exchange(node.last_overdue_time, now));
  const bool was_briefly_overdue = get_overdue_duration(node) <= kLongOverdueDuration;
  node.penalty_end_time =
      std::min(std::max(node.penalty_end_time, now) + kPenaltyFactor * interval, now + kMaxPenalty);
  if (was_briefly_overdue && get_overdue_duration(node) > kLongOverdueDuration)
    changed_.notify_all();
  if (node.condition == NodeCondition::kSlow && !node.has_stalled &&
      now >= schedule.due_time + OverdueSchedule::kStallDuration) {
    limit_slow_node_count(/*counts_stalled_nodes=*/true);
    node.has_stalled = true;
  }
  if (node.condition != NodeCondition::kHealthy ||
      get_overdue_duration(node) <=
          OverdueSchedule::kToleratedCheckCount * schedule.check_interval) {
    return;
  }
  slow_mark_counter_.Increment();
  limit_slow_node_count(/*counts_stalled_nodes=*/false);
  set_condition(node, NodeCondition::kSlow);
  tasks_.spawn(expire_slowness(node));
}

Duration NodeHealthTable::get_overdue_duration(const NodeHealth& node) const {
  return std::max(node.penalty_end_time - context_.runtime.get_time(), Duration(0)) /
         kPenaltyFactor;
}

void NodeHealthTable::start_latency_probe(NodeHealth& node, Lane lane, Duration peer_latency) {
  if (!needs_probe(node) && !std::exchange(node.has_latency_probe, true))
    tasks_.spawn(run_latency_probe(node, lane, peer_latency));
}

void NodeHealthTable::add_exclusions(PlacementRequest& request) const {
  for (const auto& [node_id, node] : nodes_) {
    if (node.condition == NodeCondition::kSlow) request.slow_nodes.insert(node_id);
    if (node.has_stalled) request.stalled_nodes.insert(node_id);
    if (node.condition == NodeCondition::kUnreachable) request.unreachable_nodes.insert(node_id);
    if (node.condition == NodeCondition::kFull) request.full_nodes.insert(node_id);
  }
}

std::vector<NodeId> NodeHealthTable::get_slow_nodes() const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : nodes_) {
    if (node.condition == NodeCondition::kSlow || node.condition == NodeCondition::kUnreachable) {
      node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

void NodeHealthTable::set_condition(NodeHealth& node, NodeCondition condition) {
  if (node.condition == condition) return;
  node.condition = condition;
  node.has_stalled = false;
  changed_.notify_all();
}

// Makes room for one more slow node, in place of the one with the oldest evidence. Stalled
// nodes have a limit of their own, so that brief delays of others do not displace them.
void NodeHealthTable::limit_slow_node_count(bool counts_stalled_nodes) {
  const size_t max_slow_count = std::max<size_t>(
      kParityShardCount, context_.cluster_view.get_map()->nodes_size() / kSlowShareDivisor);
  std::vector<NodeHealth*> slow_nodes;
  for (auto& [node_id, node] : nodes_) {
    if (node.condition == NodeCondition::kSlow && node.has_stalled == counts_stalled_nodes)
      slow_nodes.push_back(&node);
  }
  if (slow_nodes.size() < max_slow_count) return;
  set_condition(*std::ranges::min(slow_nodes, {}, &NodeHealth::last_overdue_time),
                NodeCondition::kHealthy);
}

Task<void> NodeHealthTable::expire_slowness(NodeHealth& node) {
  while (node.condition == NodeCondition::kSlow) {
    if (context_.runtime.get_time() >= node.penalty_end_time)
      co_return set_condition(node, NodeCondition::kHealthy);
    co_await changed_.wait(node.penalty_end_time);
  }
}

void NodeHealthTable::copy_map_record(NodeHealth& node) {
  const proto::NodeRecord* record = context_.cluster_view.find_node(node.peer.node_id);
  node.peer.address = record != nullptr ? record->address() : "";
  node.is_up_in_map = record != nullptr && record->state() == proto::NODE_STATE_UP;
}

Task<void> NodeHealthTable::follow_cluster_map() {
  while (true) {
    for (auto& [node_id, node] : nodes_) copy_map_record(node);
    changed_.notify_all();
    co_await context_.cluster_view.get_change_queue().wait();
  }
}

Task<void> NodeHealthTable::run_latency_probe(NodeHealth& node, Lane lane, Duration peer_latency) {
  Runtime& runtime = context_.runtime;
  const OverdueSchedule schedule(runtime.get_time(), peer_latency);
  TaskScope probe(runtime);
  probe.spawn(probe_node(node, lane));
  while (!co_await probe.join(schedule.get_next_check_time(runtime.get_time()))) {
    record_overdue_request(node, schedule);
  }
  node.has_latency_probe = false;
}

Task<void> NodeHealthTable::probe_until_reachable(NodeHealth& node) {
  Runtime& runtime = context_.runtime;
  for (Duration interval = kMinProbeInterval; needs_probe(node);
       interval = std::min(2 * interval, kMaxProbeInterval)) {
    co_await probe_node(node, Lane::kSmallData);
    if (runtime.get_time() >= node.last_use_time + kProbingPeriod) {
      set_condition(node, NodeCondition::kHealthy);
    } else if (needs_probe(node) &&
               co_await probe_requested_.wait(runtime.get_time() + runtime.add_jitter(interval))) {
      // The requested probe fails at once if it falls into the RpcClient's reconnect delay.
      interval = kMinProbeInterval;
    }
  }
  node.is_being_probed = false;
}

Task<void> NodeHealthTable::probe_node(NodeHealth& node, Lane lane) {
  if (node.peer.address.empty()) {
    co_return record_failure(node, {ErrorCode::kNotSent, "the cluster map does not have the node"});
  }
  Runtime& runtime = context_.runtime;
  const TimePoint start_time = runtime.get_time();
  // A datagram would not show whether the node accepts the connections that large shards need.
  auto method = kWriteShard;
  method.allows_datagrams = node.condition != NodeCondition::kUnreachable;
  // A shard without bytes passes through the node's journal and stores nothing.
  const Result<proto::Empty> result = co_await context_.rpc_client.call(
      node.peer, method, proto::WriteShardRequest(), start_time + kProbeTimeout, lane);
  if (!result && !has_error(result, ErrorCode::kOverloaded)) {
    co_return record_failure(node, result.error());
  }
  node.last_response_times[static_cast<int>(lane)] = runtime.get_time();
  if (result) node.successful_probe_start_time = start_time;
  if (needs_probe(node)) set_condition(node, NodeCondition::kHealthy);
}

}  // namespace quorumfs
