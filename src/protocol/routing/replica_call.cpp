#include <absl/container/inlined_vector.h>

#include "protocol/routing/group_call.h"

namespace quorumfs {
namespace {

// Such calls are the queries of refused writes, whose number grows with an overload.
constexpr Duration kMaxUnhedgedTimeout = 1s;
constexpr Duration kHedgeSuspension = 10s;

// At most one attempt is outstanding per member.
class ReplicaCall {
 public:
  explicit ReplicaCall(const GroupCall& call)
      : call_(call), context_(call.context), runtime_(context_.runtime), attempts_(runtime_) {}

  Task<Result<void>> run_attempts() {
    for (TimePoint now = runtime_.get_time(); !result_ && now < call_.deadline;
         now = runtime_.get_time()) {
      if (now >= early_hedge_time_) {
        early_hedge_time_ = kNoDeadline;
        if (context_.follower_read_policy.try_acquire_token()) next_attempt_time_ = now;
      }
      if (now >= next_attempt_time_) start_attempt(now);
      co_await attempt_ended_.wait(
          std::min({call_.deadline, next_attempt_time_, early_hedge_time_}));
    }
    if (result_) co_return std::move(*result_);
    if (targets_.size() > kVoterCount / 2)
      context_.hedge_suspension_end_time = runtime_.get_time() + kHedgeSuspension;
    co_return make_group_call_error(call_, /*may_have_effect=*/true, last_error_);
  }

 private:
  struct Target {
    NodeId node_id = 0;
    int attempt_count = 0;
    bool is_outstanding = false;
  };

  Target* find_target(NodeId node_id) {
    const auto found = std::ranges::find(targets_, node_id, &Target::node_id);
    return found == targets_.end() ? nullptr : &*found;
  }

  // Rotates over the members, and prefers the leader and then open connections.
  std::optional<Peer> select_member() {
    const NodeId leader_id = call_.locator.get_leadership().leader_id;
    const bool spreads_load = call_.options.prefers_any_replica && targets_.empty();
    if (targets_.empty() && !spreads_load && !context_.selector.is_suspected(leader_id)) {
      return context_.cluster_view.find_peer(leader_id);
    }
    return context_.selector.select_member(
        call_.locator.get_group_id(), [&](const Peer& peer) -> std::optional<int> {
          if (spreads_load) return 0;
          const Target* target = find_target(peer.node_id);
          if (target != nullptr && target->is_outstanding) return std::nullopt;
          return 4 * (target != nullptr ? target->attempt_count : 0) +
                 2 * (peer.node_id != leader_id) +
                 !context_.rpc_client.is_connected(peer, Lane::kLatency);
        });
  }

  void start_attempt(TimePoint now) {
    // With four failed voters only the fifth may answer, so they share the remaining time.
    next_attempt_time_ =
        now + std::min(context_.get_silence_timeout(context_.replica_latency, call_.options) *
                           (1 + std::ranges::count_if(targets_, &Target::is_outstanding)),
                       (call_.deadline - start_time_) / (kVoterCount / 2 + 1));
    if (context_.is_cluster_busy() && now < context_.hedge_suspension_end_time &&
        call_.deadline - start_time_ <= kMaxUnhedgedTimeout)
      next_attempt_time_ = call_.deadline;
    early_hedge_time_ = kNoDeadline;
    std::optional<Peer> member = select_member();
    if (!member) return;
    if (!targets_.empty()) {
      context_.retry_counter.Increment();
    } else if (is_hedged_early()) {
      early_hedge_time_ =
          now + context_.follower_read_policy.get_delay(context_.replica_latency.get_mean());
    }
    if (find_target(member->node_id) == nullptr) targets_.push_back({member->node_id});
    Target& target = *find_target(member->node_id);
    ++target.attempt_count;
    target.is_outstanding = true;
    attempts_.spawn(run_attempt(std::move(*member), now));
  }

  bool is_hedged_early() const {
    return call_.options.prefers_any_replica && !call_.options.is_long_running &&
           context_.options.is_hedging_enabled;
  }

  Task<void> run_attempt(Peer member, TimePoint start_time) {
    Result<Buffer> hint = co_await call_.send_attempt(member, call_.locator.get_routing_header(),
                                                      /*is_repetition=*/false);
    if (result_) co_return;
    find_target(member.node_id)->is_outstanding = false;
    attempt_ended_.notify_one();
    if (!hint) co_return handle_error(member.node_id, std::move(hint.error()));
    result_.emplace();
    call_.locator.record_leadership(decode_leadership(*hint));
    if (!call_.options.is_long_running) {
      context_.replica_latency.record_sample(runtime_.get_time() - start_time);
    }
    if (is_hedged_early() && targets_.size() == 1) {
      context_.follower_read_policy.record_unhedged_request();
    } else if (is_hedged_early() && member.node_id == targets_.front().node_id) {
      context_.follower_read_policy.record_redundant_hedge();
    }
    const NodeId leader_id = call_.locator.get_leadership().leader_id;
    for (const Target& target : targets_) {
      if (target.node_id == leader_id) {
        context_.selector.record_leader_read(leader_id, /*is_late=*/target.is_outstanding);
      } else if (target.is_outstanding) {
        context_.selector.suspect_node(target.node_id);
      }
      if (target.node_id == member.node_id) break;
    }
  }

  void handle_error(NodeId node_id, Error error) {
    const AttemptOutcome outcome = classify_attempt_error(error.code);
    if (outcome == AttemptOutcome::kFinal || outcome == AttemptOutcome::kFinalForAttempt) {
      result_ = Failure(std::move(error));
      return;
    }
    if (error.code != ErrorCode::kOverloaded) context_.selector.suspect_node(node_id);
    last_error_ = std::move(error);
    retry_delay_ = context_.get_retry_delay(retry_delay_);
    next_attempt_time_ = runtime_.get_time() + runtime_.add_jitter(retry_delay_);
  }

  const GroupCall& call_;
  GroupCallContext& context_;
  Runtime& runtime_;
  const TimePoint start_time_ = runtime_.get_time();
  // In the order of their first attempts.
  absl::InlinedVector<Target, 4> targets_;
  TimePoint next_attempt_time_;
  TimePoint early_hedge_time_ = kNoDeadline;
  Duration retry_delay_{0};
  std::optional<Error> last_error_;
  std::optional<Result<void>> result_;
  WaitQueue attempt_ended_;
  TaskScope attempts_;
};

}  // namespace

Task<Result<void>> run_replica_call(GroupCall call) {
  ReplicaCall replica_call(call);
  co_return co_await replica_call.run_attempts();
}

}  // namespace quorumfs
