#include "raft/recovery_poll.h"

namespace quorumfs::raft {
namespace {
// Any term from T + 1 on can be fenced. Without a random one, voters that start twice from the same
// disks create different entries at equal log positions, and an intact replica sees no conflict.
constexpr uint64_t kFencedTermRange = 1 << 16;
}  // namespace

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
  responses_[sender_id] = {
      get_log_position(response),
      !response.memberships().empty() && is_learner(*response.memberships().rbegin(), sender_id)};
  // Of two equal logs, the one with fewer memberships has the higher commit index.
  const bool is_newer = get_log_position(response) == highest_position_
                            ? response.memberships_size() < std::ssize(memberships_)
                            : get_log_position(response) > highest_position_;
  if (is_newer && response.memberships_size() > 0) {
    highest_position_ = get_log_position(response);
    memberships_.assign(response.memberships().begin(), response.memberships().end());
  }
}

// Includes learners, because this replica may have forgotten their promotion.
std::set<NodeId> RecoveryPoll::get_silent_members() const {
  std::set<NodeId> node_ids;
  for (const Membership& membership : memberships_) {
    node_ids.insert(membership.voter_ids().begin(), membership.voter_ids().end());
    node_ids.insert(membership.learner_ids().begin(), membership.learner_ids().end());
  }
  std::erase_if(node_ids, [&](NodeId node_id) {
    return node_id == context_.node_id || responses_.contains(node_id);
  });
  return node_ids;
}

// A voter that is recovering too counts, or a cold start could never finish. An empty one does not:
// it is known to lack its entries. If every voter has responded, there is nothing more to learn.
bool RecoveryPoll::has_enough_responses(const Membership& membership) const {
  int silent_count = 0;
  int log_count = 0;
  for (const NodeId voter_id : membership.voter_ids()) {
    if (voter_id == context_.node_id) continue;
    const auto response = responses_.find(voter_id);
    if (response == responses_.end()) {
      ++silent_count;
    } else if (response->second.log_position.index != 0) {
      ++log_count;
    }
  }
  return silent_count == 0 || log_count >= get_poll_size(membership.voter_ids_size());
}

// Waiting for the remaining members also protects against more than two old disks, unless the
// network hides the intact ones.
bool RecoveryPoll::is_phase_complete() const {
  if (get_silent_members().empty()) return true;
  return context_.now - phase_start_time_ >= context_.options.election_timeout &&
         std::ranges::all_of(memberships_, [&](const Membership& membership) {
           return has_enough_responses(membership);
         });
}

// A responder that is no voter, or lacks the entry that promotes it, is ignored: it does not
// campaign, so no candidate might ever reach its position.
LogPosition RecoveryPoll::get_highest_voter_position() const {
  LogPosition position;
  for (const Membership& membership : memberships_) {
    for (const auto& [node_id, response] : responses_) {
      if (is_voter(membership, node_id) && !response.is_learner) {
        position = std::max(position, response.log_position);
      }
    }
  }
  return position;
}

std::optional<RecoveryPoll::Bounds> RecoveryPoll::advance() {
  while (is_phase_complete()) {
    if (fenced_term_ != 0) return Bounds{fenced_term_, get_highest_voter_position()};
    // Like any message, each response has raised this replica's term to the sender's.
    fenced_term_ = context_.state.get_term() + 1 + sequence_ % kFencedTermRange;
    context_.state.set_vote(fenced_term_, 0);
    phase_start_time_ = context_.now;
    start_phase();
  }
  if (context_.now >= send_time_) send_requests();
  return std::nullopt;
}

void RecoveryPoll::send_requests() {
  for (const NodeId node_id : get_silent_members()) {
    context_.add_message(node_id, proto::RAFT_RECOVERY_POLL).set_sequence(sequence_);
  }
  send_time_ = context_.now + context_.options.heartbeat_interval;
}

}  // namespace quorumfs::raft
