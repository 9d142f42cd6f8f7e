#include "fuse/writes/queued_write_monitor.h"

#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

constexpr Duration kSearchInterval = 150ms;
constexpr Duration kFileStateLifetime = 3s;
// This fraction of a write's timeout covers the variation of its duration.
constexpr int kMarginDivisor = 8;

}  // namespace

QueuedWriteMonitor::RunningWrite::RunningWrite(QueuedWriteMonitor& monitor, InodeId inode_id,
                                               pid_t thread_id)
    : monitor_(monitor), inode_id_(inode_id), start_time_(monitor.runtime_.get_time()) {
  FileState& file = monitor.files_[inode_id];
  if (const auto queue = file.tracker.record_start(thread_id, start_time_, kSearchInterval)) {
    file.is_contended = true;
    // No search ran during the earlier writes, behind which others may have waited too.
    if (!monitor.has_waiters() && queue->start_time < monitor.min_unseen_start_time_) {
      monitor.min_unseen_start_time_ = queue->start_time;
      monitor.previous_holder_id_ = queue->holder_id;
    }
  }
  monitor.waiters_.erase(thread_id);
  if (monitor.tasks_.get_task_count() == 0) monitor.tasks_.spawn(monitor.run_searches());
}

QueuedWriteMonitor::RunningWrite::~RunningWrite() {
  monitor_.files_.at(inode_id_).tracker.record_end(start_time_, monitor_.runtime_.get_time());
}

Task<Result<void>> QueuedWriteMonitor::admit_write(InodeId inode_id, SystemCall call) {
  const auto file = files_.find(inode_id);
  if (file == files_.end() || !call.is_synchronous_write()) co_return Result<void>{};
  const Duration expected_duration = file->second.tracker.get_expected_duration();
  const Duration timeout = context_.client.get_write_timeout();
  const TimePoint min_start_time =
      runtime_.get_time() + expected_duration + timeout / kMarginDivisor - timeout;
  std::vector<BlockedWrite> late_writes;
  for (const auto& [thread_id, waiter] : waiters_) {
    const bool may_be_same_file = waiter.write.inode_id == inode_id || waiter.write.inode_id == 0;
    if (may_be_same_file && waiter.start_time < min_start_time) late_writes.push_back(waiter.write);
  }
  if (late_writes.empty()) co_return Result<void>{};
  // A series of refusals must not end the searches.
  file->second.is_contended = true;
  if (!co_await context_.caller_inspector.has_unfinished_write(call, std::move(late_writes))) {
    co_return Result<void>{};
  }
  waiters_.erase(call.thread_id);
  co_return make_error(ErrorCode::kOverloaded,
                       "the writes that wait for this file in the kernel would exceed "
                       "write_timeout_ms={}, because each takes {} ms",
                       timeout / 1ms, expected_duration / 1ms);
}

std::set<pid_t> QueuedWriteMonitor::collect_session_ids() {
  std::set<InodeId> inode_ids;
  std::set<pid_t> session_ids;
  for (auto& [inode_id, file] : files_) {
    // A search between two writes of the file must find its waiters too, or it loses their ages.
    if (!std::exchange(file.is_contended, false) && !has_waiters()) continue;
    inode_ids.insert(inode_id);
    file.tracker.forget_queue();
    session_ids.insert(get_process_session_id(file.tracker.get_last_thread_id()));
  }
  if (inode_ids.empty()) return {};
  for (const auto& [open_handle, file] : context_.open_files) {
    if (inode_ids.contains(file.node->handle.inode_id))
      session_ids.insert(get_opener_session_id(file));
  }
  return session_ids;
}

// A waiter that the kernel has woken does not sleep, but may still wait for a core. So it stays
// known until its call ends.
Task<void> QueuedWriteMonitor::forget_finished_waiters() {
  std::vector<BlockedWrite> writes;
  for (const auto& [thread_id, waiter] : waiters_) writes.push_back(waiter.write);
  if (writes.empty()) co_return;
  for (const BlockedWrite& write :
       co_await context_.caller_inspector.select_finished_writes(std::move(writes))) {
    waiters_.erase(write.call.thread_id);
  }
}

// It skips the known waiters, because a long queue would otherwise take the time that drains it.
Task<void> QueuedWriteMonitor::find_new_waiters(std::set<pid_t> session_ids, TimePoint search_time,
                                                TimePoint min_start_time) {
  // A session's writes to other file systems must not sustain the searches.
  std::set<InodeId> inode_ids;
  for (const auto& [inode_id, file] : files_) inode_ids.insert(inode_id);
  std::set<pid_t> known_thread_ids;
  for (const auto& [thread_id, waiter] : waiters_) known_thread_ids.insert(thread_id);
  for (const BlockedWrite& write : co_await context_.caller_inspector.list_blocked_writes(
           std::move(session_ids), std::move(inode_ids), std::move(known_thread_ids))) {
    const pid_t thread_id = write.call.thread_id;
    waiters_[thread_id] = {
        write, thread_id == previous_holder_id_ ? search_time - kSearchInterval : min_start_time};
  }
}

Task<void> QueuedWriteMonitor::run_searches() {
  TimePoint search_time = runtime_.get_time();
  while (!files_.empty()) {
    co_await runtime_.sleep_for(kSearchInterval);
    const TimePoint now = runtime_.get_time();
    // A slow search can have missed the calls that began during it.
    const TimePoint min_start_time = std::min(std::exchange(search_time, now),
                                              std::exchange(min_unseen_start_time_, kNoDeadline));
    if (std::set<pid_t> session_ids = collect_session_ids(); !session_ids.empty()) {
      co_await forget_finished_waiters();
      co_await find_new_waiters(std::move(session_ids), now, min_start_time);
    }
    absl::erase_if(files_, [&](const auto& entry) {
      return entry.second.tracker.is_idle_since(now - kFileStateLifetime);
    });
  }
  waiters_.clear();
}

}  // namespace quorumfs
