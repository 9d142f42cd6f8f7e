#include "raft/durable_state.h"

namespace quorumfs::raft {
namespace {
// A write ends with the entry that reaches this size.
constexpr uint64_t kMaxWriteBytes = 1 << 20;
}  // namespace

Result<DurableState> DurableState::from_proto(const proto::RaftState& state) {
  DurableState result(
      Log({state.base_term(), state.base_index()}, state.base_membership(), state.term_starts()));
  result.commit_index_ = state.base_index();
  proto::RaftWrite write;
  write.set_term(state.term());
  write.set_voted_for(state.voted_for());
  write.set_commit_index(state.commit_index());
  write.set_first_index(state.base_index() + 1);
  write.set_entries(state.entries());
  QFS_RETURN_IF_ERROR(result.replay_write(write));
  return result;
}

proto::RaftState DurableState::to_proto(uint64_t base_index) const {
  proto::RaftState state;
  state.set_term(term_);
  state.set_voted_for(voted_for_);
  state.set_commit_index(commit_index_);
  state.set_base_index(base_index);
  state.set_base_term(log_.get_term(base_index));
  *state.mutable_base_membership() = log_.get_memberships_from(base_index).front();
  *state.mutable_term_starts() = log_.get_term_starts(base_index);
  log_.encode_entries(base_index + 1, UINT64_MAX, *state.mutable_entries());
  return state;
}

Result<void> DurableState::replay_write(const proto::RaftWrite& write) {
  QFS_ASSIGN_OR_RETURN(std::vector<LogEntry> entries, decode_entries(write.entries()));
  if (write.first_index() > log_.get_last_index() + 1) {
    return make_error(ErrorCode::kCorruption, "log write at first_index={} after last_index={}",
                      write.first_index(), log_.get_last_index());
  }
  term_ = write.term();
  voted_for_ = write.voted_for();
  // The state may have been saved with entries that were written only later.
  uint64_t index = write.first_index();
  for (LogEntry& entry : entries) {
    if (index > commit_index_ && !log_.contains({entry.term, index})) {
      log_.truncate(index);
      log_.append(std::move(entry));
    }
    ++index;
  }
  advance_commit_index(std::min(write.commit_index(), log_.get_last_index()));
  written_index_ = durable_index_ = log_.get_last_index();
  written_commit_index_ = commit_index_;
  return {};
}

void DurableState::set_vote(uint64_t term, NodeId voted_for) {
  term_ = term;
  voted_for_ = voted_for;
  ++vote_version_;
}

uint64_t DurableState::append(LogEntry entry) {
  log_.append(std::move(entry));
  return log_.get_last_index();
}

void DurableState::truncate(uint64_t first_index) {
  QFS_CHECK(first_index > commit_index_);
  log_.truncate(first_index);
  limit_written_index(first_index - 1);
}

void DurableState::limit_written_index(uint64_t index) {
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
  for (OutstandingWrite& write : outstanding_writes_) {
    write.last_index = std::min(write.last_index, index);
  }
}

void DurableState::discard_prefix(uint64_t index) {
  QFS_CHECK(index <= commit_index_);
  log_.discard_prefix(std::min(index, written_index_));
}

void DurableState::reset_log(LogPosition base, Membership membership,
                             const Log::TermStarts& term_starts) {
  limit_written_index(commit_index_);
  log_ = Log(base, std::move(membership), term_starts);
  commit_index_ = written_index_ = base.index;
  // Forces a write, whose completion marks the new base as durable.
  ++vote_version_;
}

std::optional<proto::RaftWrite> DurableState::take_write() {
  const bool has_entries = written_index_ < log_.get_last_index();
  // Otherwise a restart would also have to poll the previous membership.
  const bool commits_membership = written_commit_index_ < log_.get_membership_index() &&
                                  log_.get_membership_index() <= commit_index_;
  if (!has_entries && !commits_membership && written_vote_version_ == vote_version_)
    return std::nullopt;
  proto::RaftWrite write;
  write.set_term(term_);
  write.set_voted_for(voted_for_);
  if (has_entries) {
    write.set_first_index(written_index_ + 1);
    written_index_ =
        log_.encode_entries(written_index_ + 1, kMaxWriteBytes, *write.mutable_entries());
  }
  written_commit_index_ = std::min(commit_index_, written_index_);
  write.set_commit_index(written_commit_index_);
  written_vote_version_ = vote_version_;
  outstanding_writes_.push_back({vote_version_, written_index_});
  return write;
}

void DurableState::complete_write() {
  QFS_CHECK(!outstanding_writes_.empty());
  durable_vote_version_ = outstanding_writes_.front().vote_version;
  durable_index_ = outstanding_writes_.front().last_index;
  outstanding_writes_.pop_front();
}

}  // namespace quorumfs::raft
