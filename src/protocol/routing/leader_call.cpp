#include "protocol/routing/group_call.h"

namespace quorumfs {
namespace {

// By default, no first attempt is sent in this last fraction of a call's timeout.
constexpr int kSendMarginDivisor = 10;
// The search for a successor starts within this fraction of a long timeout, and then asks a member
// in each such fraction of that delay. Slow calls therefore cause few queries.
constexpr int kSearchTimeDivisor = 4;
// Leaves time to find a relay before the send deadline of a write.
constexpr Duration kMaxRouteCheckDelay = 800ms;
constexpr Duration kMaxRouteCheckInterval = 4s;
// A busy leader answers or refuses a commit within this time.
constexpr Duration kBusyRouteCheckDelay = 1500ms;
// No write needs the controller, and most failovers end sooner.
constexpr Duration kControllerRouteCheckDelay = 1500ms;
// A congested node keeps its connection, and a late heartbeat must not add to its load.
constexpr Duration kConnectedControllerRouteCheckDelay = 10s;
// A call with more time left can repeat a refused attempt, so it must not compete with writes for
// the priority of GroupCallOptions::repetition_method_id.
constexpr Duration kMaxRepetitionTimeout = 2s;

class LeaderCall {
 public:
  explicit LeaderCall(const GroupCall& call)
      : call_(call),
        runtime_(call.context.runtime),
        send_deadline_(
            std::min(call.options.send_deadline,
                     call.deadline - (call.deadline - runtime_.get_time()) / kSendMarginDivisor)) {
    call.locator.add_subscription(subscription_);
  }

  Task<Result<void>> run_attempts() {
    std::optional<Error> last_error;
    for (Duration retry_delay{0}; runtime_.get_time() < get_end_time();) {
      leadership_ = call_.locator.get_leadership();
      relay_id_ = route_.get_relay_id();
      const bool had_possible_effect = may_have_effect_;
      std::optional<Result<Buffer>> response = co_await run_attempt();
      if (!response) continue;
      if (*response) co_return Result<void>{};

      last_error = std::move(response->error());
      const AttemptOutcome outcome = classify_attempt_error(last_error->code);
      if (outcome != AttemptOutcome::kUnknown) may_have_effect_ = had_possible_effect;
      if (outcome == AttemptOutcome::kFinalForAttempt && may_have_effect_) break;
      if (outcome == AttemptOutcome::kFinal || outcome == AttemptOutcome::kFinalForAttempt) {
        co_return Failure(std::move(*last_error));
      }
      if (last_error->code == ErrorCode::kNotLeader) {
        call_.locator.record_leadership_ended(leadership_);
      }
      retry_delay = call_.context.get_retry_delay(retry_delay);
      const TimePoint now = runtime_.get_time();
      co_await wait_for_successor(last_error->code == ErrorCode::kOverloaded ? kNoDeadline : now,
                                  now + runtime_.add_jitter(retry_delay));
    }
    co_return make_group_call_error(call_, may_have_effect_, last_error);
  }

 private:
  // A call ends early only with a definite error.
  Deadline get_end_time() const { return may_have_effect_ ? call_.deadline : send_deadline_; }

  Duration get_route_check_interval() const {
    return runtime_.get_time() < call_.options.urgency_deadline ? LeaderRoute::kProbeInterval
                                                                : route_check_interval_;
  }

  bool is_leader_known() const { return call_.locator.get_leadership().leader_id != 0; }

  // Returns nullopt if there is a later leader or another route, or the call ends before a response
  // arrives.
  Task<std::optional<Result<Buffer>>> run_attempt() {
    TaskScope attempt(runtime_);
    TimePoint search_time = runtime_.get_time();
    if (std::optional<Peer> leader = call_.context.cluster_view.find_peer(leadership_.leader_id)) {
      attempt.spawn(connect_and_send(std::move(*leader)));
      search_time += silence_timeout_;
    }
    co_await wait_for_successor(search_time, kNoDeadline);
    co_return std::exchange(response_, std::nullopt);
  }

  // Until the connection is open, the attempt has no effect and can still be given up.
  Task<void> connect_and_send(Peer leader) {
    GroupCallContext& context = call_.context;
    call_.locator.hold_connection(leader);
    const std::optional<LeaderRoute::Relay> relay = route_.get_relay();
    // The direct route may work again, and the relay's reading of the leader's clock ages.
    if (relay) check_route();
    const Peer& destination = relay ? relay->member : leader;
    const Result<void> connected = co_await context.rpc_client.wait_until_connected(
        destination, Lane::kLatency, get_end_time());
    if (connected) {
      if (std::exchange(has_sent_attempt_, true)) context.retry_counter.Increment();
      const TimePoint start_time = runtime_.get_time();
      const bool is_repetition = std::exchange(may_have_effect_, true) &&
                                 call_.deadline - start_time <= kMaxRepetitionTimeout;
      // A reading of the leader's clock is valid only for its term.
      const RoutingHeader header{
          .group_id = call_.locator.get_group_id(),
          .term = relay ? leadership_.term : call_.locator.get_leadership().term,
          .max_connection_age = relay ? relay->get_leader_time_at(call_.deadline)
                                      : context.rpc_client.get_connection_age_at(
                                            leader, Lane::kLatency, call_.deadline),
          .is_relayed = relay.has_value()};
      response_ =
          co_await call_.send_attempt(destination, encode_routing_header(header), is_repetition);
      if (*response_ && !relay) route_.record_direct_response();
      if (*response_ && !call_.options.is_long_running) {
        context.record_leader_latency(latency_, runtime_.get_time() - start_time);
      }
    } else {
      response_ = Failure(connected.error());
    }
    subscription_.changed.notify_all();
  }

  std::optional<Peer> find_leader_to_probe() const {
    return call_.context.cluster_view.find_peer(call_.locator.get_leadership().leader_id);
  }

  bool is_controller_call() const { return call_.locator.get_group_id() == kControllerGroupId; }

  void check_route() {
    const std::optional<Peer> leader = find_leader_to_probe();
    if (!leader) return;
    Duration delay = call_.context.is_cluster_busy() ? kBusyRouteCheckDelay : 0s;
    if (is_controller_call()) {
      delay = call_.context.rpc_client.is_connected(*leader, Lane::kLatency)
                  ? kConnectedControllerRouteCheckDelay
                  : kControllerRouteCheckDelay;
    }
    route_.start_check(*leader, call_.locator.get_leadership().term, delay);
  }

  void compare_routes() {
    if (is_controller_call() || !may_have_effect_ || call_.options.is_long_running ||
        !latency_.has_sample() || call_.context.is_cluster_busy() ||
        std::exchange(has_compared_routes_, true))
      return;
    if (const std::optional<Peer> leader = find_leader_to_probe())
      route_.start_comparison(*leader, call_.locator.get_leadership().term, silence_timeout_);
  }

  // Also returns at `end_time`, and once there is a response or another route. Searches from
  // `search_time` on.
  Task<void> wait_for_successor(TimePoint search_time, Deadline end_time) {
    while (!response_ && route_.get_relay_id() == relay_id_ &&
           !call_.locator.get_leadership().is_later_than(leadership_)) {
      const TimePoint now = runtime_.get_time();
      if (now >= std::min(end_time, get_end_time())) co_return;
      if (now >= search_time) {
        search_time =
            std::max(call_.locator.continue_search(),
                     is_leader_known() ? now + silence_timeout_ / kSearchTimeDivisor : now);
        compare_routes();
      }
      if (now >= route_check_time_) {
        route_check_time_ = now + get_route_check_interval();
        check_route();
      }
      co_await subscription_.changed.wait(
          std::min({search_time, route_check_time_, end_time, get_end_time()}));
    }
  }

  const GroupCall& call_;
  Runtime& runtime_;
  const Deadline send_deadline_;
  LatencyEstimate& latency_ = call_.options.send_deadline != kNoDeadline
                                  ? call_.context.commit_latency
                                  : call_.context.leader_latency;
  const Duration silence_timeout_ =
      std::min(call_.context.get_silence_timeout(latency_, call_.options),
               std::max<Duration>(call_.context.options.attempt_timeout,
                                  (call_.deadline - runtime_.get_time()) / kSearchTimeDivisor));
  LeaderLocator::Subscription subscription_;
  LeaderRoute& route_ = call_.locator.get_route();
  const Duration route_check_delay_ =
      std::clamp(call_.context.get_silence_timeout(latency_, call_.options),
                 LeaderRoute::kMinSilence, kMaxRouteCheckDelay);
  // Calls with more time than a write wait for seconds in a busy leader's queue. If they checked
  // the route as often as writes do, their probes would sustain the overload.
  const Duration route_check_interval_ =
      std::clamp<Duration>((call_.deadline - runtime_.get_time() - kMaxRepetitionTimeout) / 2,
                           LeaderRoute::kProbeInterval, kMaxRouteCheckInterval);
  TimePoint route_check_time_ =
      runtime_.get_time() + std::max(route_check_delay_, get_route_check_interval());
  // Of the current attempt.
  Leadership leadership_;
  NodeId relay_id_ = 0;
  std::optional<Result<Buffer>> response_;
  bool has_sent_attempt_ = false;
  bool has_compared_routes_ = false;
  // True if an attempt was sent and has not been refused.
  bool may_have_effect_ = false;
};

}  // namespace

Task<Result<void>> run_leader_call(GroupCall call) {
  LeaderCall leader_call(call);
  co_return co_await leader_call.run_attempts();
}

}  // namespace quorumfs
