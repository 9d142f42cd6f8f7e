#include "client/activity_reporter.h"

namespace quorumfs {

ActivityReporter::ActivityReporter(RpcClient& rpc_client, ClusterView& cluster_view,
                                   uint64_t client_id, std::string name)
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

void ActivityReporter::send_report() {
  proto::ClientActivity report = std::exchange(activity_, {});
  report.set_client_id(client_id_);
  report.set_name(name_);
  report.set_interval_ms((rpc_client_.get_runtime().get_time() - interval_start_time_) / 1ms);
  const auto& nodes = cluster_view_.get_map()->nodes();
  for (int i = 0; i < nodes.size(); ++i) {
    const proto::NodeRecord& node = nodes[static_cast<int>((client_id_ + i) % nodes.size())];
    if (node.state() != proto::NODE_STATE_UP) continue;
    rpc_client_.send({node.address(), node.node_id()}, kReportActivity, report);
    return;
  }
}

}  // namespace quorumfs
