#include "node/heartbeat_sender.h"

#include <sys/utsname.h>
#include <unistd.h>

#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "common/log.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {
constexpr size_t kMaxProbedNodeCount = 32;
// Of consecutive probes of all those nodes. Meanwhile the controller notices the failures of
// others.
constexpr size_t kIsolationFailureCount = 2;
// The time from a node's isolation to the repair of its data is mostly the dead timeout.
constexpr int kProbesPerDeadTimeout = 10;
}  // namespace

HeartbeatSender::HeartbeatSender(RpcClient& rpc_client, ClusterView& view,
                                 const ControllerOptions& options, ReportFunction create_report,
                                 std::function<void()> stop_roles)
    : runtime_(rpc_client.get_runtime()),
      view_(view),
      interval_(options.heartbeat_interval),
      create_report_(std::move(create_report)),
      stop_roles_(std::move(stop_roles)),
      down_timeout_(options.down_timeout),
      probe_interval_(std::max(options.dead_timeout / kProbesPerDeadTimeout, interval_)),
      // Hedges from every node would multiply the load on a leader that is slow already.
      group_client_(rpc_client, view, {.is_hedging_enabled = false}),
      scope_(runtime_) {
  scope_.spawn(send_heartbeats());
  scope_.spawn(monitor_isolation());
}

Task<void> HeartbeatSender::announce_stop(Deadline deadline) {
  scope_.cancel_all();
  if (view_.get_map()->version() == 0) co_return;
  proto::HeartbeatRequest request = create_report_();
  request.mutable_node()->set_state(proto::NODE_STATE_DOWN);
  co_await send_heartbeat(std::move(request), deadline);
}

Task<void> HeartbeatSender::send_heartbeats() {
  co_await view_.get_change_queue().wait_until([this] { return view_.get_map()->version() != 0; });
  while (true) {
    // Between 0.75 and 1.25 intervals, so that nodes that start together drift apart.
    const TimePoint next_time =
        runtime_.get_time() + interval_ / 2 + runtime_.add_jitter(interval_ / 2);
    co_await send_heartbeat(create_report_(),
                            runtime_.get_time() + std::max<Duration>(interval_, 1s));
    co_await runtime_.sleep_until(next_time);
  }
}

Task<void> HeartbeatSender::send_heartbeat(proto::HeartbeatRequest request, Deadline deadline) {
  if (is_isolated_) request.mutable_node()->set_state(proto::NODE_STATE_DOWN);
  request.set_cluster_id(view_.get_map()->cluster_id());
  request.set_clone_process(clone_process_);
  request.set_known_map_version(view_.get_map()->version());
  request.set_latency_ms(request.latency_ms() + last_duration_ / 1ms);
  const TimePoint start_time = runtime_.get_time();
  Result<proto::ClusterMapUpdate> update = co_await group_client_.call(
      kControllerGroupId, kHeartbeat, std::move(request), deadline, {.is_read_only = true});
  last_duration_ = runtime_.get_time() - start_time;
  view_.set_confirmed(update.has_value());
  if (has_error(update, ErrorCode::kUnavailable) || has_error(update, ErrorCode::kOverloaded)) {
    co_return view_.request_refresh();
  }
  const Result<void> result =
      update ? apply_map_update(view_, std::move(*update)) : Failure(update.error());
  const std::string refusal = result ? "" : result.error().message;
  if (refusal != std::exchange(refusal_, refusal) && !refusal.empty()) {
    QFS_LOG_ERROR("the controller refuses this node: {}", refusal);
  }
  if (result) confirmation_expiry_ = runtime_.get_time() + down_timeout_;
  if (has_error(result, ErrorCode::kConflict) && clone_process_.empty()) {
    utsname system{};
    ::uname(&system);
    clone_process_ = fmt::format("process {} on {}", ::getpid(), system.nodename);
    stop_roles_();
  }
}

Task<void> HeartbeatSender::monitor_isolation() {
  bool is_suspect = false;
  for (size_t round = 0, failure_count = 0;; ++round) {
    co_await runtime_.sleep_for(is_suspect ? interval_ : probe_interval_);
    const std::vector<NodeId> node_ids = select_probed_nodes();
    if (!is_suspect && !node_ids.empty())
      is_suspect = !co_await probe_nodes(std::vector(1, node_ids[round % node_ids.size()]));
    if (!is_suspect || !is_confirmed()) continue;
    is_suspect = !co_await probe_nodes(node_ids);
    // Without heartbeats, the link may be congested, or the map may lack the failures of others.
    if (is_suspect && !is_confirmed()) {
      if (!is_isolated_) failure_count = 0;
      continue;
    }
    failure_count = is_suspect ? failure_count + 1 : 0;
    is_isolated_ = failure_count >= kIsolationFailureCount;
    if (failure_count == kIsolationFailureCount)
      QFS_LOG_ERROR("this node reports itself as down, because most other nodes do not answer it");
  }
}

std::vector<NodeId> HeartbeatSender::select_probed_nodes() const {
  const NodeId own_id = create_report_().node().node_id();
  std::vector<NodeId> node_ids;
  for (const proto::NodeRecord& node : view_.get_map()->nodes()) {
    if (node.state() == proto::NODE_STATE_UP && node.node_id() != own_id)
      node_ids.push_back(node.node_id());
  }
  std::ranges::sort(node_ids, {}, [&](NodeId node_id) { return node_id ^ own_id; });
  node_ids.resize(std::min(node_ids.size(), kMaxProbedNodeCount));
  return node_ids;
}

Task<bool> HeartbeatSender::probe_nodes(std::vector<NodeId> node_ids) {
  const Deadline deadline = runtime_.get_time() + down_timeout_;
  std::vector<NodeId> silent_ids;
  co_await run_concurrently(node_ids.size(), [&](size_t index) -> Task<void> {
    const std::optional<Peer> peer = view_.find_peer(node_ids[index]);
    if (!peer) co_return;
    const auto response =
        co_await group_client_.get_rpc_client().call(*peer, kGetNodeTime, proto::Empty(), deadline);
    if (has_error(response, ErrorCode::kNotSent) || has_error(response, ErrorCode::kNoResponse))
      silent_ids.push_back(node_ids[index]);
  });
  const size_t answer_count = node_ids.size() - silent_ids.size();
  // A stopped node refuses connections before it is down.
  if (answer_count < silent_ids.size()) co_await runtime_.sleep_until(deadline);
  std::erase_if(silent_ids, [&](NodeId node_id) {
    const proto::NodeRecord* node = view_.find_node(node_id);
    return node == nullptr || node->state() != proto::NODE_STATE_UP;
  });
  co_return answer_count >= silent_ids.size();
}

}  // namespace quorumfs
