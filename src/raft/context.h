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

  // Queues a message of the current term. The reference is valid until the next call.
  Message& add_message(NodeId destination, proto::RaftMessageType type) {
    OutgoingMessage& outgoing = outbox.emplace_back();
    outgoing.destination = destination;
    outgoing.message.set_type(type);
    outgoing.message.set_term(state.get_term());
    return outgoing.message;
  }
};

inline LogPosition get_log_position(const Message& message) {
  return {message.log_term(), message.log_index()};
}

inline void set_log_position(Message& message, LogPosition position) {
  message.set_log_term(position.term);
  message.set_log_index(position.index);
}

}  // namespace quorumfs::raft
