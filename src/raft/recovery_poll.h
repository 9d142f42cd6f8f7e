#pragma once

#include <map>
#include <optional>
#include <set>

#include "raft/context.h"

namespace quorumfs::raft {

// Lets a restarted replica, whose disk may be old, learn a bound on what it promised before, when
// the group has no leader. It asks enough other voters that, even if one of them has an old disk
// too, an intact one was in every quorum that this replica was in (6 of the other 8), twice:
//
// 1. For their highest term T. This replica cannot have voted in a term above T + 1, because a
//    candidate first needs pre-votes from a quorum that is in the term before its own.
// 2. To enter term T + 1 and report their last log position. No leader can use an acknowledgement
//    from before the restart after that, so the highest position covers every committed entry.
class RecoveryPoll {
 public:
  struct Bounds {
    // The replica must not vote in this term or an earlier one.
    uint64_t fenced_term = 0;
    // The replica must not vote for a log that ends before this.
    LogPosition log_position;
  };

  // `first_sequence` is random. With a non-zero `fenced_term`, only the second phase runs.
  RecoveryPoll(Context& context, uint64_t first_sequence, uint64_t fenced_term);

  void handle_response(NodeId sender_id, const Message& response);
  // Sends requests when they are due, and returns the result once there is one.
  std::optional<Bounds> advance();
  TimePoint get_next_deadline() const { return send_time_; }

 private:
  struct Response {
    LogPosition log_position;
    // According to the responder's own log.
    bool is_learner = false;
  };

  void start_phase();
  LogPosition get_highest_voter_position() const;
  std::set<NodeId> get_silent_members() const;
  bool has_enough_responses(const Membership& membership) const;
  bool is_phase_complete() const;
  void send_requests();

  Context& context_;
  uint64_t sequence_;
  uint64_t fenced_term_;
  TimePoint send_time_;
  TimePoint phase_start_time_;
  // Those of the current phase.
  std::map<NodeId, Response> responses_;
  // Those of the most recent log so far; this replica's own may be old.
  LogPosition highest_position_;
  std::vector<Membership> memberships_;
};

}  // namespace quorumfs::raft
