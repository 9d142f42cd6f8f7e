#include "protocol/routing/leader_locator.h"

#include "protocol/replication_methods.h"

namespace quorumfs {
namespace {

// One member may be slow together with the leader.
constexpr size_t kMinSearchQueryCount = 2;
// Limits the rate of monitor_leader()'s queries while the members refuse them.
constexpr Duration kMinMonitoringInterval = 1s;

}  // namespace

LeaderLocator::LeaderLocator(RpcClient& rpc_client, ReplicaSelector& selector, GroupId group_id,
                             std::function<void()> handle_leader_change)
    : rpc_client_(rpc_client),
      runtime_(rpc_client.get_runtime()),
      selector_(selector),
      group_id_(group_id),
      handle_leader_change_(std::move(handle_leader_change)),
      routing_header_(encode_routing_header({group_id})),
      route_(rpc_client, selector, group_id, [this] { notify_subscribers(); }),
      queries_(runtime_) {}

void LeaderLocator::record_leadership(const Leadership& leadership) {
  if (!leadership.is_later_than(leadership_)) return;
  leadership_ = leadership;
  routing_header_ = encode_routing_header({group_id_, leadership.term});
  failure_counts_.clear();
  next_query_time_ = {};
  next_monitoring_time_ = {};
  route_.restore_direct_route();
  notify_subscribers();
  handle_leader_change_();
}

void LeaderLocator::notify_subscribers() {
  for (Subscription& subscription : subscriptions_) subscription.changed.notify_all();
}

void LeaderLocator::record_leadership_ended(const Leadership& leadership) {
  if (leadership != leadership_) return;
  leadership_.leader_id = 0;
  handle_leader_change_();
}

TimePoint LeaderLocator::continue_search() {
  if (const TimePoint now = runtime_.get_time(); now >= next_query_time_) {
    next_query_time_ = now + kQueryInterval;
    // With four failed voters, one of five answers.
    if (leadership_.leader_id == 0 || queried_ids_.size() <= kVoterCount / 2)
      start_query(/*may_ask_suspected_member=*/true);
    // Before the first call, nothing suggests that a member is slow.
    for (size_t i = queried_ids_.size(); i < kMinSearchQueryCount && leadership_.term != 0; ++i)
      start_query(/*may_ask_suspected_member=*/false);
  }
  return next_query_time_;
}

void LeaderLocator::monitor_leader() {
  if (runtime_.get_time() < next_monitoring_time_) return;
  // Every majority without the leader includes one of this many followers.
  while (queried_ids_.size() < kVoterCount / 2) {
    std::optional<Peer> follower =
        selector_.select_member(group_id_, [this](const Peer& peer) -> std::optional<int> {
          if (peer.node_id == leadership_.leader_id ||
              std::ranges::count(queried_ids_, peer.node_id) > 0) {
            return std::nullopt;
          }
          return !rpc_client_.is_connected(peer, Lane::kLatency);
        });
    if (!follower) return;
    queried_ids_.push_back(follower->node_id);
    queries_.spawn(run_query(std::move(*follower), kMaxLeaderWaitDuration));
  }
}

void LeaderLocator::start_query(bool may_ask_suspected_member) {
  std::optional<Peer> member =
      selector_.select_member(group_id_, [this](const Peer& peer) -> std::optional<int> {
        if (std::ranges::count(queried_ids_, peer.node_id) > 0) return std::nullopt;
        const bool is_leader = peer.node_id == leadership_.leader_id;
        return 2 * (failure_counts_[peer.node_id] + is_leader) +
               !rpc_client_.is_connected(peer, Lane::kLatency);
      });
  if (!member || (!may_ask_suspected_member && selector_.is_suspected(member->node_id))) return;
  queried_ids_.push_back(member->node_id);
  queries_.spawn(run_query(std::move(*member), kLeaderWaitDuration));
}

Task<void> LeaderLocator::run_query(Peer peer, Duration wait_duration) {
  const Leadership known_leadership = leadership_;
  const TimePoint start_time = runtime_.get_time();
  proto::ReplicaTerm known_term;
  known_term.set_lineage(leadership_.lineage);
  known_term.set_term(leadership_.term);
  const auto response =
      co_await rpc_client_.call_with_payload(peer, kWaitForLeader, known_term, routing_header_,
                                             start_time + wait_duration + kLeaderWaitMargin);
  std::erase(queried_ids_, peer.node_id);
  const Leadership reported = decode_leadership(response ? response->payload : Buffer());
  if (reported.leader_id != 0 && reported != known_leadership) {
    // An earlier term replaces the known one too, which a rollback of most voters may have lost.
    // If the member only lags, the next call is refused and finds the later term again.
    if (!leadership_.is_later_than(known_leadership)) leadership_ = {};
    co_return record_leadership(reported);
  }
  ++failure_counts_[peer.node_id];
  next_monitoring_time_ = std::max(next_monitoring_time_, start_time + kMinMonitoringInterval);
  if (response) co_return;
  selector_.suspect_node(peer.node_id);
  if (!subscriptions_.empty()) start_query(/*may_ask_suspected_member=*/false);
}

}  // namespace quorumfs
