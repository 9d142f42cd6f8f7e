// The part of Consensus that replaces a leader which is alive but slow. The responses to a takeover
// request take the place of the pre-vote, and an ordinary election follows.
#include "raft/consensus.h"

namespace quorumfs::raft {

void Consensus::freeze_log() {
  follower_.freeze_end_time = context_.now + context_.timeouts.get_freeze_duration();
  election_time_ = std::max(election_time_, follower_.freeze_end_time);
  leader_monitor_.cancel_takeover();
}

void Consensus::handle_takeover(NodeId sender_id, const Message& request) {
  // A voter supports one takeover at a time.
  const bool is_supported = !leader_ && !is_recovering_ && !is_log_frozen() &&
                            leader_monitor_.may_support_takeover(request);
  Message& response = context_.add_message(sender_id, proto::RAFT_TAKEOVER_RESPONSE);
  response.set_sequence(request.sequence());
  response.set_is_rejected(!is_supported);
  if (!is_supported) return;
  freeze_log();
  // A candidate with a slow disk would delay the election.
  response.set_is_demoted(!can_take_over() ||
                          context_.state.get_durable_index() < get_commit_index());
  set_log_position(response, get_required_position());
}

void Consensus::handle_nomination() {
  if (is_log_frozen() && can_take_over())
    start_campaign(Role::kCandidate, ElectionCause::kTakeover);
}

void Consensus::advance_takeover() {
  if (!can_take_over()) leader_monitor_.stop_monitoring();
  const NodeId candidate_id = leader_monitor_.advance();
  if (candidate_id == context_.node_id) {
    start_campaign(Role::kCandidate, ElectionCause::kTakeover);
  } else if (candidate_id != 0) {
    freeze_log();
    context_.add_message(candidate_id, proto::RAFT_NOMINATION);
  }
}

}  // namespace quorumfs::raft
