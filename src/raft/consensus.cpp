#include "raft/consensus.h"

namespace quorumfs::raft {
namespace {
// Bounds the messages that wait for a slow disk.
constexpr size_t kMaxHeldMessages = 256;
}  // namespace

Consensus::Consensus(NodeId node_id, Options options, DurableState state, StartMode mode,
                     uint64_t seed, TimePoint now)
    : context_{node_id, options, std::move(state), now},
      random_engine_(seed),
      incarnation_(random_engine_() | 1),
      campaign_sequence_(random_engine_() >> 1),
      is_recovering_(mode == StartMode::kRestart),
      sent_read_id_(random_engine_() >> 1),
      requested_read_id_(sent_read_id_),
      confirmed_read_{sent_read_id_, 0} {
  // Long enough to hear from an existing leader.
  election_time_ = now + draw_duration(options.heartbeat_interval, 3 * options.heartbeat_interval);
}

void Consensus::handle_message(NodeId sender_id, const Message& message) {
  if (conflict_index_ != 0) return;
  const proto::RaftMessageType type = message.type();
  if ((type == proto::RAFT_PRE_VOTE || type == proto::RAFT_RECOVERY_POLL) && has_live_leader()) {
    return;
  }
  if (message.term() > get_term()) enter_term(message.term());
  const bool is_current = message.term() == get_term();
  switch (type) {
    case proto::RAFT_APPEND:
      return handle_append(sender_id, message);
    case proto::RAFT_APPEND_RESPONSE:
      if (is_current && leader_) leader_->handle_append_response(sender_id, message);
      return;
    case proto::RAFT_PRE_VOTE:
      return handle_pre_vote(sender_id, message);
    case proto::RAFT_VOTE:
      return handle_vote(sender_id, message);
    case proto::RAFT_PRE_VOTE_RESPONSE:
    case proto::RAFT_VOTE_RESPONSE:
      if (is_current && !message.is_rejected() && message.sequence() == campaign_sequence_) {
        supporter_ids_.insert(sender_id);
      }
      return;
    case proto::RAFT_READ_INDEX:
      if (is_current && leader_) leader_->add_read(sender_id, message.sequence());
      return;
    case proto::RAFT_READ_INDEX_RESPONSE:
      if (is_current) {
        follower_.leader_commit_index =
            std::max(follower_.leader_commit_index, message.log_index());
        confirm_read({message.sequence(), message.log_index()});
      }
      return;
    case proto::RAFT_RECOVERY_POLL:
      return handle_recovery_poll(sender_id, message);
    case proto::RAFT_RECOVERY_POLL_RESPONSE:
      if (recovery_poll_) recovery_poll_->handle_response(sender_id, message);
      return;
    case proto::RAFT_PING:
      context_.add_message(sender_id, proto::RAFT_PING_RESPONSE).set_sequence(message.sequence());
      return;
    case proto::RAFT_TAKEOVER:
      if (is_current) handle_takeover(sender_id, message);
      return;
    case proto::RAFT_PING_RESPONSE:
    case proto::RAFT_TAKEOVER_RESPONSE:
      if (is_current) leader_monitor_.handle_response(sender_id, message);
      return;
    case proto::RAFT_NOMINATION:
      if (is_current) handle_nomination();
      return;
    default:
      return;
  }
}

void Consensus::enter_term(uint64_t term) {
  context_.state.set_vote(term, 0);
  follower_ = {};
  become_follower();
}

void Consensus::become_follower() {
  if (leader_) {
    if (!leader_->is_transferring()) demote_until(context_.now + context_.options.demotion_period);
    if (is_saturated_) reported_saturation_end_time_ = demotion_end_time_;
    leader_.reset();
    reset_election_timer(context_.options.election_timeout);
  }
  role_ = Role::kFollower;
  leader_id_ = 0;
  leader_monitor_.stop_monitoring();
  needs_snapshot_ = false;
}

bool Consensus::has_live_leader() const {
  return leader_ || (leader_id_ != 0 && context_.now < leader_expiry_time_);
}

void Consensus::demote_until(TimePoint end_time) {
  demotion_end_time_ = std::max(demotion_end_time_, end_time);
}

bool Consensus::install_snapshot(const proto::SnapshotMetadata& snapshot) {
  if (conflict_index_ != 0) return false;
  // A replica must not know of a commit from a term above its own; see append_entries().
  if (snapshot.source_term() > get_term()) enter_term(snapshot.source_term());
  const LogPosition position{snapshot.last_term(), snapshot.last_index()};
  if (role_ != Role::kFollower || position.index <= get_commit_index() ||
      get_log().contains(position)) {
    return false;
  }
  context_.state.reset_log(position, snapshot.membership(), snapshot.term_starts());
  follower_.match_index = position.index;
  needs_snapshot_ = false;
  return true;
}

void Consensus::advance() {
  if (conflict_index_ != 0) return;
  if (!leader_) {
    if (context_.now >= election_time_) handle_election_timeout();
    advance_takeover();
    advance_recovery();
    advance_campaign();
  }
  advance_reads();
  if (leader_) {
    advance_leader();
  } else {
    advance_follower();
  }
}

void Consensus::advance_leader() {
  leader_->set_saturated(is_saturated_);
  if (leader_->has_slow_disk()) demote_until(context_.now + context_.options.demotion_period);
  if (is_demoted() && !leader_->is_transferring()) {
    const std::vector<NodeId> target_ids = leader_->get_transfer_targets();
    if (!target_ids.empty()) leader_->start_transfer(target_ids.front());
  }
  leader_->advance();
  confirm_read(leader_->get_confirmed_read());
  if (!leader_->has_quorum()) {
    become_follower();
  } else if (advance_reads()) {
    leader_->advance();
    confirm_read(leader_->get_confirmed_read());
  }
}

uint64_t Consensus::request_read() {
  requested_read_id_ = sent_read_id_ + 1;
  return requested_read_id_;
}

// One request is in flight at a time, and covers every read that began before it was sent.
bool Consensus::advance_reads() {
  const bool is_in_flight = confirmed_read_.read_id < sent_read_id_;
  if (requested_read_id_ <= confirmed_read_.read_id || leader_id_ == 0 ||
      (is_in_flight && context_.now < read_retry_time_)) {
    return false;
  }
  ++sent_read_id_;
  read_retry_time_ = context_.now + context_.options.heartbeat_interval;
  if (leader_) {
    leader_->add_read(context_.node_id, sent_read_id_);
  } else {
    context_.add_message(leader_id_, proto::RAFT_READ_INDEX).set_sequence(sent_read_id_);
  }
  return true;
}

void Consensus::confirm_read(ConfirmedRead read) {
  if (read.read_id > confirmed_read_.read_id && read.read_id <= sent_read_id_) {
    confirmed_read_ = read;
  }
}

std::optional<proto::RaftWrite> Consensus::take_write() {
  std::optional<proto::RaftWrite> write = context_.state.take_write();
  if (write) write_start_times_.push_back(context_.now);
  return write;
}

void Consensus::complete_write() {
  last_write_duration_ = context_.now - write_start_times_.front();
  write_start_times_.pop_front();
  if (!context_.state.is_vote_durable()) {
    vote_delivery_time_ =
        context_.now + std::min(last_write_duration_, context_.options.heartbeat_interval);
  }
  context_.state.complete_write();
}

void Consensus::take_messages(std::vector<OutgoingMessage>& messages) {
  if (context_.state.is_vote_durable()) {
    messages.swap(context_.outbox);
  } else if (context_.outbox.size() > kMaxHeldMessages) {
    context_.outbox.clear();
  }
}

// Read retries need no timer, because heartbeats cause calls of advance().
TimePoint Consensus::get_next_deadline() const {
  if (conflict_index_ != 0) return kNoDeadline;
  if (leader_) return leader_->get_next_deadline();
  const TimePoint deadline =
      std::min(election_time_,
               role_ == Role::kCandidate ? vote_retry_time_ : leader_monitor_.get_next_deadline());
  return recovery_poll_ ? std::min(deadline, recovery_poll_->get_next_deadline()) : deadline;
}

uint64_t Consensus::get_replicated_index() const {
  return leader_ ? leader_->get_replicated_index() : follower_.replicated_index;
}

}  // namespace quorumfs::raft
