// The part of RaftReplica that applies committed entries to the state machine.
#include "io/runtime/deferred_notifications.h"
#include "replication/raft_replica.h"

namespace quorumfs {
namespace {

// Entries that no proposal waits for are applied in slices, which bound the time for which that
// blocks the event loop. A slice grows with the backlog, because a busy loop has few iterations.
constexpr uint64_t kMinApplySliceLength = 256;
constexpr uint64_t kMaxApplySliceLength = 2048;
constexpr uint64_t kApplySliceBacklogDivisor = 4;
// A follower without readers applies once this many entries, or this much time, have accumulated.
constexpr uint64_t kLazyApplyEntryCount = 64;
constexpr Duration kLazyApplyDelay = 20ms;
// Applying pauses at this multiple of write_buffer_bytes, until the store has caught up.
constexpr uint64_t kWriteBufferLimitFactor = 16;
// With more unapplied committed entries, a follower acknowledges no further ones. That bounds its
// log, which every descriptor contains.
constexpr uint64_t kMaxApplyBacklog = 2 * kApplySliceBacklogDivisor * kMaxApplySliceLength;
// Applying this many entries costs ten times as much as the hand-off to a thread.
constexpr uint64_t kMinThreadedEntryCount = 64;
constexpr uint64_t kMaxPrefetchDistance = 1024;

}  // namespace

void RaftReplica::run_disk_read(absl::FunctionRef<void()> read) {
  record_cache_misses(1);
  const auto& map = environment_.cluster_view.get_map();
  if (pinned_maps_.empty() || pinned_maps_.back() != map) pinned_maps_.push_back(map);
  if (!strand_.block_on_task(environment_.storage.get_disk().run_urgent_read(read))) read();
}

void RaftReplica::record_cache_misses(uint64_t miss_count) {
  if (miss_count == 0) return;
  runtime_.get_metrics()
      .get_counter("raft_disk_reads_total", "Cache misses that blocked a replica")
      .Increment(static_cast<double>(miss_count));
  cache_miss_rate_.record_misses(miss_count, runtime_.get_time());
}

std::shared_ptr<Event> RaftReplica::start_prefetch(PrefetchFunction function) {
  auto finished =
      environment_.prefetcher.start_prefetch(descriptor_.data_id(), std::move(function));
  if (finished) cache_miss_rate_.record_misses(1, runtime_.get_time());
  return finished;
}

// A leader has prefetched for the requests that became its entries.
void RaftReplica::prefetch_entries() {
  if (is_leader() || !has_frequent_cache_misses()) return;
  const StateMachine::CommandPrefetcher prefetch_command = state_machine_->get_command_prefetcher();
  if (prefetch_command == nullptr) return;
  const raft::Log& log = consensus_.get_log();
  const uint64_t last_index = std::min(log.get_last_index(), applied_index_ + kMaxPrefetchDistance);
  prefetched_index_ = std::max(prefetched_index_, applied_index_);
  while (prefetched_index_ < last_index) {
    const raft::LogEntry& entry = log.get_entry(++prefetched_index_);
    if (entry.kind != raft::EntryKind::kCommand) continue;
    start_prefetch([prefetch_command, command = entry.data](const PrefetchReader& reader) {
      prefetch_command(command.get_view(), reader);
    });
  }
}

bool RaftReplica::is_write_buffer_full() const {
  return store_.get_buffered_bytes() >=
         kWriteBufferLimitFactor * environment_.options.write_buffer_bytes;
}

bool RaftReplica::is_apply_backlog_full() const {
  return consensus_.get_commit_index() - applied_index_ > kMaxApplyBacklog;
}

// A leader applies on the event loop, so that a write waits for no other thread.
bool RaftReplica::can_apply_on_thread() const {
  return environment_.apply_threads.has_threads() && consensus_.get_leader() == nullptr &&
         !is_leader() && pending_proposals_.empty() && state_machine_->is_apply_isolated();
}

void RaftReplica::schedule_apply() {
  const uint64_t backlog = consensus_.get_commit_index() - applied_index_;
  if (backlog == 0 || apply_callback_.is_scheduled()) return;
  const TimePoint now = runtime_.get_time();
  if (consensus_.get_leader() != nullptr || !pending_proposals_.empty() ||
      applied_index_ < consensus_.get_confirmed_read().index) {
    strand_.run_work_item(apply_callback_);
  } else if (backlog >= kLazyApplyEntryCount || now - last_apply_time_ >= kLazyApplyDelay) {
    // A timer, so that acknowledgements and journal writes leave first.
    runtime_.schedule_at(apply_callback_, now);
  }
}

// Accepted proposals are never deferred: the loop would accept new ones faster than it ends them.
uint64_t RaftReplica::get_apply_limit() const {
  const uint64_t commit_index = consensus_.get_commit_index();
  if (!pending_proposals_.empty()) return commit_index;
  const uint64_t slice_length =
      std::clamp((commit_index - applied_index_) / kApplySliceBacklogDivisor, kMinApplySliceLength,
                 kMaxApplySliceLength);
  return std::min(commit_index, applied_index_ + slice_length);
}

void RaftReplica::apply_entries() {
  const uint64_t write_buffer_bytes = environment_.options.write_buffer_bytes;
  const uint64_t last_index = get_apply_limit();
  const bool was_paused = is_write_buffer_full();
  if (last_index - applied_index_ >= kMinThreadedEntryCount && !was_paused && !is_stopped() &&
      can_apply_on_thread()) {
    apply_entries_on_thread(last_index);
  }
  while (applied_index_ < last_index && !is_stopped() && !is_write_buffer_full()) {
    apply_entry(applied_index_ + 1);
    ++applied_index_;
  }
  if (is_stopped()) return;
  if (!was_paused) last_apply_time_ = runtime_.get_time();
  read_progressed_.notify_all();
  if (applied_index_ == last_index && last_index < consensus_.get_commit_index()) {
    runtime_.schedule_at(apply_callback_, last_apply_time_);
  }
  if (store_.get_buffered_bytes() >= write_buffer_bytes && !is_flushing_write_buffer_) {
    is_flushing_write_buffer_ = true;
    state_tasks_.spawn(flush_write_buffer());
  }
  if (consensus_.get_leader() != nullptr && !is_leader()) update_consensus();
}

// The strand is blocked meanwhile, as in a cache miss, so the thread has the state machine and the
// store to itself. The loop keeps the consensus, and so the thread gets a copy of the entries.
void RaftReplica::apply_entries_on_thread(uint64_t last_index) {
  std::vector<raft::LogEntry> entries;
  entries.reserve(last_index - applied_index_);
  for (uint64_t index = applied_index_ + 1; index <= last_index; ++index) {
    entries.push_back(consensus_.get_log().get_entry(index));
  }
  uint64_t index = applied_index_;
  const auto apply_commands = [&] {
    for (const raft::LogEntry& entry : entries) {
      if (store_.has_failed() || is_write_buffer_full()) return;
      ++index;
      if (entry.kind != raft::EntryKind::kCommand) continue;
      state_machine_->apply_command(entry.data.get_view(), {index, /*is_result_needed=*/false});
    }
  };
  // The node's StallDetector must see a read that hangs.
  Disk::Operation operation(environment_.storage.get_disk());
  DeferredNotifications notifications;
  store_.begin_isolation();
  strand_.block_on_task(environment_.apply_threads.run_on_thread(
      [&] { notifications.run_function(apply_commands); }));
  runtime_.get_metrics()
      .get_counter("raft_threaded_entries_total",
                   "Entries that were applied outside the event loop")
      .Increment(static_cast<double>(index - applied_index_));
  applied_index_ = index;
  notifications.deliver_notifications();
  record_cache_misses(store_.end_isolation());
}

void RaftReplica::apply_entry(uint64_t index) {
  const raft::LogEntry entry = consensus_.get_log().get_entry(index);
  const raft::LogPosition position{entry.term, index};
  // Terms never decrease along the log, so these proposals can no longer be committed.
  while (!pending_proposals_.empty() && pending_proposals_.front().position < position) {
    complete_proposal(make_error(ErrorCode::kUnavailable,
                                 "group_id={}: a new leader discarded the command",
                                 get_group_id()));
  }
  if (entry.kind != raft::EntryKind::kCommand) return;
  const auto is_result_needed = [&] {
    return !pending_proposals_.empty() && pending_proposals_.front().position == position;
  };
  std::string result =
      state_machine_->apply_command(entry.data.get_view(), {index, is_result_needed()});
  if (is_result_needed() && !is_stopped()) complete_proposal(std::move(result));
}

}  // namespace quorumfs
