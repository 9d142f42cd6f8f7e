#include "client/outage_detector.h"

namespace quorumfs {
namespace {

constexpr Duration kPingInterval = 100ms;
// More than the nodes that may fail. No connection may have a response meanwhile, so an overload
// does not count as an outage.
constexpr int kMinLostPingCount = 5;
// Covers the pause between two calls of monitor_until().
constexpr Duration kMonitoringMargin = 500ms;

}  // namespace

void OutageDetector::monitor_until(TimePoint end_time) {
  end_time_ = std::max(end_time_, end_time + kMonitoringMargin);
  if (scope_.get_task_count() == 0) scope_.spawn(send_pings());
}

Task<void> OutageDetector::send_pings() {
  int lost_ping_count = 0;
  // When the outage was detected, or kNoDeadline.
  TimePoint outage_time = kNoDeadline;
  while (runtime_.get_time() < end_time_) {
    const TimePoint start_time = runtime_.get_time();
    const bool is_answered = co_await ping_next_node(start_time + kPingInterval);
    if (!is_answered && rpc_client_.get_last_response_time() < start_time) {
      if (++lost_ping_count == kMinLostPingCount) outage_time = start_time;
    } else {
      lost_ping_count = 0;
      if (outage_time != kNoDeadline) {
        rpc_client_.restart_silent_connections(std::exchange(outage_time, kNoDeadline));
        // The calls on those connections fail first.
        co_await runtime_.yield();
        data_path_.expedite_probes();
      }
    }
    co_await runtime_.sleep_until(start_time + kPingInterval);
  }
}

Task<bool> OutageDetector::ping_next_node(Deadline deadline) {
  const auto map = cluster_view_.get_map();
  for (int i = 0; i < map->nodes_size(); ++i) {
    const proto::NodeRecord& node = map->nodes(next_node_index_++ % map->nodes_size());
    if (node.state() != proto::NODE_STATE_UP) continue;
    co_return co_await rpc_client_.send_ping({node.address(), node.node_id()}, deadline);
  }
  co_return false;
}

}  // namespace quorumfs
