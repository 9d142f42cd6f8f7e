#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>
#include <vector>

#include "raft/context.h"
#include "raft/delay_detector.h"
#include "raft/response_timer.h"
#include "raft/round_scheduler.h"

namespace quorumfs::raft {

// A read barrier: every entry that was committed before read `read_id` began is at or below
// `index`.
struct ConfirmedRead {
  uint64_t read_id = 0;
  uint64_t index = 0;
};

// The state of a replica for one term as leader: replication, commitment, read barriers and
// leadership transfer.
class Leader {
 public:
  // Appends the term's first entry.
  explicit Leader(Context& context);

  // Returns the entry's index. Requires !is_transferring().
  uint64_t append_command(Buffer command);
  // Appends a membership in which `node_id` has `role`. Returns false, and does nothing, during a
  // transfer or another change, for the leader itself, and for the promotion of a node that is not
  // a healthy learner.
  bool change_membership(NodeId node_id, MemberRole role);
  // Stops accepting entries and makes `target_id` campaign. Abandoned after an election timeout.
  // Returns false unless `target_id` is in get_transfer_targets() and no transfer is recent.
  bool start_transfer(NodeId target_id);

  void set_saturated(bool is_saturated) { is_saturated_ = is_saturated; }
  // Reports how many groups the node of a follower leads. Those with fewer are preferred as
  // successors and as targets of transfers.
  void set_led_group_count(NodeId node_id, uint32_t group_count);
  void handle_append_response(NodeId sender_id, const Message& response);
  // `requester_id` may be the leader itself; see get_confirmed_read().
  void add_read(NodeId requester_id, uint64_t read_id);
  // Handles timers, advances the commit index and queues messages.
  void advance();
  TimePoint get_next_deadline() const;

  ConfirmedRead get_confirmed_read() const { return confirmed_read_; }
  uint64_t get_first_index() const { return first_index_; }
  // Every member has the entries up to this index.
  uint64_t get_replicated_index() const { return replicated_index_; }
  // The same for the members that respond or are catching up.
  uint64_t get_catch_up_index() const { return catch_up_index_; }
  bool is_transferring() const { return transfer_target_id_ != 0; }
  // False once a quorum has been silent for an election timeout.
  bool has_quorum() const { return has_quorum_; }
  // True if this replica's disk is slow and another one is likely to do better.
  bool has_slow_disk() const;
  // True if so many voters are demoted or saturated that another leader would be no faster.
  bool is_group_slow() const { return count_slow_voters() >= kSlowVoterLimit; }
  // Returns the voters, this one included, that respond and keep up.
  std::vector<NodeId> get_healthy_voters() const;
  // Returns for how long the member has not answered this leader, or 0 for any other node.
  Duration get_silent_time(NodeId node_id) const;
  // The sequence of the next appends.
  uint64_t get_next_sequence() const { return sequence_ + 1; }
  // Returns the recovered members, this one included, that hold the entries up to `index` durably,
  // have answered the appends with `sequence`, and still respond.
  std::vector<NodeId> get_confirmed_members(uint64_t index, uint64_t sequence) const;
  // Returns the healthy voters that are willing to lead, best first.
  std::vector<NodeId> get_transfer_targets() const;
  // Returns those of them that are not saturated, and respond about as fast as most followers.
  std::vector<NodeId> get_fast_transfer_targets() const;

 private:
  struct Follower {
    NodeId node_id = 0;
    bool is_voter = false;
    // Gets entries and read rounds without delay.
    bool is_eager = true;
    // From 1 for the successors, which are always eager.
    uint32_t successor_rank = 0;
    int64_t led_group_count = 0;
    bool is_demoted = false;
    bool is_saturated = false;
    bool is_recovering = false;
    bool needs_message = false;
    // It has needed a snapshot, and has not been sent the end of the log since.
    bool is_catching_up = false;
    uint64_t incarnation = 0;
    uint64_t match_index = 0;
    uint64_t next_index = 0;
    // The last index of each unacknowledged batch.
    absl::InlinedVector<uint64_t, 4> batches_in_flight;
    uint64_t acknowledged_sequence = 0;
    // Responses up to these sequences predate the last restart or rejection.
    uint64_t restart_sequence = 0;
    uint64_t rejection_sequence = 0;
    // The entry whose commitment ends the follower's recovery, or 0.
    uint64_t recovery_index = 0;
    // The commit index when `lagging_time` was last reset.
    uint64_t expected_index = 0;
    TimePoint last_send_time;
    // Its clock at the last response, less this replica's at the arrival.
    std::optional<Duration> clock_offset;
    ResponseTimer response_timer;
    // At the last heartbeat, like `peak_round_trip_`.
    Duration peak_response_time{0};
    // Counted in heartbeat intervals, so that a pause of the leader does not add to them.
    Duration silent_time{0};
    Duration lagging_time{0};

    bool is_in_quorums() const { return is_voter && !is_recovering; }
  };
  struct PendingRead {
    NodeId requester_id;
    uint64_t read_id;
    // Confirmed once a quorum has acknowledged this sequence.
    uint64_t sequence;
  };
  // Entries and reads that also go to the lazy followers if they lack a quorum at `lazy_send_time`.
  struct Round {
    uint64_t last_index;
    uint64_t read_sequence;
    TimePoint lazy_send_time;
  };

  uint64_t append_entry(EntryKind kind, Buffer data);
  void update_followers();
  Follower* find_follower(NodeId node_id);
  bool is_healthy(const Follower& follower) const;
  // Returns the healthy followers that are demoted or saturated, plus `saturated_count`, up to
  // kSlowVoterLimit. One pause demotes a leader, so demotions complete the limit only in a
  // majority.
  uint32_t count_slow_voters(uint32_t saturated_count = 0) const;
  Duration compute_voter_median(Duration (ResponseTimer::*get_time)(TimePoint) const) const;
  // Returns the response time above which a follower is slow compared with the others.
  Duration get_max_response_time() const;
  bool is_steady(const Follower& follower) const;
  bool is_fast_candidate(const Follower& follower, Duration max_response_time) const;
  // Returns the highest value that a quorum has reached, given the leader's own.
  uint64_t get_quorum_value(uint64_t Follower::* member, uint64_t own_value) const;
  void schedule_heartbeat();

  void handle_heartbeat_timer();
  void select_successors();
  void select_eager_followers();
  void advance_commit_index();
  void confirm_reads();
  bool is_round_complete(const Round& round) const;
  TimePoint get_lazy_send_time() const;
  void send_messages();
  bool can_send_entries(const Follower& follower) const;
  void send_append(Follower& follower, bool includes_entries, bool needs_response);

  Context& context_;
  const Log& log_;
  // Ordered by select_eager_followers(), best first.
  std::vector<Follower> followers_;
  uint64_t first_index_ = 0;
  uint64_t replicated_index_ = 0;
  uint64_t catch_up_index_ = 0;
  // Carried by appends; incremented for each set of them.
  uint64_t sequence_ = 0;
  bool has_quorum_ = true;

  std::deque<PendingRead> pending_reads_;
  uint64_t read_round_sequence_ = 0;
  ConfirmedRead confirmed_read_;

  bool is_saturated_ = false;
  TimePoint activity_end_time_;
  Duration peak_round_trip_{0};
  TimePoint heartbeat_time_;
  RoundScheduler rounds_;
  std::optional<Round> watched_round_;

  NodeId transfer_target_id_ = 0;
  TimePoint transfer_deadline_ = TimePoint::min();
  DelayDetector round_trip_sampler_;
  DelayDetector disk_delay_;
};

}  // namespace quorumfs::raft
