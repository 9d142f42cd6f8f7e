#include "protocol/routing/group_client.h"

#include <map>

#include "cluster/map_subscriber.h"
#include "protocol/routing/group_call.h"

namespace quorumfs {
namespace {

// Limits the rate of background loops that repeat a failed call at once.
constexpr Duration kAccessRefusalDelay = 50ms;

Task<Result<void>> return_delayed_refusal(Runtime& runtime, Error error, Deadline deadline) {
  co_await runtime.sleep_until(std::min(deadline, runtime.get_time() + kAccessRefusalDelay));
  co_return Failure(std::move(error));
}

}  // namespace

AttemptOutcome classify_attempt_error(ErrorCode code) {
  switch (code) {
    case ErrorCode::kUnavailable:
    case ErrorCode::kOverloaded:
    case ErrorCode::kNotLeader:
    case ErrorCode::kNotSent:
      return AttemptOutcome::kNoEffect;
    case ErrorCode::kOutcomeUnknown:
    case ErrorCode::kNoResponse:
    case ErrorCode::kDeadlineExceeded:
      return AttemptOutcome::kUnknown;
    case ErrorCode::kSessionExpired:
    case ErrorCode::kProtocolError:
    case ErrorCode::kUnsupportedVersion:
    case ErrorCode::kUnauthenticated:
      return AttemptOutcome::kFinalForAttempt;
    default:
      return AttemptOutcome::kFinal;
  }
}

Failure make_group_call_error(const GroupCall& call, bool may_have_effect,
                              const std::optional<Error>& last_error) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (last_error && last_error->code == ErrorCode::kOverloaded) code = ErrorCode::kOverloaded;
  if (may_have_effect && !call.options.is_read_only) code = ErrorCode::kOutcomeUnknown;
  return make_error(code, "group_id={}: no result before the deadline{}",
                    call.locator.get_group_id(),
                    last_error ? "; last error: " + format_error(*last_error) : "");
}

struct GroupClient::State {
  void notify_leader_change(GroupId group_id) {
    // A handler may add or end subscriptions.
    for (const auto& subscription : std::vector(subscriptions)) {
      if (const auto handler = subscription.lock()) (*handler)(group_id);
    }
  }

  LeaderLocator& get_locator(GroupId group_id) {
    return locators
        .try_emplace(group_id, context.rpc_client, context.selector, group_id,
                     [this, group_id] { notify_leader_change(group_id); })
        .first->second;
  }

  GroupCallContext context;
  std::vector<std::weak_ptr<std::function<void(GroupId)>>> subscriptions;
  std::map<GroupId, LeaderLocator> locators;
};

GroupClient::GroupClient(RpcClient& rpc_client, ClusterView& cluster_view,
                         GroupClientOptions options)
    : rpc_client_(rpc_client), state_(new State{{rpc_client, cluster_view, options}}) {}

GroupClient::~GroupClient() = default;

Leadership GroupClient::get_leadership(GroupId group_id) const {
  const auto found = state_->locators.find(group_id);
  return found == state_->locators.end() ? Leadership() : found->second.get_leadership();
}

std::shared_ptr<void> GroupClient::subscribe_to_leader_changes(
    std::function<void(GroupId)> handler) {
  std::erase_if(state_->subscriptions, [](const auto& entry) { return entry.expired(); });
  const auto subscription = std::make_shared<std::function<void(GroupId)>>(std::move(handler));
  state_->subscriptions.push_back(subscription);
  return subscription;
}

void GroupClient::monitor_leader(GroupId group_id) {
  const auto found = state_->locators.find(group_id);
  if (found != state_->locators.end()) found->second.monitor_leader();
}

void GroupClient::search_leader(GroupId group_id) {
  state_->get_locator(group_id).continue_search();
}

void GroupClient::record_leadership(GroupId group_id, const Leadership& leadership) {
  state_->get_locator(group_id).record_leadership(leadership);
}

Task<Result<void>> GroupClient::run_attempts(GroupId group_id, const Attempt& attempt,
                                             Deadline deadline, GroupCallOptions options,
                                             Routing routing) {
  // The search for a leader would take the nodes' refusals for an outage.
  if (const Result<void> supported = check_own_access(rpc_client_, state_->context.cluster_view);
      !supported) {
    return return_delayed_refusal(state_->context.runtime, supported.error(), deadline);
  }
  const GroupCall call{state_->context, state_->get_locator(group_id), attempt, deadline, options};
  return routing == Routing::kLeader || routing == Routing::kLeaderEvenIfSuspended
             ? run_leader_call(call)
             : run_replica_call(call);
}

}  // namespace quorumfs
