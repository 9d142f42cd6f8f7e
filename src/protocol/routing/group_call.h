// The two ways in which GroupClient runs a call, and what they share.
#pragma once

#include "common/hedge_policy.h"
#include "common/latency_estimate.h"
#include "protocol/routing/group_client.h"
#include "protocol/routing/leader_locator.h"

namespace quorumfs {

// The state of one client. The latencies cover all groups, because a client can have too few calls
// per group to notice that all of them have become slow.
struct GroupCallContext {
  // Returns the delay before the retry that follows one of `previous_delay`, which starts at 0.
  Duration get_retry_delay(Duration previous_delay) const {
    constexpr Duration kMinRetryDelay = 1ms;
    constexpr Duration kMaxRetryDelay = 100ms;
    return std::clamp(4 * previous_delay, kMinRetryDelay, kMaxRetryDelay);
  }

  // Returns how long an attempt may be unanswered before another member is asked.
  Duration get_silence_timeout(const LatencyEstimate& latency, const GroupCallOptions& call) const {
    constexpr Duration kMinSilenceTimeout = 15ms;
    if (call.is_long_running || !options.is_hedging_enabled) return options.attempt_timeout;
    return std::max({kMinSilenceTimeout, 2 * latency.get_mean(), latency.get_upper_bound()});
  }

  // While true, silence probably means a long queue. The probes and hedges of all clients would
  // then take the capacity that is needed to shorten it.
  bool is_cluster_busy() const { return runtime.get_time() < busy_end_time; }

  // `estimate` is `commit_latency` or `leader_latency`.
  void record_leader_latency(LatencyEstimate& estimate, Duration latency) {
    constexpr Duration kMinBusyLatency = 200ms;
    constexpr Duration kBusyDuration = 30s;
    estimate.record_sample(latency);
    if (&estimate != &commit_latency && commit_latency.has_sample()) return;
    const bool is_busy = std::min(2 * latency, estimate.get_mean()) > kMinBusyLatency;
    busy_end_time = runtime.get_time() + (is_busy ? kBusyDuration : 0s);
  }

  RpcClient& rpc_client;
  ClusterView& cluster_view;
  const GroupClientOptions options;
  Runtime& runtime = rpc_client.get_runtime();
  ReplicaSelector selector{runtime, cluster_view};
  // Of the calls with a send deadline. They pass the others in a busy leader's queue.
  LatencyEstimate commit_latency{LeaderLocator::kQueryInterval / 2};
  LatencyEstimate leader_latency{LeaderLocator::kQueryInterval / 2};
  LatencyEstimate replica_latency{LeaderLocator::kQueryInterval / 2};
  TimePoint busy_end_time;
  // After a majority has left a call unanswered, short calls to a busy cluster are not hedged.
  TimePoint hedge_suspension_end_time;
  // A read on a follower has no failover that bounds its delay, so its first hedge comes earlier.
  HedgePolicy follower_read_policy;
  prometheus::Counter& retry_counter = runtime.get_metrics().get_counter(
      "group_call_retries_total", "Retries and hedges of requests to Raft groups");
};

struct GroupCall {
  GroupCallContext& context;
  LeaderLocator& locator;
  const GroupClient::Attempt& send_attempt;
  Deadline deadline;
  GroupCallOptions options;
};

// Returns the error of a call without a result.
Failure make_group_call_error(const GroupCall& call, bool may_have_effect,
                              const std::optional<Error>& last_error);

// Has one attempt outstanding at a time, addressed to one term. A refusal is therefore definite,
// unless an earlier attempt was unanswered.
Task<Result<void>> run_leader_call(GroupCall call);
// Asks further members while the attempts are unanswered.
Task<Result<void>> run_replica_call(GroupCall call);

}  // namespace quorumfs
