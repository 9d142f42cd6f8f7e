// The part of RaftReplica that serves proposals and read barriers.
#include <absl/cleanup/cleanup.h>

#include "replication/lineage.h"
#include "replication/raft_replica.h"

namespace quorumfs {
namespace {

// Covers an election. The caller then tries another replica, in case this one is cut off.
constexpr Duration kMaxLeaderWait = 500ms;
constexpr Duration kMaxReadWait = 2s;
constexpr Duration kMaxPause = 500ms;
// How long a forwarded request still waits for a leader that has been replaced.
constexpr Duration kForwardingGracePeriod = 10ms;
constexpr uint64_t kMaxPendingProposalBytes = 4 * kMaxCommandBytes;
constexpr uint32_t kMaxWaitingBackgroundProposals = 256;

Result<void> check_command_size(size_t size) {
  if (size <= kMaxCommandBytes) return {};
  return make_error(ErrorCode::kTooLarge, "command of {} bytes exceeds the limit of {}", size,
                    kMaxCommandBytes);
}

}  // namespace

Failure RaftReplica::make_unavailable_error() const {
  return make_error(ErrorCode::kUnavailable, "group_id={}: node_id={:016x} {}", get_group_id(),
                    environment_.node_id,
                    is_stopped() ? "has stopped its replica" : "reaches no leader with a quorum");
}

bool RaftReplica::is_suspended() const {
  return get_group_id() != kControllerGroupId &&
         environment_.cluster_view.get_map()->are_partitions_suspended();
}

Result<void> RaftReplica::check_not_suspended() const {
  if (!is_suspended()) return {};
  return make_error(ErrorCode::kUnavailable, "group_id={} is suspended for a metadata restore",
                    get_group_id());
}

bool RaftReplica::is_writable() const {
  return !is_suspended() && !is_awaiting_voters(get_group_id(), descriptor_.lineage(),
                                                consensus_.get_log().get_membership());
}

Result<void> RaftReplica::check_writable() const {
  if (is_writable()) return {};
  QFS_RETURN_IF_ERROR(check_not_suspended());
  return make_error(ErrorCode::kUnavailable,
                    "partition {} is read-only after a restore or recovery, until it has {} voters",
                    get_group_id(), kMinWritableVoterCount);
}

// Leaves time for the refusal to reach the caller, so that it knows that nothing was applied.
Deadline RaftReplica::get_leader_wait_deadline(Deadline deadline) const {
  const TimePoint now = runtime_.get_time();
  return now + std::min(kMaxLeaderWait, (deadline - now) / 2);
}

Task<Result<NodeId>> RaftReplica::wait_for_leader(Deadline deadline) {
  const Deadline wait_deadline = get_leader_wait_deadline(deadline);
  while (!is_stopped()) {
    const NodeId leader_id = get_leader_id();
    const bool is_ready = leader_id != environment_.node_id || is_leader() || !is_writable();
    if (leader_id != 0 && is_ready) co_return leader_id;
    if (!co_await leader_changed_.wait(wait_deadline)) break;
  }
  co_return make_unavailable_error();
}

Task<std::optional<Leadership>> RaftReplica::wait_for_later_leader(Leadership known_leadership,
                                                                   Deadline deadline) {
  const auto has_wait_ended = [&] {
    return is_stopped() ||
           (get_leader_id() != 0 && get_leadership().is_later_than(known_leadership));
  };
  co_await leader_changed_.wait_until(has_wait_ended, deadline);
  if (is_stopped() || get_leader_id() == 0) co_return std::nullopt;
  co_return get_leadership();
}

bool RaftReplica::is_overloaded() const {
  const raft::Log& log = consensus_.get_log();
  const uint64_t max_count = environment_.options.max_pending_proposals;
  // The leader does not wait for its own disk, so that has a larger limit of its own.
  const uint64_t durable_index = consensus_.get_state().get_durable_index();
  return log.get_last_index() - applied_index_ >= max_count ||
         log.get_bytes_after(applied_index_) >= kMaxPendingProposalBytes ||
         log.get_bytes_after(durable_index) >= 4 * kMaxPendingProposalBytes;
}

Task<Result<std::string>> RaftReplica::propose(std::string command, Deadline deadline,
                                               Priority priority) {
  QFS_CO_RETURN_IF_ERROR(check_command_size(command.size()));
  const bool is_background = priority == Priority::kBackground;
  background_proposal_count_ += is_background;
  const absl::Cleanup end_proposal = [&] { background_proposal_count_ -= is_background; };
  std::optional<Semaphore::Permit> background_slot;
  if (is_background && background_proposal_count_ <= kMaxWaitingBackgroundProposals) {
    background_slot = co_await background_slots_.acquire(1, get_leader_wait_deadline(deadline));
  }
  std::optional<Semaphore::Permit> slot = proposal_slots_.try_acquire();
  if (!slot) slot = co_await proposal_slots_.acquire(1, get_leader_wait_deadline(deadline));
  while (!is_stopped() && consensus_.get_leader() != nullptr) {
    const bool is_paused = runtime_.get_time() < pause_end_time_;
    if (!is_paused && !consensus_.get_leader()->is_transferring()) break;
    const Deadline wait_deadline = get_leader_wait_deadline(deadline);
    if (is_paused && pause_end_time_ <= wait_deadline) {
      co_await leader_changed_.wait(pause_end_time_);
    } else if (!co_await leader_changed_.wait(wait_deadline)) {
      co_return make_unavailable_error();
    }
  }
  QFS_CO_RETURN_IF_ERROR(check_writable());
  if (is_stopped() || consensus_.get_leader() == nullptr) {
    co_return make_error(ErrorCode::kNotLeader, "node_id={:016x} does not lead group_id={}",
                         environment_.node_id, get_group_id());
  }
  if (!slot || (is_background && !background_slot) || is_overloaded() ||
      runtime_.get_time() >= deadline) {
    runtime_.get_metrics()
        .get_counter("raft_refused_proposals_total", "Proposals refused because of overload")
        .Increment();
    co_return make_error(ErrorCode::kOverloaded, "group_id={} has {} unapplied entries",
                         get_group_id(), consensus_.get_log().get_last_index() - applied_index_);
  }

  PendingProposal proposal;
  proposal.position = {get_term(),
                       update_consensus().get_leader()->append_command(Buffer::copy_from(command))};
  pending_proposals_.push_back(proposal);
  proposal_counter_.Increment();
  co_await proposal.completed.wait(deadline);
  if (proposal.result) co_return std::move(*proposal.result);
  co_return make_error(ErrorCode::kOutcomeUnknown,
                       "group_id={}: log_index={} was not committed before the deadline",
                       get_group_id(), proposal.position.index);
}

void RaftReplica::complete_proposal(Result<std::string> result) {
  PendingProposal& proposal = pending_proposals_.front();
  pending_proposals_.pop_front();
  proposal.result = std::move(result);
  proposal.completed.notify_one();
}

void RaftReplica::abandon_proposals(std::string_view reason) {
  while (!pending_proposals_.empty()) {
    complete_proposal(
        make_error(ErrorCode::kOutcomeUnknown, "group_id={}: {}", get_group_id(), reason));
  }
}

Task<void> RaftReplica::run_until_leader_changes(Task<void> call) {
  Event has_ended;
  const auto run_call = [&]() -> Task<void> {
    co_await call;
    has_ended.set();
  };
  // Ends once a later term has a leader, so that a retry can succeed.
  const auto watch_leader = [&, term = get_term()]() -> Task<void> {
    while (!is_stopped() && (get_term() == term || get_leader_id() == 0)) {
      co_await leader_changed_.wait();
    }
    co_await runtime_.sleep_for(kForwardingGracePeriod);
    has_ended.set();
  };
  TaskScope scope(runtime_);
  scope.spawn(run_call());
  scope.spawn(watch_leader());
  co_await has_ended.wait();
}

Task<Result<proto::PauseProposalsResponse>> RaftReplica::pause_proposals(Duration duration,
                                                                         Deadline deadline) {
  if (duration > kMaxPause) {
    co_return make_error(ErrorCode::kInvalidArgument, "duration_ms={} exceeds the limit of {}",
                         duration / 1ms, kMaxPause / 1ms);
  }
  if (duration > 0s) {
    pause_end_time_ = runtime_.get_time() + duration;
    const uint64_t last_index = consensus_.get_log().get_last_index();
    QFS_CO_RETURN_IF_ERROR(co_await wait_until_applied(last_index, pause_end_time_));
  } else {
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_read_barrier(deadline));
    pause_end_time_ = {};
    leader_changed_.notify_all();
  }
  proto::PauseProposalsResponse response;
  response.set_last_index(consensus_.get_commit_index());
  co_return response;
}

Task<Result<void>> RaftReplica::wait_for_read_barrier(Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(check_not_suspended());
  QFS_CO_RETURN_IF_ERROR(co_await wait_for_read_index(deadline));
  // A write then waits for the cache misses of at most one query.
  while (&Runtime::get_current() == &strand_ && strand_.has_waiting_items()) {
    if (runtime_.get_time() >= deadline) co_return make_unavailable_error();
    co_await runtime_.yield();
  }
  co_return Result<void>();
}

Task<Result<void>> RaftReplica::wait_for_read_index(Deadline deadline) {
  if (is_stopped()) co_return make_unavailable_error();
  // Bounds the wait of a caller without a deadline, and the number of waiters.
  deadline = std::min(deadline, runtime_.get_time() + kMaxReadWait);
  const uint64_t read_id = update_consensus().request_read();
  while (!is_stopped() && consensus_.get_confirmed_read().read_id < read_id) {
    if (!co_await read_progressed_.wait(deadline)) co_return make_unavailable_error();
  }
  co_return co_await wait_until_applied(consensus_.get_confirmed_read().index, deadline);
}

Task<Result<void>> RaftReplica::wait_until_applied(uint64_t index, Deadline deadline) {
  while (!is_stopped() && applied_index_ < index) {
    if (!co_await read_progressed_.wait(deadline)) co_return make_unavailable_error();
  }
  if (is_stopped()) co_return make_unavailable_error();
  co_return Result<void>();
}

}  // namespace quorumfs
