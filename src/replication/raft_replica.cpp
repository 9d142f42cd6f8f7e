// The part of RaftReplica that drives the consensus.
#include "replication/raft_replica.h"

#include "common/log.h"
#include "io/runtime/admission_queue.h"

namespace quorumfs {
namespace {

// Bounds the time for which freeing entries blocks the event loop.
constexpr uint64_t kMaxDiscardedEntryCount = 16384;
// Saturated voters keep their leader, because an election under load only adds to it.
constexpr Duration kSaturationPeriod = 2s;
// Indexed by raft::ElectionCause.
constexpr std::array<const char*, raft::kElectionCauseCount> kElectionCauseNames = {
    "timeout", "disconnection", "takeover", "transfer"};

raft::Options get_raft_options(const ReplicationOptions& options, GroupId group_id) {
  raft::Options result = options;
  // No write waits for the controller, so a stable leader is worth more than a fast failover.
  if (group_id == kControllerGroupId && result.takeover_timeout > 0s) {
    result.takeover_timeout = result.election_timeout;
  }
  return result;
}

std::string_view get_role_name(const raft::Consensus& consensus, NodeId node_id) {
  if (consensus.get_role() == raft::Role::kLeader) return "leader";
  if (consensus.get_role() != raft::Role::kFollower) return "candidate";
  if (consensus.is_recovering()) return "recovering";
  return raft::is_voter(consensus.get_log().get_membership(), node_id) ? "follower" : "learner";
}

// Returns true if `consensus` follows a leader whose connection is open.
bool check_leader_connection(raft::Consensus& consensus, const MessageBatcher& batcher) {
  if (consensus.get_leader() != nullptr || consensus.get_leader_id() == 0) return false;
  if (batcher.is_connected(consensus.get_leader_id())) return true;
  consensus.handle_leader_disconnection();
  return false;
}

}  // namespace

RaftReplica::RaftReplica(ReplicaEnvironment& environment, StoredReplica stored,
                         raft::StartMode mode)
    : environment_(environment),
      runtime_(environment.runtime),
      descriptor_(std::move(stored.descriptor)),
      consensus_(environment.node_id, get_raft_options(environment.options, descriptor_.group_id()),
                 std::move(stored.raft_state), mode, runtime_.get_random(), runtime_.get_time()),
      store_(environment.storage, descriptor_.data_id(),
             std::bind_front(&RaftReplica::run_disk_read, this)),
      applied_index_(descriptor_.applied().last_index()),
      write_number_(descriptor_.write_number()),
      background_slots_(environment.options.max_background_proposals),
      proposal_counter_(runtime_.get_metrics().get_counter(
          "raft_proposals_total", "Commands that this node appended as a leader")),
      leadership_counter_(runtime_.get_metrics().get_counter(
          "raft_leaderships_total", "Terms in which a replica of this node became leader")) {
  for (size_t i = 0; i < election_counters_.size(); ++i) {
    election_counters_[i] = &runtime_.get_metrics().get_counter(
        "raft_elections_total", "Elections that a replica of this node won",
        {{"cause", kElectionCauseNames[i]}});
  }
  // Replayed journal records are not in the stored descriptor yet.
  descriptor_.clear_write_number();
  strand_.bind_work_item(apply_callback_);
  journal_task_.spawn(complete_journal_writes());
}

RaftReplica::~RaftReplica() {
  stop();
  strand_.finish_blocked_item();
  environment_.catch_up_log_bytes -= catch_up_log_bytes_;
  state_machine_.reset();
  for (const uint64_t data_id : erased_data_ids_) environment_.storage.erase_data(data_id);
}

void RaftReplica::resume() {
  state_machine_ = environment_.state_machine_factory(*this);
  update_consensus();
}

void RaftReplica::initialize(std::string_view initial_command) {
  is_descriptor_durable_ = false;
  state_tasks_.spawn_immediately(create_initial_state(std::string(initial_command)));
}

void RaftReplica::stop() {
  is_stopped_ = true;
  if (!strand_.is_blocked()) cancel_tasks();
  if (is_leader()) environment_.batcher.adjust_leader_count(-1);
  leadership_term_ = 0;
  abandon_proposals("the replica stopped");
  leader_changed_.notify_all();
  read_progressed_.notify_all();
  descriptor_persisted_.notify_all();
}

void RaftReplica::cancel_tasks() {
  leader_tasks_.cancel_all();
  state_tasks_.cancel_all();
  journal_task_.cancel_all();
}

// No other item of the strand may see a leadership that has ended.
void RaftReplica::handle_strand_unblocked() {
  pinned_maps_.clear();
  if (!is_stopped_) return update_leadership();
  cancel_tasks();
  read_progressed_.notify_all();
}

Task<void> RaftReplica::wait_until_unblocked() {
  while (strand_.is_blocked()) co_await read_progressed_.wait();
}

raft::Consensus& RaftReplica::update_consensus() {
  consensus_.set_time(runtime_.get_time());
  runtime_.schedule_when_idle(advance_callback_);
  return consensus_;
}

void RaftReplica::handle_message(NodeId sender_id, const proto::RaftMessage& message) {
  if (is_stopped()) return;
  update_consensus();
  if (message.type() == proto::RAFT_PRE_VOTE)
    check_leader_connection(consensus_, environment_.batcher);
  consensus_.handle_message(sender_id, message);
}

void RaftReplica::advance() {
  if (is_stopped()) return;
  consensus_.set_time(runtime_.get_time());
  const TimePoint backlog_time = std::max(runtime_.get_request_queue().get_last_long_backlog_time(),
                                          runtime_.get_input_queue().get_last_long_backlog_time());
  consensus_.set_saturated(runtime_.get_time() < backlog_time + kSaturationPeriod);
  consensus_.set_acknowledgements_paused(is_apply_backlog_full());
  // The store accepts no write while its file system is full, although the journal does.
  const bool is_apply_stalled = is_write_buffer_full() && runtime_.get_time() - last_apply_time_ >=
                                                              environment_.options.election_timeout;
  if (is_stalled() || is_apply_stalled) {
    consensus_.demote_until(runtime_.get_time() + environment_.options.demotion_period);
  }
  const bool has_leader_connection = check_leader_connection(consensus_, environment_.batcher);
  consensus_.advance();
  if (consensus_.get_leader() == nullptr) {
    commit_time_estimator_ = {};
  } else {
    commit_time_estimator_.record_indexes(
        consensus_.get_commit_index(), consensus_.get_log().get_last_index(), runtime_.get_time());
  }
  write_journal();
  send_messages();
  const uint64_t read_id = consensus_.get_confirmed_read().read_id;
  if (std::exchange(announced_read_id_, read_id) != read_id) read_progressed_.notify_all();
  prefetch_entries();
  schedule_apply();
  discard_applied_entries();
  update_leadership();
  if (consensus_.needs_snapshot() && !is_fetching_snapshot_ && is_descriptor_durable_) {
    is_fetching_snapshot_ = true;
    state_tasks_.spawn(replace_state_from_leader());
  }
  TimePoint deadline = consensus_.get_next_deadline();
  // The next heartbeat normally precedes this check.
  if (const Duration interval = environment_.options.get_disconnection_timeout();
      has_leader_connection && interval > 0s) {
    deadline = std::min(deadline, runtime_.get_time() + interval);
  }
  if (!timer_.is_scheduled() || deadline != timer_.get_due_time()) {
    runtime_.schedule_at(timer_, deadline);
  }
}

TimePoint RaftReplica::estimate_commit_time() const {
  const TimePoint now = runtime_.get_time();
  const TimePoint commit_time = commit_time_estimator_.estimate_commit_time(now);
  const raft::Leader* leader = consensus_.get_leader();
  if (leader == nullptr || !environment_.slow_journals.has_slow_peer()) return commit_time;
  const raft::Membership& membership = consensus_.get_log().get_membership();
  std::vector<NodeId> responsive_ids;
  for (const NodeId node_id : membership.voter_ids()) {
    if (leader->get_silent_time(node_id) <= environment_.options.election_timeout)
      responsive_ids.push_back(node_id);
  }
  return std::max(commit_time, environment_.slow_journals.estimate_quorum_time(
                                   responsive_ids, raft::get_quorum_size(membership), now));
}

void RaftReplica::send_messages() {
  consensus_.take_messages(outgoing_messages_);
  // Until then, a restart would forget even the lineage.
  if (is_descriptor_durable_) {
    for (auto& [destination, message] : outgoing_messages_) {
      message.set_group_id(get_group_id());
      message.set_lineage(descriptor_.lineage());
      environment_.batcher.send_message(destination, std::move(message));
    }
  }
  outgoing_messages_.clear();
}

void RaftReplica::discard_applied_entries() {
  const raft::Log& log = consensus_.get_log();
  const ReplicationOptions& options = environment_.options;
  environment_.catch_up_log_bytes -= catch_up_log_bytes_;
  const uint64_t available_bytes =
      options.max_catch_up_log_bytes -
      std::min(options.max_catch_up_log_bytes, environment_.catch_up_log_bytes);
  const uint64_t unneeded_index =
      std::clamp(consensus_.get_catch_up_index(),
                 log.find_suffix_start(options.retained_log_bytes + available_bytes),
                 log.find_suffix_start(options.retained_log_bytes));
  consensus_.discard_log_prefix(
      std::min({std::max(consensus_.get_replicated_index(), unneeded_index), applied_index_,
                log.get_base().index + kMaxDiscardedEntryCount}));
  const uint64_t log_bytes = log.get_bytes_after(log.get_base().index);
  catch_up_log_bytes_ = log_bytes - std::min(log_bytes, options.retained_log_bytes);
  environment_.catch_up_log_bytes += catch_up_log_bytes_;
}

void RaftReplica::update_leadership() {
  const raft::Leader* leader = consensus_.get_leader();
  const std::tuple current_leader(get_term(), get_leader_id(),
                                  leader != nullptr && leader->is_transferring());
  if (current_leader != announced_leader_) {
    announced_leader_ = current_leader;
    leader_changed_.notify_all();
  }
  if (strand_.is_blocked()) return;
  if (is_leader() && (leader == nullptr || leadership_term_ != get_term() || !is_writable())) {
    QFS_LOG_INFO("group_id={}: no longer the leader of term={}", get_group_id(), leadership_term_);
    leadership_term_ = 0;
    environment_.batcher.adjust_leader_count(-1);
    leader_tasks_.cancel_all();
    state_machine_->handle_leadership_lost();
  }
  if (!is_leader() && leader != nullptr && applied_index_ >= leader->get_first_index() &&
      !is_stopped() && is_writable()) {
    const auto cause_index = static_cast<size_t>(consensus_.get_election_cause());
    QFS_LOG_INFO("group_id={}: the leader of term={} after a {}", get_group_id(), get_term(),
                 kElectionCauseNames[cause_index]);
    leadership_term_ = get_term();
    environment_.batcher.adjust_leader_count(1);
    leadership_counter_.Increment();
    election_counters_[cause_index]->Increment();
    const WorkSourceGuard source_guard(WorkSource::kOther);
    state_machine_->handle_leadership_gained();
    for (const auto& task : environment_.leader_tasks) leader_tasks_.spawn(task(*this));
    leader_changed_.notify_all();
  }
}

proto::ReplicaStatus RaftReplica::get_status() const {
  const raft::Log& log = consensus_.get_log();
  proto::ReplicaStatus status;
  status.set_group_id(get_group_id());
  status.set_lineage(descriptor_.lineage());
  status.set_term(get_term());
  status.set_last_index(log.get_last_index());
  status.set_last_term(log.get_last_position().term);
  status.set_commit_index(consensus_.get_commit_index());
  status.set_applied_index(applied_index_);
  *status.mutable_membership() = log.get_membership();
  for (const raft::Membership& membership : log.get_memberships_from(status.commit_index())) {
    status.set_cold_start_voter_count(
        std::max<uint32_t>(status.cold_start_voter_count(),
                           raft::get_cold_start_voter_count(membership.voter_ids_size())));
  }
  status.set_conflict_index(consensus_.get_conflict_index());
  if (descriptor_.has_superseded())
    *status.mutable_superseded() = descriptor_.superseded().status();
  if (is_stopped()) {
    status.set_role("stopped");
    return status;
  }
  status.set_role(std::string(get_role_name(consensus_, environment_.node_id)));
  status.set_leader_id(get_leader_id());
  if (const raft::Leader* leader = consensus_.get_leader()) {
    for (const NodeId node_id : leader->get_healthy_voters()) status.add_healthy_voter_ids(node_id);
  }
  return status;
}

}  // namespace quorumfs
