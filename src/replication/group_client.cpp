#include "replication/group_client.h"

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <map>

#include "io/task_scope.h"
#include "replication/hedge_schedule.h"
#include "replication/peak_latency.h"
#include "replication/routing_header.h"
#include "rpc/hedge_policy.h"

namespace quorumfs {
namespace {

// Each call earns a fraction of a token, and each early retry or hedge spends one.
constexpr double kMaxTokenCount = 50;
constexpr double kTokensPerCall = 0.1;
constexpr double kTokensPerSecond = 5;
// Without a token, a client looks for new leaders at most this often, over all groups.
constexpr Duration kMinProbeInterval = 40ms;
constexpr Duration kInitialMeanLatency =
    HedgeSchedule::kMinDelay / HedgeSchedule::kMeanLatencyFactor;
constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMinOverloadedRetryDelay = 15ms;
constexpr Duration kMaxRetryDelay = 100ms;
// An attempt this close to the deadline could only turn a definite error into kOutcomeUnknown.
constexpr Duration kMinFinalAttemptMargin = 50ms;
// A node that left an attempt unanswered is tried last for this long.
constexpr Duration kSuspicionPeriod = 2s;

enum class Outcome {
  // A response, or an error that holds for every attempt.
  kFinal,
  // Not worth retrying, but says nothing about other attempts.
  kFinalForAttempt,
  kNoEffect,
  kUnknown,
};

Outcome classify_error(ErrorCode code) {
  switch (code) {
    case ErrorCode::kUnavailable:
    case ErrorCode::kOverloaded:
    case ErrorCode::kNotLeader:
    case ErrorCode::kNotSent:
      return Outcome::kNoEffect;
    case ErrorCode::kOutcomeUnknown:
    case ErrorCode::kNoResponse:
    case ErrorCode::kDeadlineExceeded:
      return Outcome::kUnknown;
    case ErrorCode::kSessionExpired:
    case ErrorCode::kProtocolError:
    case ErrorCode::kUnsupportedVersion:
    case ErrorCode::kUnauthenticated:
      return Outcome::kFinalForAttempt;
    default:
      return Outcome::kFinal;
  }
}

struct OutstandingAttempt : ListHook {
  TimePoint start_time;
};

struct GroupState {
  NodeId leader_id = 0;
  TimePoint last_response_time;
  // Whether that response came from `leader_id` itself.
  bool was_response_direct = false;
  TimePoint next_probe_time;
  Duration mean_latency = kInitialMeanLatency;
  Buffer routing_header;
  // One element per running call that the group has refused with kOverloaded.
  IntrusiveList<ListHook> refused_calls;
};

}  // namespace

struct GroupClient::State {
  RpcClient& rpc_client;
  ClusterView& cluster_view;
  GroupClientOptions options;
  Runtime& runtime;
  // Spreads clients over the replicas.
  uint64_t replica_offset;
  prometheus::Counter& retry_counter;
  std::map<GroupId, GroupState> groups;
  absl::flat_hash_map<NodeId, TimePoint> suspicion_end_times;
  // Of all calls that are not long-running, oldest first.
  absl::node_hash_map<NodeId, IntrusiveList<OutstandingAttempt>> outstanding_attempts;
  double token_count = kMaxTokenCount;
  TimePoint refill_time;
  TimePoint next_probe_time;
  // A read on a follower has no failover that bounds its delay, so its first hedge comes earlier.
  HedgePolicy follower_read_policy;
  Duration mean_follower_read_latency = kInitialMeanLatency;
  // Over all groups: a client can have too few calls per group to notice an overload before its
  // hedges have multiplied it.
  PeakLatency peak_latency;

  const SaturationEstimate& get_saturation() const {
    return rpc_client.get_saturation(Lane::kLatency);
  }

  // The latency of saturated leaders can multiply at any moment, and each hedge is forwarded to
  // them.
  Duration get_peak_latency() const {
    return std::max(peak_latency.get_value(runtime.get_time()),
                    get_saturation().is_saturated() ? options.attempt_timeout / 2 : 0s);
  }

  bool take_token() {
    const TimePoint now = runtime.get_time();
    const double earned_count =
        to_seconds(now - std::exchange(refill_time, now)) * kTokensPerSecond;
    token_count = std::min(kMaxTokenCount, token_count + earned_count);
    if (token_count < 1) return !options.is_retry_budget_enabled;
    --token_count;
    return true;
  }

  // An attempt that is unanswered after `timeout` counts before its call ends. Concurrent calls
  // would otherwise spend their shared probes on the same failed node.
  bool is_suspected(NodeId node_id, Duration timeout) {
    const TimePoint now = runtime.get_time();
    const auto& attempts = outstanding_attempts[node_id];
    if (!attempts.empty() && now - attempts.front().start_time >= timeout) return true;
    const auto found = suspicion_end_times.find(node_id);
    return found != suspicion_end_times.end() && found->second > now;
  }
};

// The attempts of one call. At most one is outstanding per node.
class GroupClient::Call {
 public:
  Call(State& client, GroupId group_id, const Attempt& attempt, Deadline deadline,
       GroupCallOptions options, bool is_urgent)
      : client_(client),
        runtime_(client.runtime),
        group_id_(group_id),
        group_(client.groups[group_id]),
        attempt_(attempt),
        deadline_(deadline),
        options_(options),
        is_urgent_(is_urgent),
        attempts_(runtime_) {
    if (group_.routing_header.empty()) group_.routing_header = encode_routing_header({group_id});
    client.token_count = std::min(kMaxTokenCount, client.token_count + kTokensPerCall);
  }

  Task<Result<void>> run() {
    for (TimePoint now = runtime_.get_time(); !result_ && now < deadline_;
         now = runtime_.get_time()) {
      if (now >= next_attempt_time_) {
        if (attempt_count_ > 0 && is_too_late(now)) break;
        start_attempt_if_allowed(now);
      }
      co_await attempt_ended_.wait(std::min(deadline_, next_attempt_time_));
    }
    if (result_) co_return std::move(*result_);
    if (has_missed_send_deadline(runtime_.get_time())) co_return abandon_unsent_call();
    co_return make_deadline_error();
  }

 private:
  struct Target {
    NodeId node_id = 0;
    int attempt_count = 0;
    bool is_outstanding = false;
  };

  bool may_have_effect() const {
    return has_unknown_attempt_ || outstanding_count_ > connecting_count_;
  }

  bool has_missed_send_deadline(TimePoint now) const {
    return now > options_.saturated_send_deadline && !may_have_effect() &&
           client_.get_saturation().is_saturated();
  }

  // The leader may have failed, so the next call starts with another replica.
  Failure abandon_unsent_call() {
    for (const Target& target : targets_) {
      if (!target.is_outstanding) continue;
      suspect_node(target.node_id);
      if (group_.leader_id == target.node_id) group_.leader_id = 0;
    }
    return make_error(ErrorCode::kOverloaded,
                      "group_id={} is saturated, and accepted none of {} attempts in time",
                      group_id_, attempt_count_);
  }

  // True if no attempt may have an effect yet, and one that is sent now would probably get no
  // response before the deadline.
  bool is_too_late(TimePoint now) const {
    if (has_missed_send_deadline(now)) return true;
    const Duration peak_latency = options_.is_read_only ? 0s : client_.get_peak_latency();
    return !may_have_effect() &&
           deadline_ - now < std::max({kMinFinalAttemptMargin, peak_latency, connect_duration_});
  }

  Target* find_target(NodeId node_id) {
    const auto found = std::ranges::find(targets_, node_id, &Target::node_id);
    return found == targets_.end() ? nullptr : &*found;
  }

  // Prefers the leader, then nodes that are not suspected, then open connections, and rotates over
  // the others.
  NodeId select_node(bool is_probe) {
    const bool prefers_leader = !options_.prefers_any_replica || attempt_count_ > 0;
    if (prefers_leader && attempt_count_ == 0 && group_.leader_id != 0 &&
        client_.cluster_view.find_node(group_.leader_id) != nullptr) {
      return group_.leader_id;
    }
    const proto::GroupRecord* record = client_.cluster_view.find_group(group_id_);
    // A probe must not repeat the target of the previous one, however slow the group has been.
    const Duration timeout =
        is_probe ? HedgeSchedule::kMaxDelay : get_hedge_schedule().get_max_delay();
    NodeId best_id = 0;
    int best_cost = INT_MAX;
    for (int i = 0; record != nullptr && i < record->member_ids_size(); ++i) {
      const NodeId node_id =
          record->member_ids((client_.replica_offset + i) % record->member_ids_size());
      const proto::NodeRecord* node = client_.cluster_view.find_node(node_id);
      const Target* target = find_target(node_id);
      if (node == nullptr || (target != nullptr && target->is_outstanding)) continue;
      const bool is_suspected =
          node->state() != proto::NODE_STATE_UP || client_.is_suspected(node_id, timeout);
      const bool is_connected =
          client_.rpc_client.is_connected({node->address(), node_id}, options_.lane);
      const int cost = (target != nullptr ? 4 * target->attempt_count : 0) + 6 * is_suspected -
                       2 * (prefers_leader && node_id == group_.leader_id) -
                       (prefers_leader && is_connected);
      if (cost < best_cost) std::tie(best_id, best_cost) = std::pair(node_id, cost);
    }
    return best_id;
  }

  HedgeSchedule get_hedge_schedule() const {
    return {group_.mean_latency, client_.get_peak_latency(), client_.options.attempt_timeout};
  }

  // Returns when the leader, which has this call's request, will have been silent for a hedge
  // delay. Until then the request is only queued, and a hedge would join the same queue.
  TimePoint get_leader_silence_time() {
    const Target* leader = find_target(group_.leader_id);
    if (leader == nullptr || !leader->is_outstanding || !group_.was_response_direct) return {};
    return group_.last_response_time + hedge_delay_;
  }

  // A saturated node defers this call, and a hedge would only lengthen the same queue.
  bool is_probably_deferred(TimePoint now) const {
    return !is_urgent_ && outstanding_count_ > 0 && client_.get_saturation().is_saturated() &&
           now - last_attempt_time_ <
               HedgeSchedule::get_deferred_delay(deadline_ - last_attempt_time_);
  }

  Duration get_probe_period() const { return client_.options.attempt_timeout / 2; }

  // True if another call has been answered since this one's last attempt, by a leader that does not
  // have this call's request and has not just refused it.
  bool can_follow_leader(TimePoint now) {
    if (group_.last_response_time <= last_attempt_time_ ||
        client_.cluster_view.find_node(group_.leader_id) == nullptr) {
      return false;
    }
    const Target* target = find_target(group_.leader_id);
    return target == nullptr ||
           (!target->is_outstanding && now >= last_attempt_time_ + get_probe_period());
  }

  // Without tokens, one call per group looks for a new leader and the others follow it. Retries
  // then stay bounded however many calls are waiting. With four failed voters only the fourth probe
  // may get a response, so the period shrinks with the remaining time.
  bool try_start_probe(TimePoint now) {
    const Duration period =
        std::min(get_probe_period(),
                 std::max(HedgeSchedule::kMaxDelay, (deadline_ - now) / (kVoterCount / 2)));
    if (now <
        std::max({last_attempt_time_ + period, group_.next_probe_time, client_.next_probe_time})) {
      return false;
    }
    group_.next_probe_time = now + period;
    client_.next_probe_time = now + kMinProbeInterval;
    return true;
  }

  void start_attempt_if_allowed(TimePoint now) {
    next_attempt_time_ = get_leader_silence_time();
    if (now < next_attempt_time_) return;
    if (is_probably_deferred(now) && !can_follow_leader(now)) {
      next_attempt_time_ = now + HedgeSchedule::kMaxDelay;
      return;
    }
    bool follows_leader = false;
    bool is_probe = false;
    if (attempt_count_ == 1 && outstanding_count_ == 1 && now < regular_hedge_time_) {
      next_attempt_time_ = regular_hedge_time_;
      if (!client_.follower_read_policy.try_acquire_token()) return;
    } else if (attempt_count_ > 0 && !client_.take_token()) {
      follows_leader = can_follow_leader(now);
      is_probe = !follows_leader;
      if (is_probe && !try_start_probe(now)) {
        next_attempt_time_ = now + runtime_.add_jitter(kMinProbeInterval);
        return;
      }
    }
    const NodeId node_id = follows_leader ? group_.leader_id : select_node(is_probe);
    if (node_id == 0 || attempt_count_ == kVoterCount / 2) client_.cluster_view.request_refresh();
    if (node_id == 0) {
      next_attempt_time_ = now + kMaxRetryDelay;
      return;
    }
    if (attempt_count_ > 0) client_.retry_counter.Increment();
    if (find_target(node_id) == nullptr) targets_.push_back({node_id});
    Target& target = *find_target(node_id);
    ++target.attempt_count;
    target.is_outstanding = true;
    attempts_.spawn(run_attempt(*client_.cluster_view.find_peer(node_id), now));
    schedule_hedge(now);
    last_attempt_time_ = now;
    ++attempt_count_;
    ++outstanding_count_;
  }

  void schedule_hedge(TimePoint now) {
    const bool is_hedged = client_.options.is_hedging_enabled && !options_.is_long_running;
    if (!is_hedged) {
      hedge_delay_ = client_.options.attempt_timeout;
    } else if (attempt_count_ == 0) {
      hedge_delay_ = get_hedge_schedule().get_first_delay();
    } else {
      hedge_delay_ = get_hedge_schedule().get_later_delay(outstanding_count_, deadline_ - now);
    }
    next_attempt_time_ = now + hedge_delay_;
    if (is_hedged && attempt_count_ == 0 && options_.prefers_any_replica) {
      regular_hedge_time_ = next_attempt_time_;
      next_attempt_time_ = std::min(
          next_attempt_time_,
          now + client_.follower_read_policy.get_delay(client_.mean_follower_read_latency));
    }
  }

  // Until the connection is open, the attempt has no effect and can still be given up.
  Task<Result<Buffer>> connect_and_send(Peer peer, TimePoint start_time) {
    ++connecting_count_;
    const Result<void> connected =
        co_await client_.rpc_client.wait_until_connected(peer, options_.lane, deadline_);
    const TimePoint now = runtime_.get_time();
    if (connected) connect_duration_ = now - start_time;
    const bool is_late = result_ || is_too_late(now);
    --connecting_count_;
    QFS_CO_RETURN_IF_ERROR(connected);
    if (is_late) {
      co_return make_error(ErrorCode::kNotSent, "{}: connecting took {} ms, which left {} ms",
                           peer.address, (now - start_time) / 1ms, (deadline_ - now) / 1ms);
    }
    co_return co_await attempt_(std::move(peer), group_.routing_header);
  }

  Task<void> run_attempt(Peer peer, TimePoint start_time) {
    const NodeId node_id = peer.node_id;
    OutstandingAttempt outstanding_attempt{.start_time = start_time};
    if (!options_.is_long_running)
      client_.outstanding_attempts[node_id].push_back(outstanding_attempt);
    const bool sends_at_once =
        options_.is_read_only || client_.rpc_client.is_connected(peer, options_.lane);
    Result<Buffer> hint = co_await (sends_at_once ? attempt_(std::move(peer), group_.routing_header)
                                                  : connect_and_send(std::move(peer), start_time));
    if (result_) co_return;
    find_target(node_id)->is_outstanding = false;
    --outstanding_count_;
    attempt_ended_.notify_one();
    if (!hint) co_return handle_error(node_id, std::move(hint.error()));
    const NodeId leader_id = decode_leader_hint(*hint);
    group_.leader_id = leader_id != 0 ? leader_id : node_id;
    group_.last_response_time = runtime_.get_time();
    group_.was_response_direct = leader_id == 0;
    if (!options_.is_long_running) record_latency(node_id, runtime_.get_time() - start_time);
    if (attempt_count_ > 1) update_suspicions(node_id);
    result_.emplace();
  }

  void record_latency(NodeId responder_id, Duration latency) {
    // A forwarded request may have waited for an election, which is no sign of load.
    if (group_.was_response_direct) {
      client_.peak_latency.record_sample(std::min(latency, client_.options.attempt_timeout),
                                         runtime_.get_time());
    }
    latency = std::min(latency, get_hedge_schedule().get_max_delay());
    group_.mean_latency += (latency - group_.mean_latency) / 16;
    if (options_.prefers_any_replica) record_follower_read(responder_id, latency);
  }

  void record_follower_read(NodeId responder_id, Duration latency) {
    if (attempt_count_ == 1) {
      client_.follower_read_policy.record_unhedged_request();
      client_.mean_follower_read_latency += (latency - client_.mean_follower_read_latency) / 16;
    } else if (responder_id == targets_.front().node_id) {
      client_.follower_read_policy.record_useless_hedge();
    }
  }

  // Suspects the nodes that were asked before `responder_id` and have not answered.
  void update_suspicions(NodeId responder_id) {
    client_.suspicion_end_times.erase(responder_id);
    for (const Target& target : targets_) {
      if (target.node_id == responder_id) break;
      if (target.is_outstanding) suspect_node(target.node_id);
    }
  }

  void suspect_node(NodeId node_id) {
    client_.suspicion_end_times[node_id] = runtime_.get_time() + kSuspicionPeriod;
  }

  void handle_error(NodeId node_id, Error error) {
    const Outcome outcome = classify_error(error.code);
    if (outcome == Outcome::kFinalForAttempt && may_have_effect() && !options_.is_read_only) {
      result_ = make_error(ErrorCode::kOutcomeUnknown, "group_id={}: an attempt is unanswered; {}",
                           group_id_, format_error(error));
      return;
    }
    if (outcome == Outcome::kFinal || outcome == Outcome::kFinalForAttempt) {
      result_ = Failure(std::move(error));
      return;
    }
    has_unknown_attempt_ |= outcome == Outcome::kUnknown;
    if (error.code == ErrorCode::kNotSent || error.code == ErrorCode::kNoResponse) {
      suspect_node(node_id);
    }
    const bool is_overloaded = error.code == ErrorCode::kOverloaded;
    if (is_overloaded && !refusal_hook_.is_linked()) group_.refused_calls.push_back(refusal_hook_);
    if (!is_overloaded && group_.leader_id == node_id) group_.leader_id = 0;
    last_error_ = std::move(error);
    retry_delay_ =
        std::clamp(2 * retry_delay_, is_overloaded ? kMinOverloadedRetryDelay : kMinRetryDelay,
                   kMaxRetryDelay);
    const Duration delay = client_.options.is_retry_budget_enabled ? retry_delay_ : kMinRetryDelay;
    const TimePoint retry_time = runtime_.get_time() + runtime_.add_jitter(delay);
    next_attempt_time_ = is_overloaded ? retry_time : std::min(next_attempt_time_, retry_time);
  }

  Failure make_deadline_error() const {
    ErrorCode code = ErrorCode::kUnavailable;
    if (last_error_ && last_error_->code == ErrorCode::kOverloaded) code = ErrorCode::kOverloaded;
    if (may_have_effect() && !options_.is_read_only) code = ErrorCode::kOutcomeUnknown;
    return make_error(code, "group_id={}: no result from {} attempts before the deadline{}",
                      group_id_, attempt_count_,
                      last_error_ ? "; last error: " + format_error(*last_error_) : "");
  }

  State& client_;
  Runtime& runtime_;
  const GroupId group_id_;
  GroupState& group_;
  const Attempt& attempt_;
  const Deadline deadline_;
  const GroupCallOptions options_;
  // See Method::is_urgent.
  const bool is_urgent_;
  // In the order of their first attempts.
  absl::InlinedVector<Target, 4> targets_;
  int attempt_count_ = 0;
  int outstanding_count_ = 0;
  // The outstanding attempts that are not sent yet.
  int connecting_count_ = 0;
  bool has_unknown_attempt_ = false;
  TimePoint last_attempt_time_;
  TimePoint next_attempt_time_;
  TimePoint regular_hedge_time_;
  // Of the last connection that this call opened. A commit takes about as many round trips.
  Duration connect_duration_{0};
  Duration hedge_delay_{0};
  Duration retry_delay_{0};
  ListHook refusal_hook_;
  std::optional<Error> last_error_;
  std::optional<Result<void>> result_;
  WaitQueue attempt_ended_;
  TaskScope attempts_;
};

GroupClient::GroupClient(RpcClient& rpc_client, ClusterView& cluster_view,
                         GroupClientOptions options)
    : rpc_client_(rpc_client) {
  Runtime& runtime = rpc_client.get_runtime();
  state_ = std::make_unique<State>(
      rpc_client, cluster_view, options, runtime, runtime.get_random() >> 1,
      runtime.get_metrics().get_counter("group_call_retries_total",
                                        "Retries and hedges of requests to Raft groups"));
}

GroupClient::~GroupClient() = default;

NodeId GroupClient::get_presumed_leader(GroupId group_id) const {
  const auto found = state_->groups.find(group_id);
  return found == state_->groups.end() ? 0 : found->second.leader_id;
}

Duration GroupClient::get_peak_latency() const { return state_->get_peak_latency(); }

const SaturationEstimate& GroupClient::get_saturation() const { return state_->get_saturation(); }

bool GroupClient::has_refused_calls(GroupId group_id) const {
  const auto found = state_->groups.find(group_id);
  return found != state_->groups.end() && !found->second.refused_calls.empty();
}

Task<Result<void>> GroupClient::run_attempts(GroupId group_id, const Attempt& attempt,
                                             Deadline deadline, GroupCallOptions options,
                                             bool is_urgent) {
  Call call(*state_, group_id, attempt, deadline, options, is_urgent);
  co_return co_await call.run();
}

}  // namespace quorumfs
