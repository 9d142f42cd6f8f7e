#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cluster/cluster_view.h"
#include "protocol/group_method.h"
#include "protocol/routing/routing_header.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

struct GroupClientOptions {
  // Off: another member is asked only after an attempt has failed or `attempt_timeout` has passed.
  bool is_hedging_enabled = true;
  Duration attempt_timeout = 400ms;

  template <typename Visitor>
  void visit_fields(Visitor& visit) {
    visit("metadata_attempt_timeout_ms", attempt_timeout);
  }

  template <typename Visitor>
  void visit_experiments(Visitor& visit) {
    visit("metadata_hedging", is_hedging_enabled);
  }
};

struct GroupCallOptions {
  // The request changes nothing, so the call never fails with kOutcomeUnknown.
  bool is_read_only = false;
  // Sends the first attempt to a replica of this client's choice instead of the leader.
  bool prefers_any_replica = false;
  // The handler may take long, so another member is asked only after `attempt_timeout`.
  bool is_long_running = false;
  // A call to the leader that has had no effect by then fails with a definite error.
  Deadline send_deadline = kNoDeadline;
  // Until then a write may wait for the call, so its route is checked as often as a commit's.
  Deadline urgency_deadline;
  // Replaces the method's id in a call to the leader once an attempt has been unanswered.
  std::optional<uint16_t> repetition_method_id;
  // MetadataSession waits until then for the settlement of an unknown outcome.
  Deadline settlement_deadline;
};

enum class AttemptOutcome {
  // An error that holds for every attempt.
  kFinal,
  // Not worth retrying, but says nothing about other attempts.
  kFinalForAttempt,
  kNoEffect,
  kUnknown,
};

AttemptOutcome classify_attempt_error(ErrorCode code);

// Calls handlers that were registered with GroupHost::register_handler(). It must outlive its
// calls.
class GroupClient {
 public:
  // Sends the request with a routing header, and returns the response's payload.
  using Attempt = std::function<Task<Result<Buffer>>(Peer, Buffer, bool is_repetition)>;

  GroupClient(RpcClient& rpc_client, ClusterView& cluster_view, GroupClientOptions options = {});
  ~GroupClient();

  // Sends `request` according to the method's Routing, and repeats it after a failure or a change
  // of the leader, until `deadline`. The request must therefore be idempotent.
  //
  // A handler's kUnavailable, kOverloaded, kNotLeader or kNotSent means that this attempt had no
  // effect; its kOutcomeUnknown, kNoResponse or kDeadlineExceeded that it may have one. These are
  // retried. A response or any other error ends the call, so it must hold for all attempts.
  // Errors: the handler's; kUnavailable or kOverloaded (no attempt had or will have an effect);
  // kOutcomeUnknown.
  template <typename Request, typename Response>
  Task<Result<Response>> call(GroupId group_id, GroupMethod<Request, Response> method,
                              Request request, Deadline deadline, GroupCallOptions options = {}) {
    std::optional<Response> response;
    const Attempt attempt = [&](Peer peer, Buffer header,
                                bool is_repetition) -> Task<Result<Buffer>> {
      if (is_repetition) method.id = options.repetition_method_id.value_or(method.id);
      QFS_CO_ASSIGN_OR_RETURN(Envelope<Response> envelope,
                              co_await rpc_client_.call_with_payload(peer, method, request,
                                                                     std::move(header), deadline));
      response = std::move(envelope.message);
      co_return std::move(envelope.payload);
    };
    QFS_CO_RETURN_IF_ERROR(
        co_await run_attempts(group_id, attempt, deadline, options, method.routing));
    co_return std::move(*response);
  }

  RpcClient& get_rpc_client() const { return rpc_client_; }

  // `leader_id` is 0 if no response has named the leader yet, or that node no longer leads.
  Leadership get_leadership(GroupId group_id) const;
  NodeId get_presumed_leader(GroupId group_id) const { return get_leadership(group_id).leader_id; }
  // Calls `handler` whenever get_leadership() of a group has changed, until the result is
  // destroyed.
  [[nodiscard]] std::shared_ptr<void> subscribe_to_leader_changes(
      std::function<void(GroupId)> handler);
  // While it is called repeatedly, get_presumed_leader() follows elections without any other call,
  // also if the former leader closes no connection. It has no effect before the group's first call.
  void monitor_leader(GroupId group_id);
  // For a caller that sends its own requests. See LeaderLocator::continue_search() and
  // LeaderLocator::record_leadership().
  void search_leader(GroupId group_id);
  void record_leadership(GroupId group_id, const Leadership& leadership);

 private:
  struct State;

  Task<Result<void>> run_attempts(GroupId group_id, const Attempt& attempt, Deadline deadline,
                                  GroupCallOptions options, Routing routing);

  RpcClient& rpc_client_;
  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
