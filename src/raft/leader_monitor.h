#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>

#include "common/rate_trend.h"
#include "raft/context.h"
#include "raft/decaying_duration.h"

namespace quorumfs::raft {

// Runs on each voter that follows a leader, and decides on a takeover.
//
// It does not ping the leader while *timely* appends arrive, whose round trip is about that of the
// other voters. Otherwise it pings the leader and, if that stays unanswered, the other voters. The
// ping is *late* if a quorum answers before the leader does. So neither a slow network nor a slow
// follower causes late pings. The sequence of a ping is its send time. A timely append shows that
// the leader has recovered, so the late pings before it count only if its stalls keep recurring.
class LeaderMonitor {
 public:
  explicit LeaderMonitor(Context& context) : context_(context) {}

  // Call it for each append of the current leader.
  void handle_append(NodeId leader_id, const Message& request);
  // For the responses to pings and to takeover requests.
  void handle_response(NodeId sender_id, const Message& response);
  // Ends the monitoring until the next append.
  void stop_monitoring();
  // Discards the late pings, because another voter is taking over or campaigning.
  void cancel_takeover();
  // False if the leader is timely for this voter, or if this one takes over and has a lower rank.
  bool may_support_takeover(const Message& request) const;
  // Returns the voter that is to campaign now, which may be this one, or 0.
  NodeId advance();
  TimePoint get_next_deadline() const;

 private:
  struct PeerState {
    // The send time of the last ping that it has answered.
    TimePoint answered_time;
    // Set once it ignores the leader's appends for the current takeover.
    std::optional<LogPosition> frozen_position;
    bool is_willing_to_lead = false;
  };

  // Returns true if `request` is timely.
  bool record_round_trip(const Message& request);
  // Ends a window of kComparisonWindow, and may start the round of the peers for the next one.
  void compare_min_round_trips();
  // If true, no append is timely, and pings have only the margin of an unloaded group.
  bool has_lasting_delay() const;
  // By how much the leader's round trip may exceed two of the peers'.
  Duration get_margin(bool is_loaded) const;
  int get_time_factor() const;
  Duration get_ping_interval() const;
  // How long the timely append `request` postpones the next ping.
  Duration get_silence_limit(const Message& request) const;
  // How long a ping of the leader is unanswered before the peers are pinged.
  Duration get_peer_ping_delay() const;
  // The longest stall for which an election is not worth its time, or which is common on all nodes.
  Duration get_stall_limit() const;
  // True if the leader's current stall is too long, or its recent stalls are too frequent.
  bool is_takeover_due() const;
  // True if this voter and the peers that satisfy `predicate` are a quorum.
  bool has_quorum(absl::FunctionRef<bool(const PeerState&)> predicate) const;
  void add_late_duration(Duration duration);
  void ping_leader();
  void start_peer_round(proto::RaftMessageType type);
  void evaluate_pings();
  // Returns a voter whose log is as long as the frozen logs of a quorum, or 0.
  NodeId select_candidate() const;

  Context& context_;
  NodeId leader_id_ = 0;
  // The position in the order of takeovers, from 1. 0 while the monitoring is stopped.
  uint32_t rank_ = 0;
  uint64_t commit_index_ = 0;
  RateTrend commit_trend_;
  // Raises the limits while the load, and not the node, probably makes the leader slow.
  bool is_loaded_ = false;
  TimePoint timely_append_time_;
  // From timely appends only, so that a slow leader cannot raise them.
  PeakDelay peak_round_trip_;
  DecayingDuration typical_round_trip_;

  absl::btree_map<NodeId, PeerState> peers_;
  // The round trip to a quorum without the leader.
  DecayingDuration peer_round_trip_;
  TimePoint peer_round_time_;
  bool is_peer_round_open_ = false;

  // Of the current window. A queue raises the leader's mean round trip, but rarely its shortest.
  TimePoint window_end_time_;
  std::optional<Duration> min_leader_round_trip_;
  std::optional<Duration> min_peer_round_trip_;
  // The consecutive windows in which the first was much longer than the second.
  int slow_window_count_ = 0;

  // The send times of the leader's pings that are neither answered nor late.
  std::deque<TimePoint> ping_times_;
  TimePoint next_ping_time_;
  // A late ping adds one ping interval, and an answered one subtracts half of one.
  Duration late_duration_{0};
  // The same since the last timely append.
  Duration current_late_duration_{0};
  // The last index of the log when `late_duration_` was last 0.
  uint64_t required_durable_index_ = 0;
  // Set while the last round of the peers is a takeover request.
  std::optional<TimePoint> takeover_deadline_;
};

}  // namespace quorumfs::raft
