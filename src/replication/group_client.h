#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

struct GroupClientOptions {
  // Off: an attempt is repeated only after it has failed or `attempt_timeout` has passed.
  bool is_hedging_enabled = true;
  // Off: retries and hedges are neither limited nor delayed.
  bool is_retry_budget_enabled = true;
  Duration attempt_timeout = 400ms;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("metadata_hedging", is_hedging_enabled);
    visit("metadata_retry_budget", is_retry_budget_enabled);
    visit("metadata_attempt_timeout_ms", attempt_timeout);
  }
};

struct GroupCallOptions {
  // The request changes nothing, so the call never fails with kOutcomeUnknown.
  bool is_read_only = false;
  // Sends the first attempt to a replica of this client's choice instead of the leader.
  bool prefers_any_replica = false;
  // The handler may take long, so a slow attempt is repeated only after `attempt_timeout`.
  bool is_long_running = false;
  Lane lane = Lane::kLatency;
  // While the replicas are saturated, a call that has had no effect by then fails with kOverloaded.
  // A leader that is too busy to accept a connection would not answer in the remaining time.
  Deadline saturated_send_deadline = kNoDeadline;
};

// Calls handlers that were registered with GroupHost::register_handler(). It must outlive its
// calls.
class GroupClient {
 public:
  GroupClient(RpcClient& rpc_client, ClusterView& cluster_view, GroupClientOptions options = {});
  ~GroupClient();

  // Sends `request` to the group's presumed leader, and repeats it on other replicas after a
  // failure or a delay, until `deadline`. The request must therefore be idempotent.
  //
  // A handler's kUnavailable, kOverloaded, kNotLeader or kNotSent means that this attempt had no
  // effect; its kOutcomeUnknown, kNoResponse or kDeadlineExceeded that it may have one. These are
  // retried. A response or any other error ends the call, so it must hold for all attempts.
  // Errors: the handler's; kUnavailable or kOverloaded (no attempt had or will have an effect);
  // kOutcomeUnknown.
  template <typename Request, typename Response>
  Task<Result<Response>> call(GroupId group_id, Method<Request, Response> method, Request request,
                              Deadline deadline, GroupCallOptions options = {}) {
    std::optional<Response> response;
    const Attempt attempt = [&](Peer peer, Buffer header) -> Task<Result<Buffer>> {
      QFS_CO_ASSIGN_OR_RETURN(
          Envelope<Response> envelope,
          co_await rpc_client_.call_with_payload(peer, method, request, std::move(header), deadline,
                                                 options.lane));
      response = std::move(envelope.message);
      co_return std::move(envelope.payload);
    };
    QFS_CO_RETURN_IF_ERROR(co_await run_attempts(group_id, attempt, deadline, options,
                                                 method.is_urgent_request(request)));
    co_return std::move(*response);
  }

  // Returns 0 if no response has named the leader yet.
  NodeId get_presumed_leader(GroupId group_id) const;
  // Returns the PeakLatency of the leaders of all groups, which is at most `attempt_timeout`.
  // While the replicas are saturated, it is at least half of that.
  Duration get_peak_latency() const;
  // Covers the replicas of all groups.
  const SaturationEstimate& get_saturation() const;
  // Returns true while a call that the group has refused with kOverloaded is being retried.
  bool has_refused_calls(GroupId group_id) const;

 private:
  class Call;
  struct State;
  // Sends the request with a routing header, and returns the response's leader hint.
  using Attempt = std::function<Task<Result<Buffer>>(Peer, Buffer)>;

  Task<Result<void>> run_attempts(GroupId group_id, const Attempt& attempt, Deadline deadline,
                                  GroupCallOptions options, bool is_urgent);

  RpcClient& rpc_client_;
  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
