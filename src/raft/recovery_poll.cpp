#include "raft/recovery_poll.h"

#include <set>

namespace quorumfs::raft {

RecoveryPoll::RecoveryPoll(Context& context, uint64_t first_sequence, uint64_t fenced_term)
    : context_(context),
      sequence_(first_sequence),
      fenced_term_(fenced_term),
      phase_start_time_(context.now),
      highest_position_(context.get_log().get_last_position()),
      memberships_(context.get_log().get_memberships_from(context.state.get_commit_index())) {
  start_phase();
}

void RecoveryPoll::start_phase() {
  ++sequence_;
  responses_.clear();
  send_time_ = context_.now;
}

void RecoveryPoll::handle_response(NodeId sender_id, const Message& response) {
  if (response.sequence() != sequence_ || response.term() < fenced_term_) return;
  responses_[sender_id] = {response.is_recovering(), get_log_position(response)};
  if (get_log_position(response) > highest_position_ && response.memberships_size() > 0) {
    highest_position_ = get_log_position(response);
    memberships_.assign(response.memberships().begin(), response.memberships().end());
  }
}

// A voter that is recovering too may have an old disk as well. Its response counts, or a cold start
// could never finish, but only after the remaining voters have had time to respond.
bool RecoveryPoll::is_phase_complete() const {
  const bool has_waited = context_.now - phase_start_time_ >= context_.options.election_timeout;
  return std::ranges::all_of(memberships_, [&](const Membership& membership) {
    int other_count = 0;
    int response_count = 0;
    int trusted_count = 0;
    for (const NodeId voter_id : membership.voter_ids()) {
      if (voter_id == context_.node_id) continue;
      ++other_count;
      const auto response = responses_.find(voter_id);
      if (response == responses_.end()) continue;
      ++response_count;
      trusted_count += has_waited || !response->second.is_recovering;
    }
    // With an even number of voters, one response fewer would cover this membership's quorums, but
    // not those of a next membership that this replica has forgotten.
    return response_count == other_count || trusted_count >= get_quorum_size(membership);
  });
}

// A responder that has turned out not to be a voter is ignored: it could not be elected, so no
// candidate might ever reach its position.
LogPosition RecoveryPoll::get_highest_voter_position() const {
  LogPosition position;
  for (const Membership& membership : memberships_) {
    for (const auto& [node_id, response] : responses_) {
      if (is_voter(membership, node_id)) position = std::max(position, response.log_position);
    }
  }
  return position;
}

std::optional<RecoveryPoll::Bounds> RecoveryPoll::advance() {
  while (is_phase_complete()) {
    if (fenced_term_ != 0) return Bounds{fenced_term_, get_highest_voter_position()};
    // Like any message, each response has raised this replica's term to the sender's.
    fenced_term_ = context_.state.get_term() + 1;
    context_.state.set_vote(fenced_term_, 0);
    phase_start_time_ = context_.now;
    start_phase();
  }
  if (context_.now >= send_time_) send_requests();
  return std::nullopt;
}

void RecoveryPoll::send_requests() {
  std::set<NodeId> voter_ids;
  for (const Membership& membership : memberships_) {
    voter_ids.insert(membership.voter_ids().begin(), membership.voter_ids().end());
  }
  for (const NodeId voter_id : voter_ids) {
    if (voter_id == context_.node_id || responses_.contains(voter_id)) continue;
    context_.add_message(voter_id, proto::RAFT_RECOVERY_POLL).set_sequence(sequence_);
  }
  send_time_ = context_.now + context_.options.heartbeat_interval;
}

}  // namespace quorumfs::raft
