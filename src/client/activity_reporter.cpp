#include "client/activity_reporter.h"

namespace quorumfs {

namespace {
// The longest time by which a slow node delays the exit of a process.
constexpr Duration kFlushTimeout = 50ms;
}  // namespace

ActivityReporter::ActivityReporter(RpcClient& rpc_client, ClusterView& cluster_view,
                                   const uint64_t& client_id, std::string name)
    : rpc_client_(rpc_client),
      cluster_view_(cluster_view),
      client_id_(client_id),
      name_(std::move(name)) {}

void ActivityReporter::record_write(uint64_t byte_count, Duration latency) {
  proto::ClientActivity& activity = get_open_interval();
  activity.set_written_bytes(activity.written_bytes() + byte_count);
  ++(*activity.mutable_write_counts())[get_latency_bucket(latency)];
}

void ActivityReporter::record_failed_write() {
  proto::ClientActivity& activity = get_open_interval();
  activity.set_failed_write_count(activity.failed_write_count() + 1);
}

void ActivityReporter::record_read(uint64_t byte_count) {
  proto::ClientActivity& activity = get_open_interval();
  activity.set_read_bytes(activity.read_bytes() + byte_count);
}

proto::ClientActivity& ActivityReporter::get_open_interval() {
  if (!timer_.is_scheduled()) {
    Runtime& runtime = rpc_client_.get_runtime();
    interval_start_time_ = runtime.get_time();
    runtime.schedule_at(timer_, interval_start_time_ + kActivityInterval);
  }
  return activity_;
}

proto::ClientActivity ActivityReporter::take_report() {
  proto::ClientActivity report = std::exchange(activity_, {});
  report.set_client_id(client_id_);
  report.set_name(name_);
  // A node lists a report for a whole interval, so a shorter one would inflate the cluster's rates.
  const Duration elapsed = rpc_client_.get_runtime().get_time() - interval_start_time_;
  report.set_interval_ms(std::max(elapsed, kActivityInterval) / 1ms);
  return report;
}

// Prefers a connected node, so that a flush needs no handshake.
std::optional<Peer> ActivityReporter::choose_peer() const {
  std::optional<Peer> first_peer;
  const auto& nodes = cluster_view_.get_map()->nodes();
  for (int i = 0; i < nodes.size(); ++i) {
    const proto::NodeRecord& node = nodes[static_cast<int>((client_id_ + i) % nodes.size())];
    if (node.state() != proto::NODE_STATE_UP) continue;
    Peer peer{node.address(), node.node_id()};
    if (rpc_client_.is_connected(peer, Lane::kLatency)) return peer;
    if (!first_peer) first_peer = std::move(peer);
  }
  return first_peer;
}

void ActivityReporter::send_report() {
  const proto::ClientActivity report = take_report();
  if (const std::optional<Peer> peer = choose_peer())
    rpc_client_.send(*peer, kReportActivity, report);
}

Task<void> ActivityReporter::flush_report() {
  const std::optional<Peer> peer = choose_peer();
  if (!timer_.is_scheduled() || !peer) co_return;
  timer_.cancel();
  proto::ClientActivity report = take_report();
  report.set_is_final(true);
  std::ignore = co_await rpc_client_.call(*peer, kReportActivity, report,
                                          rpc_client_.get_runtime().get_time() + kFlushTimeout);
}

}  // namespace quorumfs
