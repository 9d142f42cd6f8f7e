#include "protocol/routing/leader_route.h"

#include <algorithm>
#include <set>
#include <vector>

#include "protocol/replication_methods.h"
#include "rpc/clock_drift.h"

namespace quorumfs {
namespace {

constexpr Duration kCheckTimeout = 1s;
// Between the checks of a leader that is reachable and only slow.
constexpr Duration kDirectCheckInterval = 500ms;
// If no route answers, this machine's own link may be congested.
constexpr Duration kUnansweredCheckInterval = 3s;
// The interval is also this multiple of the last check's duration. Otherwise the probes of all
// clients would keep a busy leader overloaded.
constexpr int kIntervalFactor = 20;
// In silence timeouts, so that comparisons become rare in an overload.
constexpr int kComparisonIntervalFactor = 20;
// The direct route is slow if its response arrives this much later than the relayed one.
constexpr Duration kComparisonMargin = 3ms;
// With four failed voters, one of five answers.
constexpr size_t kMaxProbeCount = kVoterCount / 2 + 1;

}  // namespace

Duration LeaderRoute::Relay::get_leader_time_at(TimePoint time) const {
  if (time == kNoDeadline) return Duration::max();
  return leader_time + subtract_clock_drift(time - response_time);
}

LeaderRoute::LeaderRoute(RpcClient& rpc_client, ReplicaSelector& selector, GroupId group_id,
                         std::function<void()> handle_change)
    : rpc_client_(rpc_client),
      runtime_(rpc_client.get_runtime()),
      selector_(selector),
      group_id_(group_id),
      handle_change_(std::move(handle_change)),
      check_(runtime_) {}

void LeaderRoute::start_check(const Peer& leader, uint64_t term, Duration delay) {
  const TimePoint now = runtime_.get_time();
  if (!relay_) {
    const TimePoint response_time = rpc_client_.get_last_response_time(leader, Lane::kLatency);
    if (suspicion_time_ <= response_time) suspicion_time_ = now;
    if (now < std::max(response_time + kMinSilence, suspicion_time_ + delay)) return;
  }
  if (now < next_check_time_) return;
  next_check_time_ = kNoDeadline;
  check_.spawn(run_check(leader, term));
}

void LeaderRoute::start_comparison(const Peer& leader, uint64_t term, Duration silence_timeout) {
  if (runtime_.get_time() <
          std::max(next_comparison_time_, direct_response_time_ + silence_timeout) ||
      !rpc_client_.is_connected(leader, Lane::kLatency)) {
    return;
  }
  next_comparison_time_ = runtime_.get_time() + kComparisonIntervalFactor * silence_timeout;
  const std::optional<Peer> member =
      selector_.select_member(group_id_, [&](const Peer& peer) -> std::optional<int> {
        if (peer.node_id == leader.node_id) return std::nullopt;
        return !rpc_client_.is_connected(peer, Lane::kLatency);
      });
  if (member) check_.spawn(run_comparison(leader, *member, term));
}

// A pause of the leader or of this client, or a slow network, delays both probes.
Task<void> LeaderRoute::run_comparison(Peer leader, Peer member, uint64_t term) {
  proto::RouteComparison request;
  std::set<NodeId> answered_ids;
  const auto send_request = [&](Peer peer) -> Task<void> {
    const RoutingHeader header{
        .group_id = group_id_, .term = term, .is_relayed = peer.node_id != leader.node_id};
    if (co_await rpc_client_.call_with_payload(peer, kCompareRoutes, request,
                                               encode_routing_header(header),
                                               runtime_.get_time() + kCheckTimeout)) {
      answered_ids.insert(peer.node_id);
    }
  };
  TaskScope direct_probe(runtime_);
  direct_probe.spawn(send_request(leader));
  co_await send_request(member);
  co_await runtime_.sleep_for(kComparisonMargin);
  if (answered_ids != std::set{member.node_id}) co_return;
  request.set_reporter_id(selector_.get_selector_id());
  request.set_is_direct_route_slow(true);
  co_await send_request(member);
}

void LeaderRoute::record_direct_response() {
  direct_response_time_ = runtime_.get_time();
  next_check_time_ = std::max(next_check_time_, runtime_.get_time() + kMinSilence);
}

void LeaderRoute::restore_direct_route() {
  check_.cancel_all();
  relay_.reset();
  next_check_time_ = runtime_.get_time() + kMinSilence;
}

Task<void> LeaderRoute::run_check(Peer leader, uint64_t term) {
  const TimePoint start_time = runtime_.get_time();
  const Deadline deadline = start_time + kCheckTimeout;
  std::vector<NodeId> probed_ids;
  const auto get_rank = [&](const Peer& member) -> std::optional<int> {
    if (std::ranges::count(probed_ids, member.node_id) > 0) return std::nullopt;
    return (member.node_id != get_relay_id()) + !rpc_client_.is_connected(member, Lane::kLatency);
  };
  Event has_response;
  TaskScope probes(runtime_);
  for (std::optional<Peer> peer = leader; peer && probed_ids.size() < kMaxProbeCount;
       peer = selector_.select_member(group_id_, get_rank)) {
    const RoutingHeader header{
        .group_id = group_id_, .term = term, .is_relayed = !probed_ids.empty()};
    probed_ids.push_back(peer->node_id);
    probes.spawn(probe_route(*peer, header, has_response));
    if (co_await has_response.wait(runtime_.get_time() + kProbeInterval)) break;
  }
  Duration interval = kUnansweredCheckInterval;
  if (co_await has_response.wait(deadline)) {
    interval = std::clamp(kIntervalFactor * (runtime_.get_time() - start_time),
                          relay_ ? kProbeInterval : kDirectCheckInterval, kUnansweredCheckInterval);
  }
  next_check_time_ = runtime_.get_time() + interval;
}

Task<void> LeaderRoute::probe_route(Peer peer, RoutingHeader header, Event& has_response) {
  const TimePoint start_time = runtime_.get_time();
  const auto response = co_await rpc_client_.call_with_payload(peer, kGetLeaderTime, proto::Empty(),
                                                               encode_routing_header(header),
                                                               runtime_.get_time() + kCheckTimeout);
  if (!response) co_return;
  const TimePoint response_time = runtime_.get_time();
  // A busy leader answers its connections in any order.
  if (header.is_relayed) co_await runtime_.sleep_for(2 * (response_time - start_time));
  if (has_response.is_set()) co_return;
  has_response.set();
  const NodeId previous_id = get_relay_id();
  relay_.reset();
  if (header.is_relayed) relay_ = {peer, Duration(response->message.time_ns()), response_time};
  if (get_relay_id() != previous_id) handle_change_();
}

}  // namespace quorumfs
