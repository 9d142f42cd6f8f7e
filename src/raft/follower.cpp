// The part of Consensus that receives a leader's entries.
#include "raft/consensus.h"

namespace quorumfs::raft {

void Consensus::handle_append(NodeId sender_id, const Message& request) {
  if (request.term() < get_term()) {
    // Tells the old leader about the newer term.
    add_append_response(sender_id, 0, 0).set_is_rejected(true);
    return;
  }
  if (leader_ || is_log_frozen()) return;
  if (leader_id_ != sender_id) read_retry_time_ = {};
  role_ = Role::kFollower;
  leader_id_ = sender_id;
  campaign_count_ = vote_count_ = 0;
  support_time_ = {};
  recovery_poll_.reset();
  context_.timeouts.set_typical_round_trip(request.typical_round_trip_us() * 1us);
  leader_monitor_.handle_append(sender_id, request);
  const Duration timeout = context_.options.election_timeout;
  reset_election_timer(timeout);
  // Shorter than the timeout, because followers last heard from the leader at different times.
  leader_expiry_time_ = context_.now + timeout * 2 / 3;
  follower_.last_append_time = context_.now;
  has_leader_disconnected_ = false;

  follower_.sequence = std::max(follower_.sequence, request.sequence());
  follower_.leader_commit_index = std::max(follower_.leader_commit_index, request.commit_index());
  follower_.replicated_index = request.replicated_index();
  follower_.catch_up_index = request.catch_up_index();
  if (is_recovering_ && request.recovery_index() != 0 && request.incarnation() == incarnation_) {
    // A quorum without this replica holds an entry that is newer than the restart. It refuses every
    // candidate that this replica may have voted for, and the entry follows all it acknowledged.
    recovery_bounds_.log_position = {request.term(), request.recovery_index()};
    is_recovering_ = false;
  }

  if (!append_entries(request)) {
    if (conflict_index_ != 0) return become_follower();
    needs_snapshot_ = request.offers_snapshot();
    const uint64_t last_index = get_log().get_last_index();
    const uint64_t resend_index =
        request.log_index() > last_index ? last_index : follower_.match_index;
    add_append_response(sender_id, request.sequence(), resend_index).set_is_rejected(true);
    return;
  }
  needs_snapshot_ = false;
  follower_.needs_response |= request.needs_response();
  if (request.transfers_leadership() && can_campaign() && !is_demoted()) {
    start_campaign(Role::kCandidate, ElectionCause::kTransfer);
    // There is no rival, so an early timeout would only discard the votes in flight.
    reset_election_timer(context_.options.election_timeout * 3 / 2);
  }
}

void Consensus::handle_leader_disconnection() {
  // Not scaled to the round trip, because a leader that is only slow keeps its connections.
  const Duration timeout = context_.options.get_disconnection_timeout();
  const auto start_time = std::exchange(follower_.last_append_time, std::nullopt);
  if (!start_time || timeout == 0s) return;
  has_leader_disconnected_ = true;
  leader_expiry_time_ = std::min(leader_expiry_time_, *start_time + timeout * 2 / 3);
  election_time_ = std::min(election_time_, std::max(context_.now, *start_time + timeout) +
                                                draw_duration(0s, timeout / 2));
}

bool Consensus::detect_conflict(LogPosition position) {
  if (position.index > get_commit_index()) return false;
  // Of a discarded entry, only an upper bound of its term is known.
  const LogPosition base = get_log().get_base();
  if (position.index < base.index ? position.term > base.term : !get_log().contains(position)) {
    conflict_index_ = position.index;
  }
  return conflict_index_ != 0;
}

bool Consensus::detect_snapshot_conflict(const Message& request) {
  uint64_t committed_term = 0;
  for (const proto::TermStart& start : request.term_starts()) {
    if (detect_conflict({start.term(), start.index()})) return true;
    if (start.index() <= get_commit_index()) committed_term = start.term();
  }
  const uint64_t committed_index = std::min(get_commit_index(), request.log_index());
  return (committed_term != 0 && detect_conflict({committed_term, committed_index})) ||
         detect_conflict({request.term(), request.term_start_index()});
}

bool Consensus::append_entries(const Message& request) {
  if (detect_conflict(get_log_position(request)) ||
      (request.offers_snapshot() && detect_snapshot_conflict(request))) {
    return false;
  }
  DurableState& state = context_.state;
  // These entries were committed in this term or an earlier one, so the leader has them.
  follower_.match_index = std::max(follower_.match_index, get_commit_index());
  uint64_t index = request.log_index();
  if (index > follower_.match_index && !get_log().contains(get_log_position(request))) return false;
  Result<std::vector<LogEntry>> entries = decode_entries(request.entries());
  if (!entries) return false;
  for (LogEntry& entry : *entries) {
    ++index;
    if (detect_conflict({entry.term, index})) return false;
    if (index <= follower_.match_index || get_log().contains({entry.term, index})) continue;
    if (index <= get_log().get_last_index()) state.truncate(index);
    state.append(std::move(entry));
  }
  follower_.match_index = std::max(follower_.match_index, index);
  return true;
}

void Consensus::advance_follower() {
  if (leader_id_ == 0) return;
  DurableState& state = context_.state;
  state.advance_commit_index(std::min(follower_.leader_commit_index, follower_.match_index));
  const uint64_t durable_index = are_acknowledgements_paused_
                                     ? follower_.acknowledged_index
                                     : std::min(follower_.match_index, state.get_durable_index());
  if (follower_.needs_response || durable_index > follower_.acknowledged_index) {
    add_append_response(leader_id_, follower_.sequence, durable_index);
    follower_.acknowledged_index = durable_index;
    follower_.needs_response = false;
  }
}

Message& Consensus::add_append_response(NodeId leader_id, uint64_t sequence, uint64_t log_index) {
  Message& response = context_.add_message(leader_id, proto::RAFT_APPEND_RESPONSE);
  response.set_sequence(sequence);
  response.set_log_index(log_index);
  response.set_incarnation(incarnation_);
  response.set_is_recovering(is_recovering_);
  response.set_is_demoted(is_demoted());
  response.set_follower_time_us(encode_time(context_.now));
  response.set_is_saturated(is_saturated_ || context_.now < reported_saturation_end_time_);
  return response;
}

}  // namespace quorumfs::raft
