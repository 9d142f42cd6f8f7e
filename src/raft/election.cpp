// The part of Consensus that runs without a leader: votes, campaigns and recovery polls.
#include "raft/consensus.h"

namespace quorumfs::raft {
namespace {
// A campaign's timeout doubles with each failure, up to this many times.
constexpr int kMaxBackoffExponent = 3;
// After this many terms with votes and no leader, a necessary vote probably waits for a slow disk.
constexpr int kMaxShortTermCount = 2;
constexpr int kMaxTermExtensionExponent = 6;
// The votes of a candidate and of a voter can each wait for one earlier write.
constexpr int kElectionWriteCount = 4;
}  // namespace

Duration Consensus::draw_duration(Duration minimum, Duration maximum) {
  return minimum + Duration(random_engine_() % ((maximum - minimum).count() + 1));
}

void Consensus::reset_election_timer(Duration timeout) {
  election_time_ = context_.now + draw_duration(timeout, timeout * 3 / 2);
  if (is_demoted()) election_time_ += timeout;
  has_postponed_election_ = false;
}

// Failed pre-votes do not count, so an election after a long outage is as fast as any.
void Consensus::extend_election_timer() {
  if (++vote_count_ <= kMaxShortTermCount) return;
  reset_election_timer(context_.options.election_timeout *
                       (1 << std::min(vote_count_ - 1, kMaxTermExtensionExponent)));
}

// An election waits for the candidate's disk and then for those of its voters. This replica's disk
// stands in for both. The limit keeps one stall from delaying later elections.
TimePoint Consensus::get_election_sync_deadline() const {
  Duration write_duration = last_write_duration_;
  if (!write_start_times_.empty()) {
    write_duration = std::max(write_duration, context_.now - write_start_times_.front());
  }
  return support_time_ +
         kElectionWriteCount * std::min(write_duration, context_.options.election_timeout);
}

bool Consensus::is_vote_in_transit() const {
  return context_.state.get_voted_for() != 0 &&
         (!context_.state.is_vote_durable() || context_.now < vote_delivery_time_);
}

void Consensus::handle_election_timeout() {
  const Options& options = context_.options;
  if (const TimePoint deadline = get_election_sync_deadline(); context_.now < deadline) {
    election_time_ = deadline + draw_duration(0s, options.heartbeat_interval);
    return;
  }
  // A late timer means that this process was stalled, perhaps together with the leader, whose
  // messages may be waiting.
  if (context_.now - election_time_ > options.heartbeat_interval / 5 && !has_postponed_election_) {
    has_postponed_election_ = true;
    election_time_ = context_.now + options.heartbeat_interval;
    return;
  }
  // A pre-candidate stays one, so that late responses to its earlier requests still count.
  if (role_ != Role::kPreCandidate || !can_campaign()) become_follower();
  reset_election_timer(options.election_timeout / 4 *
                       (1 << std::min(campaign_count_, kMaxBackoffExponent)));
  const bool is_behind_bound = recovery_bounds_.log_position > get_log().get_last_position();
  // The voter that set the bound may be gone, and another poll may find a lower one.
  const bool repeats_poll =
      is_behind_bound && recovery_bounds_.fenced_term != 0 && campaign_count_ > kMaxBackoffExponent;
  ++campaign_count_;
  if (can_campaign()) {
    start_campaign(Role::kPreCandidate, has_leader_disconnected_ ? ElectionCause::kDisconnection
                                                                 : ElectionCause::kTimeout);
  } else if ((is_recovering_ || repeats_poll) && !recovery_poll_ &&
             get_log().get_membership().voter_ids_size() > 0) {
    recovery_poll_.emplace(context_, random_engine_() >> 1, recovery_bounds_.fenced_term);
  }
}

LogPosition Consensus::get_required_position() const {
  return std::max(get_log().get_last_position(), recovery_bounds_.log_position);
}

bool Consensus::can_campaign() const {
  return !is_recovering_ && is_voter(get_log().get_membership(), context_.node_id) &&
         get_log().get_last_position() == get_required_position();
}

void Consensus::start_campaign(Role role, ElectionCause cause) {
  election_cause_ = cause;
  if (role == Role::kCandidate) {
    enter_term(get_term() + 1);
    context_.state.set_vote(get_term(), context_.node_id);
    support_time_ = context_.now;
    election_time_ = std::max(election_time_, context_.now + context_.options.election_timeout / 2);
    extend_election_timer();
  }
  if (std::exchange(role_, role) != role) ++campaign_sequence_;
  supporter_ids_ = {context_.node_id};
  request_missing_votes();
}

void Consensus::request_missing_votes() {
  vote_retry_time_ = context_.now + context_.options.election_timeout;
  for (const NodeId voter_id : get_log().get_membership().voter_ids()) {
    if (supporter_ids_.contains(voter_id)) continue;
    Message& request = context_.add_message(
        voter_id, role_ == Role::kCandidate ? proto::RAFT_VOTE : proto::RAFT_PRE_VOTE);
    request.set_sequence(campaign_sequence_);
    set_log_position(request, get_log().get_last_position());
  }
}

void Consensus::advance_campaign() {
  // Otherwise a lost message would cost the rest of an extended term, up to 29 s by default.
  if (role_ == Role::kCandidate && context_.now >= vote_retry_time_) request_missing_votes();
  if (role_ == Role::kFollower || !context_.state.is_vote_durable()) return;
  const Membership& membership = get_log().get_membership();
  const NodeId pending_voter_id = context_.get_pending_voter_id();
  const auto vote_count = std::ranges::count_if(supporter_ids_, [&](NodeId node_id) {
    return is_voter(membership, node_id) && node_id != pending_voter_id;
  });
  if (vote_count < get_quorum_size(membership)) return;
  if (role_ == Role::kPreCandidate) return start_campaign(Role::kCandidate, election_cause_);
  role_ = Role::kLeader;
  leader_id_ = context_.node_id;
  has_leader_disconnected_ = false;
  campaign_count_ = vote_count_ = 0;
  read_retry_time_ = {};
  recovery_poll_.reset();
  leader_.emplace(context_);
}

// The membership is not consulted: a learner may have been promoted without knowing it.
bool Consensus::may_support(const Message& request, uint64_t election_term) const {
  return !is_recovering_ && request.term() == get_term() &&
         election_term > recovery_bounds_.fenced_term &&
         get_log_position(request) >= get_required_position();
}

void Consensus::handle_pre_vote(NodeId sender_id, const Message& request) {
  // The sender's disk is faster. A response would let it end this term just as the votes arrive.
  if (is_vote_in_transit()) return;
  const bool is_granted = may_support(request, request.term() + 1);
  Message& response = context_.add_message(sender_id, proto::RAFT_PRE_VOTE_RESPONSE);
  response.set_sequence(request.sequence());
  response.set_is_rejected(!is_granted);
  if (!is_granted || has_postponed_election_) return;
  // Avoids a split vote, but only once per timeout, because the sender may be unable to receive.
  if (role_ == Role::kPreCandidate) {
    const bool has_precedence =
        get_log_position(request) == get_log().get_last_position() && context_.node_id > sender_id;
    if (has_precedence) return;
    role_ = Role::kFollower;
  }
  leader_monitor_.cancel_takeover();
  has_postponed_election_ = true;
  support_time_ = context_.now;
  election_time_ = std::max(election_time_, context_.now + context_.options.heartbeat_interval);
}

void Consensus::handle_vote(NodeId sender_id, const Message& request) {
  const NodeId voted_for = context_.state.get_voted_for();
  const bool is_granted =
      may_support(request, request.term()) && (voted_for == 0 || voted_for == sender_id);
  if (is_granted && voted_for == 0) {
    context_.state.set_vote(get_term(), sender_id);
    support_time_ = context_.now;
    role_ = Role::kFollower;
    reset_election_timer(context_.options.election_timeout / 2 *
                         (1 << std::min(campaign_count_ / 2, kMaxBackoffExponent)));
    extend_election_timer();
  }
  Message& response = context_.add_message(sender_id, proto::RAFT_VOTE_RESPONSE);
  response.set_sequence(request.sequence());
  response.set_is_rejected(!is_granted);
}

void Consensus::handle_recovery_poll(NodeId sender_id, const Message& request) {
  Message& response = context_.add_message(sender_id, proto::RAFT_RECOVERY_POLL_RESPONSE);
  response.set_sequence(request.sequence());
  set_log_position(response, get_log().get_last_position());
  for (Membership& membership : get_log().get_memberships_from(get_commit_index())) {
    *response.add_memberships() = std::move(membership);
  }
}

void Consensus::advance_recovery() {
  if (!recovery_poll_) return;
  const uint64_t old_term = get_term();
  const std::optional<RecoveryPoll::Bounds> bounds = recovery_poll_->advance();
  if (get_term() != old_term) follower_ = {};
  if (!bounds) return;
  recovery_bounds_ = *bounds;
  recovery_poll_.reset();
  is_recovering_ = false;
  campaign_count_ = 0;
  reset_election_timer(context_.options.heartbeat_interval);
}

}  // namespace quorumfs::raft
