#pragma once

#include <deque>
#include <optional>
#include <random>
#include <set>

#include "raft/context.h"
#include "raft/leader.h"
#include "raft/leader_monitor.h"
#include "raft/recovery_poll.h"

namespace quorumfs::raft {

enum class Role { kFollower, kPreCandidate, kCandidate, kLeader };

// Why a replica campaigned. A repeated campaign has kTimeout, unless the first had kDisconnection.
enum class ElectionCause { kTimeout, kDisconnection, kTakeover, kTransfer };
inline constexpr size_t kElectionCauseCount = 4;

enum class StartMode {
  // The replica has never existed before, so it votes at once.
  kFounding,
  // Its state may be older than what it has promised, so it recovers first.
  kRestart,
};

// One replica's Raft protocol, without I/O, threads or a clock.
//
// The owner calls set_time() and any number of inputs, and then advance(). After that it persists
// take_write(), sends take_messages(), applies the entries up to get_commit_index(), and calls
// advance() again no later than get_next_deadline(). Messages may be lost, repeated or reordered.
class Consensus {
 public:
  // `seed` must differ between starts.
  Consensus(NodeId node_id, Options options, DurableState state, StartMode mode, uint64_t seed,
            TimePoint now);
  Consensus(const Consensus&) = delete;

  void set_time(TimePoint now) { context_.now = now; }
  // Tells the leader that this node has more input than it can handle.
  void set_saturated(bool is_saturated) { is_saturated_ = is_saturated; }
  bool is_saturated() const { return is_saturated_; }
  // While paused, a follower responds without reporting further entries, so the leader sends few.
  void set_acknowledgements_paused(bool is_paused) { are_acknowledgements_paused_ = is_paused; }
  void handle_message(NodeId sender_id, const Message& message);
  // Reports that the connection to get_leader_id() has closed. Until the leader's next message, the
  // election timeout is then Options::get_disconnection_timeout(), also in a saturated group.
  void handle_leader_disconnection();
  // Reports that the oldest outstanding result of take_write() is durable.
  void complete_write();
  // Returns an id; the read may proceed once get_confirmed_read() has that id or a higher one.
  uint64_t request_read();
  // Until `end_time`, this replica hands leadership over, and campaigns only if no other does.
  void demote_until(TimePoint end_time);
  // Replaces the log. The owner must replace the state machine, and make both durable before it
  // next calls take_write(). Returns false, and does nothing, if the snapshot is not needed.
  bool install_snapshot(const proto::SnapshotMetadata& snapshot);
  // Frees entries up to `index`, which have been applied.
  void discard_log_prefix(uint64_t index) {
    context_.state.discard_prefix(index);
    context_.state.discard_term_starts(get_replicated_index());
  }

  void advance();
  std::optional<proto::RaftWrite> take_write();
  // Moves the messages that may be sent now into `messages`, which must be empty.
  void take_messages(std::vector<OutgoingMessage>& messages);
  TimePoint get_next_deadline() const;

  const DurableState& get_state() const { return context_.state; }
  const Log& get_log() const { return context_.get_log(); }
  uint64_t get_term() const { return context_.state.get_term(); }
  uint64_t get_commit_index() const { return context_.state.get_commit_index(); }
  Role get_role() const { return role_; }
  // Of this replica's last campaign.
  ElectionCause get_election_cause() const { return election_cause_; }
  // 0 if unknown.
  NodeId get_leader_id() const { return leader_id_; }
  const Timeouts& get_timeouts() const { return context_.timeouts; }
  // Null unless this replica leads. Valid until the next input or advance().
  Leader* get_leader() { return leader_ ? &*leader_ : nullptr; }
  const Leader* get_leader() const { return leader_ ? &*leader_ : nullptr; }
  bool is_recovering() const { return is_recovering_; }
  // Not 0 once a leader's log has been found to lack the committed entry at this index, which takes
  // more than two old disks. The replica then sends nothing, and its log no longer changes.
  uint64_t get_conflict_index() const { return conflict_index_; }
  // True if the leader no longer has the entries that this replica lacks.
  bool needs_snapshot() const { return needs_snapshot_; }
  ConfirmedRead get_confirmed_read() const { return confirmed_read_; }
  // Every member has the entries up to this index.
  uint64_t get_replicated_index() const;
  // The same for the members that respond or are catching up. Every member keeps the later entries,
  // because it may become the leader.
  uint64_t get_catch_up_index() const {
    return leader_ ? leader_->get_catch_up_index() : follower_.catch_up_index;
  }

 private:
  // What a follower knows about the current term's leader.
  struct FollowerState {
    // The log equals the leader's up to here.
    uint64_t match_index = 0;
    uint64_t acknowledged_index = 0;
    uint64_t leader_commit_index = 0;
    uint64_t replicated_index = 0;
    uint64_t catch_up_index = 0;
    uint64_t sequence = 0;
    bool needs_response = false;
    // Cleared by handle_leader_disconnection().
    std::optional<TimePoint> last_append_time;
    // Until then appends are ignored, so that the log cannot pass that of a takeover's candidate.
    TimePoint freeze_end_time;
  };

  // consensus.cpp
  void enter_term(uint64_t term);
  void become_follower();
  bool is_demoted() const { return context_.now < demotion_end_time_; }
  bool has_live_leader() const;
  void advance_leader();
  // Returns true if it sent a request.
  bool advance_reads();
  void confirm_read(ConfirmedRead read);

  // follower.cpp
  void handle_append(NodeId sender_id, const Message& request);
  // Returns true, and sets `conflict_index_`, if a leader's entry at `position` contradicts a
  // committed one.
  bool detect_conflict(LogPosition position);
  // The same for the discarded entries of a leader that offers a snapshot.
  bool detect_snapshot_conflict(const Message& request);
  bool append_entries(const Message& request);
  void advance_follower();
  Message& add_append_response(NodeId leader_id, uint64_t sequence, uint64_t log_index);

  // election.cpp
  Duration draw_duration(Duration minimum, Duration maximum);
  void reset_election_timer(Duration timeout);
  // Call it after voting in a term, for this replica or another.
  void extend_election_timer();
  // The time until which the election that this replica last took part in may be waiting for disks.
  TimePoint get_election_sync_deadline() const;
  // True if this replica has voted in this term, and the candidate may not have the vote yet.
  bool is_vote_in_transit() const;
  void handle_election_timeout();
  LogPosition get_required_position() const;
  bool can_campaign() const;
  void start_campaign(Role role, ElectionCause cause);
  void request_missing_votes();
  void advance_campaign();
  void handle_pre_vote(NodeId sender_id, const Message& request);
  void handle_vote(NodeId sender_id, const Message& request);
  bool may_support(const Message& request, uint64_t election_term) const;
  void handle_recovery_poll(NodeId sender_id, const Message& request);
  void advance_recovery();

  // takeover.cpp
  bool can_take_over() const { return can_campaign() && !is_demoted() && !is_saturated_; }
  bool is_log_frozen() const { return context_.now < follower_.freeze_end_time; }
  void freeze_log();
  void handle_takeover(NodeId sender_id, const Message& request);
  void handle_nomination();
  void advance_takeover();

  Context context_;
  std::mt19937_64 random_engine_;
  const uint64_t incarnation_;
  Role role_ = Role::kFollower;
  NodeId leader_id_ = 0;
  std::optional<Leader> leader_;
  FollowerState follower_;
  LeaderMonitor leader_monitor_{context_};
  uint64_t conflict_index_ = 0;
  bool needs_snapshot_ = false;
  bool is_saturated_ = false;
  // A saturated leader that is deposed counts as saturated during its demotion, because its load
  // has moved to the successor.
  TimePoint reported_saturation_end_time_;
  bool are_acknowledgements_paused_ = false;

  TimePoint election_time_;
  // When a candidate repeats its requests within its term.
  TimePoint vote_retry_time_;
  // Until then the leader counts as live, and pre-votes and recovery polls are ignored.
  TimePoint leader_expiry_time_;
  TimePoint demotion_end_time_;
  bool has_postponed_election_ = false;
  // Of the last vote or granted pre-vote for an election that has no leader yet.
  TimePoint support_time_;
  // Until then the last durable vote may be on its way to the candidate.
  TimePoint vote_delivery_time_;
  std::deque<TimePoint> write_start_times_;
  Duration last_write_duration_{0};
  ElectionCause election_cause_ = ElectionCause::kTimeout;
  // The connection to the last known leader has closed since its last append.
  bool has_leader_disconnected_ = false;
  int campaign_count_ = 0;
  // The terms in which this replica has voted since it last knew a leader.
  int vote_count_ = 0;
  uint64_t campaign_sequence_;
  std::set<NodeId> supporter_ids_;

  bool is_recovering_;
  RecoveryPoll::Bounds recovery_bounds_;
  std::optional<RecoveryPoll> recovery_poll_;

  // Ids start at a random value, so that a response to an earlier incarnation matches none.
  uint64_t sent_read_id_;
  uint64_t requested_read_id_;
  ConfirmedRead confirmed_read_;
  TimePoint read_retry_time_;
};

}  // namespace quorumfs::raft
