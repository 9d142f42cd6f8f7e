#include "replication/leader_balancer.h"

#include "common/log.h"
#include "io/runtime/admission_queue.h"

namespace quorumfs {
namespace {

// The heartbeats and background work of a leader count as this many requests per second.
constexpr double kIdleGroupCost = 100;
// A move must leave the target with less load than the source had, by this share of the latter.
constexpr double kHysteresisShare = 0.2;
// The request rates average this many samples.
constexpr int kMaxSampleCount = 16;
constexpr Duration kQueueWindow = 20ms;
// A backlog is probably caused by the cluster's load if the node had another within this time, or
// if its own load rises. Groups then move only if it lasts for kLoadedReliefDelay.
constexpr Duration kBacklogMemory = 10s;
constexpr Duration kLoadedReliefDelay = 2s;
// Groups that together get at most this share of the queue's turns do not cause its backlog.
constexpr double kMaxMinorGroupShare = 0.25;
// A leader is slow if its round trip exceeds twice that of comparable leaders by this margin, in
// this many samples in a row.
constexpr Duration kRoundTripMargin = 2ms;
constexpr int kSlowSampleCount = 3;
// In demotion periods. Slowness that has lasted for seconds usually lasts longer.
constexpr int kSlowDemotionFactor = 3;

double compute_cost(uint32_t group_count, double requests_per_second) {
  return group_count * kIdleGroupCost + requests_per_second;
}

}  // namespace

LeaderBalancer::LeaderBalancer(ReplicaEnvironment& environment, ReplicaSet& replicas)
    : environment_(environment),
      runtime_(environment.runtime),
      replicas_(replicas),
      sample_start_time_(runtime_.get_time()) {}

void LeaderBalancer::record_request(GroupId group_id, uint64_t connection_id) {
  GroupLoad& load = group_loads_[group_id];
  ++load.sample_request_count;
  ++load.window_request_count;
  const TimePoint now = runtime_.get_time();
  if (group_id == kControllerGroupId) return;
  request_trend_.record_events(1, now);
  slow_route_detector_.record_request(connection_id, now);
  if (now - window_start_time_ >= kQueueWindow) relieve_request_queue();
}

void LeaderBalancer::record_peer_load(const proto::RaftBatch& batch) {
  peer_loads_[batch.sender_id()] = {batch.leader_count(),
                                    compute_cost(batch.leader_count(), batch.leader_load())};
}

RaftReplica* LeaderBalancer::find_movable_replica(GroupId group_id) const {
  RaftReplica* replica = replicas_.get_replica(group_id).value_or(nullptr).get();
  if (replica == nullptr || !replica->is_leader()) return nullptr;
  const raft::Leader* leader = replica->get_consensus().get_leader();
  return leader != nullptr && !leader->is_group_slow() ? replica : nullptr;
}

void LeaderBalancer::handle_slow_route_report(uint64_t reporter_id) {
  const TimePoint now = runtime_.get_time();
  // A node that is saturated, or busy with new clients, answers its connections in any order.
  const auto is_movable = [&](const auto& item) {
    const RaftReplica* replica = find_movable_replica(item.first);
    return replica != nullptr && !replica->get_consensus().is_saturated();
  };
  if (environment_.options.takeover_timeout > 0s && !request_trend_.is_rising() &&
      slow_route_detector_.record_report(reporter_id, now) &&
      std::ranges::any_of(group_loads_, is_movable)) {
    QFS_LOG_WARNING(
        "handing over all groups, because clients reach this node sooner through others");
    replicas_.avoid_leadership_until(now + environment_.options.demotion_period);
  }
}

// The load of a group follows its leader, so only the groups that wait for other work move.
void LeaderBalancer::relieve_request_queue() {
  const AdmissionQueue& queue = runtime_.get_request_queue();
  const TimePoint now = runtime_.get_time();
  const double max_request_count =
      kMaxMinorGroupShare * (queue.get_turn_count() - window_start_turn_count_);
  window_start_turn_count_ = queue.get_turn_count();
  window_start_time_ = now;
  const bool has_backlog = queue.get_last_long_backlog_time() > now - kQueueWindow;
  std::vector<GroupId> group_ids;
  uint64_t total_request_count = 0;
  bool is_loaded = request_trend_.is_rising() || now < last_backlog_time_ + kBacklogMemory;
  for (auto& [group_id, load] : group_loads_) {
    const uint64_t request_count = std::exchange(load.window_request_count, 0);
    if (!has_backlog || request_count == 0 || request_count > max_request_count) continue;
    total_request_count += request_count;
    // A new leader first gets the repeated requests of all its clients.
    is_loaded |= load.leader_sample_count < 2;
    if (group_id != kControllerGroupId) group_ids.push_back(group_id);
  }
  if (group_ids.empty() || total_request_count > max_request_count) {
    relief_time_ = kNoDeadline;
  } else if (relief_time_ == kNoDeadline) {
    // Lets the followers report whether they are saturated too.
    relief_time_ = now + (is_loaded ? kLoadedReliefDelay : kQueueWindow);
  }
  if (has_backlog) last_backlog_time_ = now;
  if (now < relief_time_ || environment_.options.takeover_timeout == 0s) return;
  for (const GroupId group_id : group_ids) {
    if (RaftReplica* replica = find_movable_replica(group_id)) {
      QFS_LOG_INFO("group_id={}: handing over, because other work fills the request queue",
                   group_id);
      replica->update_consensus().demote_until(now + environment_.options.demotion_period);
    }
  }
}

bool LeaderBalancer::is_in_maintenance(NodeId node_id) const {
  const proto::NodeRecord* node = environment_.cluster_view.find_node(node_id);
  return node != nullptr && node->is_in_maintenance();
}

void LeaderBalancer::transfer_leaders_out_of_rack() {
  for (const auto& [group_id, replica] : replicas_.get_replicas()) {
    const raft::Leader* leader = replica->get_consensus().get_leader();
    if (leader == nullptr) continue;
    for (const NodeId node_id : leader->get_transfer_targets()) {
      if (is_in_maintenance(node_id)) continue;
      replica->update_consensus().get_leader()->start_transfer(node_id);
      break;
    }
  }
}

void LeaderBalancer::update_request_rates() {
  const TimePoint now = runtime_.get_time();
  const double sample_seconds = to_seconds(now - std::exchange(sample_start_time_, now));
  absl::btree_map<GroupId, GroupLoad> loads;
  for (const auto& [group_id, replica] : replicas_.get_replicas()) {
    GroupLoad& load = loads[group_id] = group_loads_[group_id];
    const raft::Consensus& consensus = replica->get_consensus();
    const bool is_current =
        !consensus.is_recovering() && !consensus.needs_snapshot() && consensus.get_leader_id() != 0;
    const uint64_t old_index =
        std::exchange(load.commit_index, is_current ? consensus.get_commit_index() : 0);
    const uint64_t commit_count =
        old_index != 0 && load.commit_index > old_index ? load.commit_index - old_index : 0;
    const double rate =
        std::max(std::exchange(load.sample_request_count, 0), commit_count) / sample_seconds;
    load.leader_sample_count =
        replica->is_leader() ? std::min(load.leader_sample_count + 1, kMaxSampleCount) : 0;
    load.sample_count = std::min(load.sample_count + 1, kMaxSampleCount);
    load.requests_per_second += (rate - load.requests_per_second) / load.sample_count;
  }
  group_loads_ = std::move(loads);
  publish_load();
}

void LeaderBalancer::update_led_group_counts() {
  for (const auto& [group_id, replica] : replicas_.get_replicas()) {
    if (replica->get_consensus().get_leader() == nullptr) continue;
    raft::Consensus& consensus = replica->update_consensus();
    for (const NodeId node_id : consensus.get_log().get_membership().voter_ids()) {
      if (const auto load = peer_loads_.find(node_id); load != peer_loads_.end())
        consensus.get_leader()->set_led_group_count(node_id, load->second.group_count);
    }
  }
}

void LeaderBalancer::publish_load() {
  double total_rate = 0;
  for (const auto& [group_id, replica] : replicas_.get_replicas()) {
    if (replica->is_leader()) total_rate += group_loads_[group_id].requests_per_second;
  }
  environment_.batcher.set_leader_load(total_rate);
}

// Groups with much less load than this node's are faster under any leader.
bool LeaderBalancer::is_slower_than_other_leaders() {
  std::vector<Duration> own_round_trips;
  std::vector<Duration> other_round_trips;
  for (const auto& [group_id, replica] : replicas_.get_replicas()) {
    const raft::Consensus& consensus = replica->get_consensus();
    if (group_id == kControllerGroupId || consensus.get_leader_id() == 0) continue;
    if (replica->is_leader()) {
      if (find_movable_replica(group_id) == nullptr) return false;
      own_round_trips.push_back(consensus.get_timeouts().get_recent_round_trip());
    } else if (2 * group_loads_[group_id].requests_per_second >=
               environment_.batcher.get_leader_load()) {
      other_round_trips.push_back(consensus.get_timeouts().get_typical_round_trip());
    }
  }
  if (own_round_trips.empty() || other_round_trips.size() < 2) return false;
  const auto median = other_round_trips.begin() + other_round_trips.size() / 2;
  std::ranges::nth_element(other_round_trips, median);
  // The others average a longer period, so they lag behind a rise that all leaders have.
  if (slow_sample_count_ == 0) initial_median_round_trip_ = *median;
  if (*median > initial_median_round_trip_ * 5 / 4) return false;
  return std::ranges::min(own_round_trips) > 2 * *median + kRoundTripMargin;
}

// Under load, a takeover needs a much larger delay, and none happens to a saturated leader.
void LeaderBalancer::hand_over_if_slow() {
  slow_sample_count_ = is_slower_than_other_leaders() ? slow_sample_count_ + 1 : 0;
  if (slow_sample_count_ != kSlowSampleCount || environment_.options.takeover_timeout == 0s) return;
  QFS_LOG_WARNING(
      "handing over all groups, because other leaders have less than half the round trip");
  replicas_.avoid_leadership_until(runtime_.get_time() +
                                   kSlowDemotionFactor * environment_.options.demotion_period);
}

// Chooses the move that lowers the higher cost of its two nodes most.
void LeaderBalancer::balance_leaders() {
  update_request_rates();
  update_led_group_counts();
  if (is_in_maintenance(environment_.node_id)) return transfer_leaders_out_of_rack();
  hand_over_if_slow();
  if (!environment_.options.is_leader_balancing_enabled) return;
  const double own_rate = environment_.batcher.get_leader_load();
  const double own_cost = compute_cost(environment_.batcher.get_leader_count(), own_rate);
  const double max_target_cost =
      own_cost - std::max(kIdleGroupCost / 2, kHysteresisShare * own_rate);
  double lowest_cost = own_cost;
  RaftReplica* moved_replica = nullptr;
  NodeId target_id = 0;
  for (const auto& [group_id, load] : group_loads_) {
    RaftReplica* replica = find_movable_replica(group_id);
    if (replica == nullptr) continue;
    const double group_cost = compute_cost(1, load.requests_per_second);
    for (const NodeId node_id :
         replica->get_consensus().get_leader()->get_fast_transfer_targets()) {
      const auto peer_load = peer_loads_.find(node_id);
      if (peer_load == peer_loads_.end() || is_in_maintenance(node_id)) continue;
      const double target_cost = peer_load->second.cost + group_cost;
      const double cost = std::max(target_cost, own_cost - group_cost);
      if (target_cost > max_target_cost || cost > lowest_cost ||
          (cost == lowest_cost && peer_load->second.cost >= peer_loads_.at(target_id).cost)) {
        continue;
      }
      lowest_cost = cost;
      moved_replica = replica;
      target_id = node_id;
    }
  }
  if (moved_replica != nullptr &&
      moved_replica->update_consensus().get_leader()->start_transfer(target_id)) {
    transfer_counter_.Increment();
  }
}

}  // namespace quorumfs
