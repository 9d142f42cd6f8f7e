#pragma once

#include <deque>
#include <optional>

#include "proto/raft.pb.h"
#include "raft/log.h"

namespace quorumfs::raft {

// The term, vote and log of a replica. Tracks which changes have been handed to the disk and which
// are durable.
class DurableState {
 public:
  // Errors: kCorruption.
  static Result<DurableState> from_proto(const proto::RaftState& state);
  // The result's log starts after `base_index`, which is within the log and committed.
  proto::RaftState to_proto(uint64_t base_index) const;
  // Repeats a write during recovery from the disk.
  // Errors: kCorruption if `write` does not continue this state.
  Result<void> replay_write(const proto::RaftWrite& write);

  uint64_t get_term() const { return term_; }
  NodeId get_voted_for() const { return voted_for_; }
  const Log& get_log() const { return log_; }
  uint64_t get_commit_index() const { return commit_index_; }
  uint64_t get_durable_index() const { return durable_index_; }
  bool is_vote_durable() const { return durable_vote_version_ == vote_version_; }

  void set_vote(uint64_t term, NodeId voted_for);
  // The commit index is saved with the next write. It causes one only if it commits a membership.
  void advance_commit_index(uint64_t index) { commit_index_ = std::max(commit_index_, index); }
  // Returns the entry's index.
  uint64_t append(LogEntry entry);
  void truncate(uint64_t first_index);
  // Discards entries up to `index`, except those that take_write() has not returned yet.
  void discard_prefix(uint64_t index);
  void discard_term_starts(uint64_t replicated_index) {
    log_.discard_term_starts(replicated_index);
  }
  // Replaces the log. The owner must make to_proto() durable before it next calls take_write().
  void reset_log(LogPosition base, Membership membership, const Log::TermStarts& term_starts = {});

  // Returns the changes since the last call, if there are any.
  std::optional<proto::RaftWrite> take_write();
  // Reports that the oldest outstanding write is durable.
  void complete_write();

 private:
  struct OutstandingWrite {
    uint64_t vote_version;
    uint64_t last_index;
  };

  explicit DurableState(Log log) : log_(std::move(log)) {}
  void limit_written_index(uint64_t index);

  uint64_t term_ = 0;
  NodeId voted_for_ = 0;
  Log log_;
  uint64_t commit_index_ = 0;

  uint64_t vote_version_ = 0;
  uint64_t written_vote_version_ = 0;
  uint64_t durable_vote_version_ = 0;
  uint64_t written_index_ = 0;
  uint64_t written_commit_index_ = 0;
  uint64_t durable_index_ = 0;
  std::deque<OutstandingWrite> outstanding_writes_;
};

}  // namespace quorumfs::raft
