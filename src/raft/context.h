#pragma once

#include <vector>

#include "raft/durable_state.h"
#include "raft/timeouts.h"

namespace quorumfs::raft {

using Message = proto::RaftMessage;

struct OutgoingMessage {
  NodeId destination = 0;
  Message message;
};

// What the parts of one replica's protocol share.
struct Context {
  NodeId node_id = 0;
  Options options;
  DurableState state;
  TimePoint now;
  std::vector<OutgoingMessage> outbox;
  Timeouts timeouts{options};

  const Log& get_log() const { return state.get_log(); }

  // Returns the voter that counts in no quorum until its promotion is committed, or 0. Every quorum
  // thereby contains a quorum of the previous voters, who are all that a restarted replica may
  // poll.
  NodeId get_pending_voter_id() const {
    if (get_log().get_membership_index() <= state.get_commit_index()) return 0;
    const Membership& membership = get_log().get_membership();
    const Membership previous =
        get_log().get_memberships_from(get_log().get_membership_index() - 1).front();
    if (get_quorum_size(membership) > get_quorum_size(previous)) return 0;
    for (const NodeId voter_id : membership.voter_ids()) {
      if (!is_voter(previous, voter_id)) return voter_id;
    }
    return 0;
  }

  // Queues a message of the current term. The reference is valid until the next call.
  Message& add_message(NodeId destination, proto::RaftMessageType type) {
    OutgoingMessage& outgoing = outbox.emplace_back();
    outgoing.destination = destination;
    outgoing.message.set_type(type);
    outgoing.message.set_term(state.get_term());
    return outgoing.message;
  }
};

inline uint64_t encode_time(TimePoint time) { return time.time_since_epoch() / 1us; }
inline TimePoint decode_time(uint64_t time_us) { return TimePoint(time_us * 1us); }

inline LogPosition get_log_position(const Message& message) {
  return {message.log_term(), message.log_index()};
}

inline void set_log_position(Message& message, LogPosition position) {
  message.set_log_term(position.term);
  message.set_log_index(position.index);
}

}  // namespace quorumfs::raft
