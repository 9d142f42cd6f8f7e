#include "controller/node_monitor.h"

#include <algorithm>
#include <cstdlib>

#include "cluster/cluster_view.h"
#include "cluster/map_records.h"
#include "io/network/address.h"
#include "rpc/program_version.h"

namespace quorumfs {
namespace {

constexpr int kMaxNodeCount = 10000;
constexpr size_t kMaxLabelLength = 255;
// Smaller changes of usage or capacity do not justify a map version.
constexpr int64_t kUsageHysteresisPercent = 2;
// Every process copies the map for each version, and the rate of usage changes grows with the
// number of nodes. So they share a version for one heartbeat interval per this many nodes.
constexpr int kNodesPerUsageInterval = 64;

bool has_usage_difference(const proto::NodeRecord& left, const proto::NodeRecord& right) {
  const auto [low_capacity, high_capacity] =
      std::minmax({left.capacity_bytes(), right.capacity_bytes()});
  return std::abs(int64_t{left.used_percent()} - right.used_percent()) >= kUsageHysteresisPercent ||
         high_capacity - low_capacity > high_capacity / 100 * kUsageHysteresisPercent;
}

bool has_urgent_difference(const proto::NodeRecord& left, const proto::NodeRecord& right) {
  return left.name() != right.name() || left.address() != right.address() ||
         left.rack() != right.rack() || left.has_storage_role() != right.has_storage_role() ||
         left.has_metadata_role() != right.has_metadata_role() || left.state() != right.state() ||
         left.incarnation() != right.incarnation() || left.is_full() != right.is_full() ||
         left.failed_disk_count() != right.failed_disk_count() ||
         left.is_reserve_exhausted() != right.is_reserve_exhausted() ||
         left.is_repair_space_exhausted() != right.is_repair_space_exhausted() ||
         left.is_metadata_space_low() != right.is_metadata_space_low() ||
         left.program_version().SerializeAsString() != right.program_version().SerializeAsString();
}

}  // namespace

Result<void> validate_node_record(const proto::NodeRecord& node) {
  QFS_RETURN_IF_ERROR(parse_address(node.address()));
  if (node.node_id() == 0 || node.name().empty() || node.name().size() > kMaxLabelLength ||
      node.rack().size() > kMaxLabelLength) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the node at {} needs a non-zero id, a name of 1 to {} bytes and a rack of at "
        "most that length",
        node.address(), kMaxLabelLength);
  }
  return {};
}

void NodeMonitor::observe_map(const proto::ClusterMap& map, TimePoint now) {
  absl::btree_map<NodeId, TimePoint> down_times;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.state() != proto::NODE_STATE_DOWN || node.is_in_maintenance()) continue;
    const auto found = down_times_.find(node.node_id());
    down_times[node.node_id()] = found == down_times_.end() ? now : found->second;
  }
  down_times_ = std::move(down_times);
}

void NodeMonitor::reset(TimePoint now) {
  reports_.clear();
  usage_tracker_ = {};
  slow_node_detector_ = SlowNodeDetector(options_.slow_timeout);
  listening_time_ = 0s;
  previous_check_time_ = now;
}

Result<bool> NodeMonitor::record_heartbeat(const proto::ClusterMap& map,
                                           proto::HeartbeatRequest heartbeat) {
  const proto::NodeRecord& node = heartbeat.node();
  const NodeId node_id = node.node_id();
  if (heartbeat.cluster_id() != map.cluster_id()) {
    return make_error(ErrorCode::kConflict, "node {} belongs to cluster {:016x}, not to {:016x}",
                      node.name(), heartbeat.cluster_id(), map.cluster_id());
  }
  QFS_RETURN_IF_ERROR(validate_node_record(node));
  QFS_RETURN_IF_ERROR(
      check_program_version(node.name(), node.program_version(), get_cluster_version(map)));
  const proto::NodeRecord* current = find_node_record(map, node_id);
  if (current == nullptr && std::max<size_t>(map.nodes_size(), reports_.size()) >= kMaxNodeCount) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster has the maximum of {} nodes",
                      kMaxNodeCount);
  }
  if (current != nullptr && current->state() == proto::NODE_STATE_UP &&
      current->address() != node.address()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "node_id={:016x} is up at {}; a copy of a node's directory must not run",
                      node_id, current->address());
  }
  const bool is_changed = current == nullptr || needs_update(*current, node);
  const bool is_up = node.state() == proto::NODE_STATE_UP;
  const bool was_up = current != nullptr && current->state() == proto::NODE_STATE_UP;
  usage_tracker_.record_heartbeat(map, heartbeat, previous_check_time_);
  reports_[node_id] = {std::move(heartbeat), listening_time_};
  return is_changed && (is_up || was_up);
}

void NodeMonitor::forget_node(const proto::ClusterMap& map, NodeId node_id) {
  reports_.erase(node_id);
  usage_tracker_.record_removal(map, node_id);
  next_space_check_time_ = {};
}

void NodeMonitor::record_latencies(Duration duration) {
  absl::btree_map<NodeId, Duration> latencies;
  for (const auto& [node_id, report] : reports_) {
    if (report.heartbeat.node().has_metadata_role() && find_recent_report(node_id) != nullptr)
      latencies[node_id] = report.heartbeat.latency_ms() * 1ms;
  }
  slow_node_detector_.record_latencies(latencies, duration);
}

std::vector<proto::NodeRecord> NodeMonitor::check_nodes(const proto::ClusterMap& map,
                                                        TimePoint now) {
  const Duration elapsed = std::min<Duration>(now - previous_check_time_, 2 * get_check_interval());
  listening_time_ += elapsed;
  record_latencies(elapsed);
  previous_check_time_ = now;

  std::vector<proto::NodeRecord> changed_records;
  for (const proto::NodeRecord& current : map.nodes()) {
    proto::NodeRecord derived = derive_record(map, current, now);
    derived.set_is_slow(slow_node_detector_.is_slow(current));
    if (needs_update(current, derived) || current.is_slow() != derived.is_slow())
      changed_records.push_back(std::move(derived));
  }
  for (const auto& [node_id, report] : reports_) {
    if (find_node_record(map, node_id) == nullptr && find_recent_report(node_id) != nullptr &&
        report.heartbeat.node().state() == proto::NODE_STATE_UP) {
      changed_records.emplace_back(report.heartbeat.node()).set_is_draining(false);
    }
  }
  if (!changed_records.empty() && now >= next_usage_update_time_) {
    next_usage_update_time_ =
        now + map.nodes_size() / kNodesPerUsageInterval * options_.heartbeat_interval;
  }
  return changed_records;
}

bool NodeMonitor::needs_update(const proto::NodeRecord& current,
                               const proto::NodeRecord& reported) const {
  return has_urgent_difference(current, reported) ||
         (previous_check_time_ >= next_usage_update_time_ &&
          has_usage_difference(current, reported));
}

proto::NodeRecord NodeMonitor::derive_record(const proto::ClusterMap& map,
                                             const proto::NodeRecord& current,
                                             TimePoint now) const {
  const Report* report = find_recent_report(current.node_id());
  if (report != nullptr && report->heartbeat.node().state() == proto::NODE_STATE_UP) {
    proto::NodeRecord derived = report->heartbeat.node();
    derived.set_is_draining(current.is_draining());
    return derived;
  }
  proto::NodeRecord derived = current;
  if (report == nullptr && listening_time_ < options_.down_timeout) return derived;
  if (current.state() == proto::NODE_STATE_UP) derived.set_state(proto::NODE_STATE_DOWN);
  const auto down_time = down_times_.find(current.node_id());
  if ((down_time != down_times_.end() && now - down_time->second >= options_.dead_timeout) ||
      (current.state() == proto::NODE_STATE_DOWN && is_address_taken(map, current))) {
    derived.set_state(proto::NODE_STATE_DEAD);
  }
  return derived;
}

// A node whose directory was erased registers under a new id, so the old id will not return.
bool NodeMonitor::is_address_taken(const proto::ClusterMap& map,
                                   const proto::NodeRecord& node) const {
  return std::ranges::any_of(map.nodes(), [&](const proto::NodeRecord& other) {
    return other.state() == proto::NODE_STATE_UP && other.address() == node.address() &&
           find_recent_report(other.node_id()) != nullptr;
  });
}

Duration NodeMonitor::get_heartbeat_age(NodeId node_id) const {
  const auto found = reports_.find(node_id);
  return listening_time_ - (found == reports_.end() ? 0s : found->second.arrival_time);
}

const NodeMonitor::Report* NodeMonitor::find_recent_report(NodeId node_id) const {
  const auto found = reports_.find(node_id);
  const bool is_recent = found != reports_.end() &&
                         listening_time_ - found->second.arrival_time < options_.down_timeout;
  return is_recent ? &found->second : nullptr;
}

std::optional<proto::SpaceLimits> NodeMonitor::check_space_limits(const proto::ClusterMap& map) {
  // A new leader waits for exact usage. Nodes that stay silent are down after the down timeout.
  if (previous_check_time_ < next_space_check_time_ ||
      std::ranges::any_of(
          map.nodes(),
          [&](const proto::NodeRecord& node) {
            return node.state() == proto::NODE_STATE_UP && !reports_.contains(node.node_id());
          })) {
    return std::nullopt;
  }
  next_space_check_time_ = previous_check_time_ + options_.heartbeat_interval;
  proto::SpaceLimits limits =
      plan_space_limits(usage_tracker_.collect_usage(map), map.space_limits());
  if (limits.SerializeAsString() == map.space_limits().SerializeAsString()) return std::nullopt;
  return limits;
}

}  // namespace quorumfs
