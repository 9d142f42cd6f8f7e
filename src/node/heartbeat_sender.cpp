#include "node/heartbeat_sender.h"

#include <sys/utsname.h>
#include <unistd.h>

#include "cluster/map_update.h"
#include "common/log.h"
#include "protocol/controller_methods.h"

namespace quorumfs {

HeartbeatSender::HeartbeatSender(RpcClient& rpc_client, ClusterView& view,
                                 const ControllerOptions& options, ReportFunction create_report,
                                 std::function<void()> stop_roles)
    : runtime_(rpc_client.get_runtime()),
      view_(view),
      interval_(options.heartbeat_interval),
      create_report_(std::move(create_report)),
      stop_roles_(std::move(stop_roles)),
      down_timeout_(options.down_timeout),
      // Hedges from every node would multiply the load on a leader that is slow already.
      group_client_(rpc_client, view, {.is_hedging_enabled = false}),
      scope_(runtime_) {
  scope_.spawn(send_heartbeats());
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

}  // namespace quorumfs
