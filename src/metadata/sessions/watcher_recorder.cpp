#include "metadata/sessions/watcher_recorder.h"

#include <algorithm>

#include "io/runtime/task_scope.h"
#include "metadata/proposal.h"

namespace quorumfs {
namespace {

constexpr size_t kBatchLength = 1024;
constexpr Duration kPopularityInterval = 5s;
// A client's watches are listed once it has added none for one to two of these intervals.
constexpr Duration kListingInterval = 1s;
constexpr Duration kProposalTimeout = 5s;
constexpr Duration kRetryDelay = 20ms;

bool includes_client(const WatcherIds& watcher_ids, uint64_t client_id) {
  return std::ranges::binary_search(watcher_ids, kAnyWatcherId) ||
         std::ranges::binary_search(watcher_ids, client_id);
}

}  // namespace

WatcherRecorder::WatcherRecorder(Replica& replica, const Partition& partition,
                                 const ClientSessionTable& sessions, ListWatchers list_watchers)
    : replica_(replica),
      runtime_(replica.get_runtime()),
      partition_(partition),
      sessions_(sessions),
      list_watchers_(std::move(list_watchers)),
      lineage_(replica.get_status().lineage()) {
  for (const auto& [key, client_ids] : get_table().get_records()) {
    if (!is_client_record_key(key)) break;
    awaited_client_ids_.insert(key.generation);
    if (client_ids.front() == kAnyWatcherId) awaited_unlisted_ids_.insert(key.generation);
  }
}

void WatcherRecorder::end_registration_period() {
  has_period_ended_ = true;
  awaited_client_ids_ = registering_client_ids_;
  absl::erase_if(awaited_unlisted_ids_,
                 [this](uint64_t client_id) { return !awaited_client_ids_.contains(client_id); });
  if (awaited_client_ids_.empty()) registration_ended_.set();
}

void WatcherRecorder::start_registration(uint64_t client_id) {
  if (has_period_ended_) return;
  if (!are_records_complete(partition_.get_tables(), lineage_)) {
    awaited_client_ids_.insert(client_id);
    awaited_unlisted_ids_.insert(client_id);
  }
  if (awaited_client_ids_.contains(client_id)) registering_client_ids_.insert(client_id);
}

void WatcherRecorder::finish_registration(uint64_t client_id) {
  awaited_client_ids_.erase(client_id);
  awaited_unlisted_ids_.erase(client_id);
  registering_client_ids_.erase(client_id);
  if (has_period_ended_ && awaited_client_ids_.empty()) registration_ended_.set();
}

std::vector<uint64_t> WatcherRecorder::list_registering_clients(FileHandle handle) const {
  std::vector<uint64_t> client_ids;
  for (const uint64_t client_id : registering_client_ids_) {
    if (awaited_unlisted_ids_.contains(client_id) ||
        includes_client(get_table().get_watcher_ids(handle), client_id)) {
      client_ids.push_back(client_id);
    }
  }
  return client_ids;
}

Task<void> WatcherRecorder::run_background_work() {
  TaskScope tasks(runtime_);
  tasks.spawn(record_idle_clients());
  tasks.spawn(remove_obsolete_records());
  if (!are_records_complete(partition_.get_tables(), lineage_)) tasks.spawn(complete_records());
  while (true) {
    co_await file_queued_.wait_until([this] { return !queued_handles_.empty(); });
    co_await commit_batch();
    co_await runtime_.yield();
  }
}

uint64_t WatcherRecorder::add_watcher(FileHandle handle, uint64_t client_id) {
  absl::btree_set<uint64_t>& recent_ids = recent_watcher_ids_[handle];
  if (recent_ids.size() <= kMaxNamedWatcherCount) recent_ids.insert(client_id);
  if (recent_ids.size() > kMaxNamedWatcherCount) popular_handles_.insert(handle);
  watching_client_ids_.insert(client_id);
  const FileHandle client_key = make_client_record_key(client_id);
  if (is_recorded(handle, client_id)) {
    return is_recorded(client_key, client_id) ? 0 : enqueue_record(client_key);
  }
  const bool is_unlisted = is_recorded(client_key, kAnyWatcherId);
  if (!is_unlisted && !unlisted_watch_times_.contains(client_id) &&
      unlisted_watch_times_.size() >= kMaxUnlistedClientCount) {
    enqueue_record(client_key);
    return enqueue_record(handle);
  }
  unlisted_watch_times_[client_id] = runtime_.get_time();
  if (popular_handles_.contains(handle)) enqueue_record(handle);
  return is_unlisted ? 0 : enqueue_record(client_key);
}

bool WatcherRecorder::is_recorded(FileHandle key, uint64_t client_id) const {
  const auto proposed = proposed_records_.find(key);
  return includes_client(get_table().get_watcher_ids(key), client_id) &&
         (proposed == proposed_records_.end() || includes_client(proposed->second, client_id));
}

void WatcherRecorder::remove_watcher(FileHandle handle) {
  if (!popular_handles_.contains(handle)) enqueue_record(handle);
}

void WatcherRecorder::remove_client(uint64_t client_id) {
  finish_registration(client_id);
  unlisted_watch_times_.erase(client_id);
  if (watching_client_ids_.erase(client_id) > 0) enqueue_record(make_client_record_key(client_id));
}

std::shared_ptr<Event> WatcherRecorder::find_pending_batch(uint64_t sequence) const {
  return sequence > recorded_sequence_ && sequence <= last_sequence_ ? batch_finished_ : nullptr;
}

bool WatcherRecorder::may_lack_watches(FileHandle handle, uint64_t writer_id) const {
  if (has_period_ended_) return false;
  const auto is_absent = [&](uint64_t client_id) {
    return client_id != writer_id && !registering_client_ids_.contains(client_id);
  };
  const auto has_other_client = [&](const absl::btree_set<uint64_t>& client_ids) {
    return std::ranges::any_of(client_ids, is_absent);
  };
  const auto is_awaited = [&](uint64_t client_id) {
    return client_id == kAnyWatcherId
               ? has_other_client(awaited_client_ids_)
               : is_absent(client_id) && awaited_client_ids_.contains(client_id);
  };
  return !are_records_complete(partition_.get_tables(), lineage_) ||
         has_other_client(awaited_unlisted_ids_) ||
         std::ranges::any_of(get_table().get_watcher_ids(handle), is_awaited);
}

WatcherIds WatcherRecorder::compute_client_record(uint64_t client_id) const {
  if (awaited_unlisted_ids_.contains(client_id) || unlisted_watch_times_.contains(client_id)) {
    return {kAnyWatcherId};
  }
  if (awaited_client_ids_.contains(client_id) || watching_client_ids_.contains(client_id)) {
    return {client_id};
  }
  return {};
}

WatcherIds WatcherRecorder::compute_record(FileHandle handle) const {
  if (is_client_record_key(handle)) return compute_client_record(handle.generation);
  if (popular_handles_.contains(handle)) return {kAnyWatcherId};
  WatcherIds awaited_ids = get_table().get_watcher_ids(handle);
  std::erase_if(awaited_ids, [&](uint64_t client_id) {
    return client_id == kAnyWatcherId ? awaited_client_ids_.empty()
                                      : !awaited_client_ids_.contains(client_id);
  });
  WatcherIds client_ids;
  std::ranges::set_union(list_watchers_(handle), awaited_ids, std::back_inserter(client_ids));
  if (client_ids.size() > kMaxNamedWatcherCount || includes_client(client_ids, kAnyWatcherId)) {
    return {kAnyWatcherId};
  }
  return client_ids;
}

uint64_t WatcherRecorder::enqueue_record(FileHandle handle) {
  queued_handles_.push_back(handle);
  file_queued_.notify_all();
  return ++last_sequence_;
}

Task<void> WatcherRecorder::commit_batch() {
  const size_t file_count = std::min(queued_handles_.size(), kBatchLength);
  proto::PartitionCommand command;
  for (size_t index = 0; index < file_count; ++index, queued_handles_.pop_front()) {
    const FileHandle handle = queued_handles_.front();
    const WatcherIds client_ids = compute_record(handle);
    if (!is_client_record_key(handle) && includes_client(client_ids, kAnyWatcherId)) {
      popular_handles_.insert(handle);
    }
    if (client_ids == get_table().get_watcher_ids(handle) ||
        !proposed_records_.emplace(handle, client_ids).second) {
      continue;
    }
    proto::WatcherRecord& record = *command.mutable_update_watcher_records()->add_records();
    record.set_inode_id(handle.inode_id);
    record.set_generation(handle.generation);
    record.mutable_client_ids()->Add(client_ids.begin(), client_ids.end());
  }
  if (!proposed_records_.empty()) co_await commit_command(std::move(command));
  proposed_records_.clear();
  recorded_sequence_ += file_count;
  std::exchange(batch_finished_, std::make_shared<Event>())->set();
}

// A failed proposal can still be applied, so only a success makes the records known again.
Task<void> WatcherRecorder::commit_command(proto::PartitionCommand command) {
  while (!co_await propose_command(replica_, command, runtime_.get_time() + kProposalTimeout)) {
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
}

Task<void> WatcherRecorder::wait_for_queued_records() {
  const uint64_t sequence = last_sequence_;
  while (const auto batch = find_pending_batch(sequence)) co_await batch->wait();
}

Task<void> WatcherRecorder::record_idle_clients() {
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    co_await runtime_.sleep_for(kListingInterval);
    for (const auto& [client_id, watch_time] : unlisted_watch_times_) {
      if (watch_time >= start_time) continue;
      for (const FileHandle handle : sessions_.find_session(client_id)->watched_files) {
        if (!is_recorded(handle, client_id)) enqueue_record(handle);
      }
    }
    co_await wait_for_queued_records();
    std::erase_if(unlisted_watch_times_, [&](const auto& entry) {
      if (entry.second >= start_time) return false;
      enqueue_record(make_client_record_key(entry.first));
      return true;
    });
  }
}

Task<void> WatcherRecorder::complete_records() {
  co_await registration_ended_.wait();
  co_await wait_for_queued_records();
  proto::PartitionCommand command;
  command.mutable_update_watcher_records()->set_completed_lineage(lineage_);
  co_await commit_command(command);
}

Task<void> WatcherRecorder::remove_obsolete_records() {
  co_await registration_ended_.wait();
  FileHandle handle;
  for (size_t record_count = 1;; ++record_count) {
    const auto record = get_table().get_records().upper_bound(handle);
    if (record == get_table().get_records().end()) break;
    handle = record->first;
    enqueue_record(handle);
    // A registration then waits for at most one batch of these files.
    if (record_count % kBatchLength == 0) co_await std::shared_ptr(batch_finished_)->wait();
  }
  while (true) {
    co_await runtime_.sleep_for(kPopularityInterval);
    absl::erase_if(popular_handles_, [this](FileHandle popular_handle) {
      if (recent_watcher_ids_[popular_handle].size() > kMaxNamedWatcherCount ||
          list_watchers_(popular_handle).size() > kMaxNamedWatcherCount) {
        return false;
      }
      enqueue_record(popular_handle);
      return true;
    });
    recent_watcher_ids_.clear();
  }
}

}  // namespace quorumfs
