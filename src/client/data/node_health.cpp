#include "client/data/node_health.h"

#include <algorithm>

#include "common/log.h"
#include "storage/methods.h"

namespace quorumfs {
namespace {

constexpr Duration kMinSlowThreshold = 30ms;
constexpr int kSlowLatencyFactor = 5;
constexpr int kTypicalLatencyFactor = 15;
// Slowness that ends within kTransientPeriod was only a queue, and adds a margin to the threshold.
constexpr Duration kTransientPeriod = 1s;
constexpr Duration kSlowMarginStep = 20ms;
constexpr Duration kMaxSlowMargin = 300ms;
// A margin lasts for this multiple of itself.
constexpr int kSlowMarginLifetimeFactor = 100;
// At most one node in this many is excluded as slow, but always up to kParityShardCount.
constexpr size_t kSlowShareDivisor = 4;
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kMinProbeInterval = 50ms;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kProbingPeriod = 1min;
// Consecutive timely probes that make a slow node healthy.
constexpr int kRecoveryProbeCount = 2;

}  // namespace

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

Duration NodeHealthTable::get_slow_threshold(Duration peer_latency) const {
  const Duration margin = std::max(margin_end_time_ - context_.runtime.get_time(), Duration(0)) /
                          kSlowMarginLifetimeFactor;
  return margin + std::max({kMinSlowThreshold, kSlowLatencyFactor * peer_latency,
                            kTypicalLatencyFactor * typical_latency_});
}

bool NodeHealthTable::has_open_connection(const NodeHealth& node, Lane lane,
                                          size_t shard_length) const {
  return context_.rpc_client.can_send_datagram(node.peer, lane,
                                               kMaxWriteShardMessageBytes + shard_length) ||
         context_.rpc_client.is_connected(node.peer, lane);
}

void NodeHealthTable::record_response(NodeHealth& node, Lane lane) {
  node.last_response_times[static_cast<int>(lane)] = context_.runtime.get_time();
  // Only a probe ends kUnreachable for good: it also shows that the disk accepts writes.
  if (node.condition == NodeCondition::kUnreachable) expedite_probes();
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
  }
  set_condition(node, condition);
}

void NodeHealthTable::record_slowness(NodeHealth& node) {
  const size_t max_slow_count = std::max<size_t>(
      kParityShardCount, context_.cluster_view.get_map()->nodes_size() / kSlowShareDivisor);
  if (!context_.options.use_avoidance || node.condition != NodeCondition::kHealthy ||
      slow_node_count_ >= max_slow_count) {
    return;
  }
  slow_mark_counter_.Increment();
  set_condition(node, NodeCondition::kSlow);
}

void NodeHealthTable::record_peer_latency(Duration latency) {
  // The limit keeps one pause of this process from hiding slow nodes.
  typical_latency_ += (std::min(latency, get_slow_threshold(0s)) - typical_latency_) / 8;
}

void NodeHealthTable::start_probing(NodeHealth& node, Lane lane) {
  node.last_use_time = context_.runtime.get_time();
  if (std::exchange(node.is_being_probed, true)) return;
  tasks_.spawn(probe_until_healthy(node, lane));
}

void NodeHealthTable::add_exclusions(PlacementRequest& request) const {
  for (const auto& [node_id, node] : nodes_) {
    if (node.condition == NodeCondition::kSlow) request.slow_nodes.insert(node_id);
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
  if (node.condition == NodeCondition::kSlow) --slow_node_count_;
  if (condition == NodeCondition::kSlow) ++slow_node_count_;
  node.condition = condition;
  changed_.notify_all();
  if (condition != NodeCondition::kHealthy) start_probing(node);
}

void NodeHealthTable::raise_slow_margin() {
  const TimePoint now = context_.runtime.get_time();
  margin_end_time_ =
      std::min(std::max(margin_end_time_, now) + kSlowMarginLifetimeFactor * kSlowMarginStep,
               now + kSlowMarginLifetimeFactor * kMaxSlowMargin);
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

Task<void> NodeHealthTable::probe_until_healthy(NodeHealth& node, Lane lane) {
  Runtime& runtime = context_.runtime;
  Duration interval = kMinProbeInterval;
  int successful_probe_count = 0;
  const TimePoint start_time = runtime.get_time();
  while (runtime.get_time() < node.last_use_time + kProbingPeriod) {
    successful_probe_count = co_await probe_node(node, lane) ? successful_probe_count + 1 : 0;
    if (node.condition == NodeCondition::kHealthy) break;
    if (node.condition == NodeCondition::kSlow && successful_probe_count >= kRecoveryProbeCount)
      break;
    if (successful_probe_count > 0) interval = kMinProbeInterval;
    co_await probe_requested_.wait(runtime.get_time() + runtime.add_jitter(interval));
    interval = std::min(2 * interval, kMaxProbeInterval);
  }
  if (node.condition == NodeCondition::kSlow &&
      runtime.get_time() < start_time + kTransientPeriod) {
    raise_slow_margin();
  }
  set_condition(node, NodeCondition::kHealthy);
  node.is_being_probed = false;
}

Task<bool> NodeHealthTable::probe_node(NodeHealth& node, Lane lane) {
  if (node.peer.address.empty()) {
    record_failure(node, {ErrorCode::kNotSent, "the cluster map does not have the node"});
    co_return false;
  }
  Runtime& runtime = context_.runtime;
  const TimePoint start_time = runtime.get_time();
  const Duration threshold =
      std::max(get_slow_threshold(typical_latency_),
               has_open_connection(node, lane) ? Duration(0) : kConnectionAllowance);
  Callback slowness_timer([&] { record_slowness(node); });
  runtime.schedule_at(slowness_timer, start_time + threshold);
  // A shard without bytes passes through the node's journal and stores nothing.
  const Result<proto::FenceToken> result = co_await context_.rpc_client.call(
      node.peer, kWriteShard, proto::WriteShardRequest(), start_time + kProbeTimeout, lane);
  if (!result && !has_error(result, ErrorCode::kOverloaded)) {
    record_failure(node, result.error());
    co_return false;
  }
  node.last_response_times[static_cast<int>(lane)] = runtime.get_time();
  if (node.condition != NodeCondition::kSlow) set_condition(node, NodeCondition::kHealthy);
  const bool is_timely = result && runtime.get_time() - start_time <= threshold;
  if (!is_timely) record_slowness(node);
  co_return is_timely;
}

}  // namespace quorumfs
