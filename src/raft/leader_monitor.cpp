#include "raft/leader_monitor.h"

#include <algorithm>

namespace quorumfs::raft {
namespace {
constexpr int kPingsPerTimeout = 2;
// The leader's round trip may exceed two of the peers' by this fraction of `takeover_timeout`.
constexpr int kMarginDivisor = 7;
constexpr size_t kMaxOutstandingPings = 64;
// An election takes this many round trips and syncs, so an earlier takeover cannot save time.
constexpr int kElectionRoundCount = 3;
// A leader that recovers between its stalls is replaced once they sum to this many stall limits.
constexpr int kRecurringStallFactor = 2;
// In entries per second.
constexpr double kMinCommitRateRise = 40;
// As a group nears its capacity, the leader's queues grow faster than those of its followers.
constexpr Duration kLoadedRoundTrip = 10ms;
// In a loaded group, these multiply the margin and the time until a takeover.
constexpr int kLoadedMarginFactor = 16;
constexpr int kLoadedTimeFactor = 2;
// A delay that is too short for those limits causes a takeover after this many windows.
constexpr Duration kComparisonWindow = 1s;
constexpr int kSlowWindowLimit = 3;
// In margins. A leader with a shorter round trip is not compared, which needs no pings.
constexpr int kMinComparedRoundTripFactor = 3;
}  // namespace

void LeaderMonitor::handle_append(NodeId leader_id, const Message& request) {
  if (std::exchange(leader_id_, leader_id) != leader_id) stop_monitoring();
  const uint64_t old_index =
      std::exchange(commit_index_, std::max(commit_index_, request.commit_index()));
  commit_trend_.record_events(old_index == 0 ? 0 : commit_index_ - old_index, context_.now);
  const uint32_t slow_voter_count = std::min(request.slow_voter_count(), kSlowVoterLimit);
  is_loaded_ = slow_voter_count >= kSlowVoterLimit - 1 ||
               commit_trend_.is_rising(kMinCommitRateRise) ||
               typical_round_trip_.get_value(context_.now) > kLoadedRoundTrip;
  if (slow_voter_count >= kSlowVoterLimit - 1) slow_window_count_ = 0;
  const bool is_timely = record_round_trip(request);
  if (slow_voter_count == kSlowVoterLimit || context_.options.takeover_timeout == 0s) {
    return stop_monitoring();
  }

  const TimePoint ping_time = context_.now + get_silence_limit(request);
  const bool is_suspected = !is_timely || late_duration_ > 0s;
  next_ping_time_ = is_suspected && rank_ != 0 ? std::min(next_ping_time_, ping_time) : ping_time;
  const auto& voter_ids = context_.get_log().get_membership().voter_ids();
  const auto voter_index = std::ranges::find(voter_ids, context_.node_id) - voter_ids.begin();
  rank_ =
      request.successor_rank() != 0 ? request.successor_rank() : kSuccessorCount + 1 + voter_index;
}

bool LeaderMonitor::record_round_trip(const Message& request) {
  const TimePoint now = context_.now;
  if (request.follower_time_us() == 0) return false;
  const Duration round_trip = now - decode_time(request.follower_time_us());
  min_leader_round_trip_ = std::min(min_leader_round_trip_.value_or(round_trip), round_trip);
  const Duration excess = round_trip - 2 * peer_round_trip_.get_value(now);
  if (excess > get_margin(is_loaded_) || has_lasting_delay()) return false;
  timely_append_time_ = now;
  current_late_duration_ = 0s;
  if (excess > get_margin(/*is_loaded=*/false)) return true;
  peak_round_trip_.record_delay(request.peak_round_trip_us() * 1us, now);
  typical_round_trip_.set_value(context_.timeouts.get_typical_round_trip(), now);
  return true;
}

void LeaderMonitor::compare_min_round_trips() {
  window_end_time_ = context_.now + kComparisonWindow;
  const Duration round_trip = std::exchange(min_leader_round_trip_, {}).value_or(0s);
  const std::optional<Duration> peer_round_trip = std::exchange(min_peer_round_trip_, {});
  const Duration margin = get_margin(/*is_loaded=*/false);
  const bool is_compared = round_trip > kMinComparedRoundTripFactor * margin;
  const bool is_slow =
      is_compared && peer_round_trip && round_trip > *peer_round_trip * 3 / 2 + margin;
  slow_window_count_ = is_slow ? std::min(slow_window_count_ + 1, kSlowWindowLimit) : 0;
  if (is_compared && !is_peer_round_open_) start_peer_round(proto::RAFT_PING);
}

bool LeaderMonitor::has_lasting_delay() const { return slow_window_count_ == kSlowWindowLimit; }

void LeaderMonitor::stop_monitoring() {
  rank_ = 0;
  slow_window_count_ = 0;
  cancel_takeover();
}

void LeaderMonitor::cancel_takeover() {
  ping_times_.clear();
  next_ping_time_ = std::max(next_ping_time_, context_.now + get_ping_interval());
  late_duration_ = current_late_duration_ = 0s;
  takeover_deadline_.reset();
}

// Followers get their appends at different times, so the first third of the silence is ignored.
bool LeaderMonitor::may_support_takeover(const Message& request) const {
  const Duration min_silence = std::min<Duration>(request.silence_us() * 1us * 2 / 3,
                                                  2 * context_.options.heartbeat_interval);
  return context_.now - timely_append_time_ >= min_silence &&
         !(takeover_deadline_ && rank_ < request.successor_rank());
}

void LeaderMonitor::handle_response(NodeId sender_id, const Message& response) {
  const TimePoint now = context_.now;
  const TimePoint send_time{Duration(response.sequence())};
  // A ping from before a reboot can have any time.
  if (send_time > now) return;
  if (sender_id == leader_id_) {
    for (; !ping_times_.empty() && ping_times_.front() <= send_time; ping_times_.pop_front()) {
      add_late_duration(-get_ping_interval() / 2);
    }
    return;
  }
  PeerState& peer = peers_[sender_id];
  peer.answered_time = std::max(peer.answered_time, send_time);
  if (response.type() == proto::RAFT_TAKEOVER_RESPONSE && !response.is_rejected() &&
      send_time == peer_round_time_) {
    peer.frozen_position = get_log_position(response);
    peer.is_willing_to_lead = !response.is_demoted();
  }
}

int LeaderMonitor::get_time_factor() const { return is_loaded_ ? kLoadedTimeFactor : 1; }

Duration LeaderMonitor::get_ping_interval() const {
  return std::max(get_time_factor() * context_.options.takeover_timeout / kPingsPerTimeout,
                  get_stall_limit() / (kPingsPerTimeout + 1));
}

// One untimely append makes only the successors ping.
Duration LeaderMonitor::get_silence_limit(const Message& request) const {
  const Duration heartbeat_interval = context_.options.heartbeat_interval;
  if (request.successor_rank() == 0) return get_ping_interval() + 2 * heartbeat_interval;
  return get_ping_interval() + (request.is_active() ? 0s : heartbeat_interval);
}

Duration LeaderMonitor::get_margin(bool is_loaded) const {
  return context_.options.takeover_timeout * (is_loaded ? kLoadedMarginFactor : 1) / kMarginDivisor;
}

Duration LeaderMonitor::get_peer_ping_delay() const {
  if (has_lasting_delay()) return get_margin(/*is_loaded=*/false);
  return peer_round_trip_.get_value(context_.now) + get_margin(is_loaded_);
}

Duration LeaderMonitor::get_stall_limit() const {
  const TimePoint now = context_.now;
  const Duration election_duration =
      kElectionRoundCount *
      std::max(peer_round_trip_.get_value(now), typical_round_trip_.get_value(now));
  return std::max(
      get_time_factor() * std::max(context_.options.takeover_timeout, election_duration),
      peak_round_trip_.get_value(now) * 5 / 4);
}

bool LeaderMonitor::is_takeover_due() const {
  if (current_late_duration_ == 0s) return false;
  const Duration rank_delay = (rank_ - 1) * get_ping_interval();
  return current_late_duration_ > get_stall_limit() + rank_delay ||
         late_duration_ > kRecurringStallFactor * get_stall_limit() + rank_delay;
}

bool LeaderMonitor::has_quorum(absl::FunctionRef<bool(const PeerState&)> predicate) const {
  const auto peer_count =
      std::ranges::count_if(peers_, [&](const auto& item) { return predicate(item.second); });
  return 1 + peer_count >= get_quorum_size(context_.get_log().get_membership());
}

void LeaderMonitor::add_late_duration(Duration duration) {
  late_duration_ = std::max<Duration>(late_duration_ + duration, 0s);
  current_late_duration_ = std::max<Duration>(current_late_duration_ + duration, 0s);
}

void LeaderMonitor::ping_leader() {
  next_ping_time_ = context_.now + get_ping_interval();
  if (ping_times_.size() >= kMaxOutstandingPings) return;
  ping_times_.push_back(context_.now);
  context_.add_message(leader_id_, proto::RAFT_PING)
      .set_sequence(context_.now.time_since_epoch().count());
}

void LeaderMonitor::start_peer_round(proto::RaftMessageType type) {
  const Membership& membership = context_.get_log().get_membership();
  absl::erase_if(peers_, [&](const auto& item) { return !is_voter(membership, item.first); });
  for (auto& [node_id, peer] : peers_) peer.frozen_position.reset();
  peer_round_time_ = context_.now;
  is_peer_round_open_ = true;
  for (const NodeId voter_id : membership.voter_ids()) {
    if (voter_id == context_.node_id || voter_id == leader_id_) continue;
    Message& request = context_.add_message(voter_id, type);
    request.set_sequence(context_.now.time_since_epoch().count());
    if (type != proto::RAFT_TAKEOVER) continue;
    request.set_successor_rank(rank_);
    request.set_silence_us(std::min<Duration>(context_.now - timely_append_time_, 1min) / 1us);
  }
}

// One round of the peers is in flight at a time, unless its messages seem to be lost.
void LeaderMonitor::evaluate_pings() {
  const TimePoint now = context_.now;
  if (is_peer_round_open_ &&
      has_quorum([&](const PeerState& peer) { return peer.answered_time >= peer_round_time_; })) {
    is_peer_round_open_ = false;
    for (; !ping_times_.empty() && ping_times_.front() + get_peer_ping_delay() <= peer_round_time_;
         ping_times_.pop_front()) {
      add_late_duration(get_ping_interval());
    }
    const Duration sample = now - peer_round_time_;
    min_peer_round_trip_ = std::min(min_peer_round_trip_.value_or(sample), sample);
    peer_round_trip_.set_value(std::min(sample, (3 * peer_round_trip_.get_value(now) + sample) / 4),
                               now);
  }
  is_peer_round_open_ &= now < peer_round_time_ + context_.options.election_timeout;
  if (!is_peer_round_open_ && !ping_times_.empty() &&
      now >= ping_times_.front() + get_peer_ping_delay()) {
    start_peer_round(proto::RAFT_PING);
  }
}

NodeId LeaderMonitor::select_candidate() const {
  const LogPosition own_position = context_.get_log().get_last_position();
  const auto can_win = [&](LogPosition position) {
    return position >= own_position && has_quorum([&](const PeerState& peer) {
             return peer.frozen_position && *peer.frozen_position <= position;
           });
  };
  if (can_win(own_position)) return context_.node_id;
  for (const auto& [node_id, peer] : peers_) {
    if (peer.frozen_position && peer.is_willing_to_lead && can_win(*peer.frozen_position)) {
      return node_id;
    }
  }
  return 0;
}

NodeId LeaderMonitor::advance() {
  if (rank_ == 0) return 0;
  if (takeover_deadline_) {
    if (context_.now < *takeover_deadline_) return select_candidate();
    cancel_takeover();
  }
  if (late_duration_ == 0s) required_durable_index_ = context_.get_log().get_last_index();
  evaluate_pings();
  if (context_.now >= window_end_time_) compare_min_round_trips();
  // A candidate with a slow disk would delay the election.
  if (is_takeover_due() && context_.state.get_durable_index() >= required_durable_index_) {
    takeover_deadline_ = context_.now + context_.timeouts.get_freeze_duration() / 2;
    start_peer_round(proto::RAFT_TAKEOVER);
    is_peer_round_open_ = false;
  } else if (context_.now >= next_ping_time_) {
    ping_leader();
  }
  return 0;
}

TimePoint LeaderMonitor::get_next_deadline() const {
  if (rank_ == 0) return kNoDeadline;
  if (takeover_deadline_) return *takeover_deadline_;
  if (is_peer_round_open_ || ping_times_.empty()) return next_ping_time_;
  return std::min(next_ping_time_, ping_times_.front() + get_peer_ping_delay());
}

}  // namespace quorumfs::raft
