#include "metadata/sessions/watcher_recorder.h"

#include <algorithm>

#include "io/runtime/task_scope.h"
#include "metadata/proposal.h"

namespace quorumfs {
namespace {

constexpr size_t kBatchLength = 1024;
constexpr Duration kPopularityInterval = 5s;
constexpr Duration kProposalTimeout = 5s;
constexpr Duration kRetryDelay = 20ms;

bool includes_client(const WatcherIds& watcher_ids, uint64_t client_id) {
  return std::ranges::binary_search(watcher_ids, kAnyWatcherId) ||
         std::ranges::binary_search(watcher_ids, client_id);
}

}  // namespace

WatcherRecorder::WatcherRecorder(Replica& replica, const Partition& partition,
                                 ListWatchers list_watchers)
    : replica_(replica),
      runtime_(replica.get_runtime()),
      partition_(partition),
      list_watchers_(std::move(list_watchers)),
      lineage_(replica.get_status().lineage()) {}

Task<void> WatcherRecorder::run_background_work() {
  TaskScope tasks(runtime_);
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
  const auto proposed = proposed_records_.find(handle);
  const bool is_recorded =
      includes_client(get_table().get_watcher_ids(handle), client_id) &&
      (proposed == proposed_records_.end() || includes_client(proposed->second, client_id));
  return is_recorded ? 0 : enqueue_file(handle);
}

void WatcherRecorder::remove_watcher(FileHandle handle, uint64_t client_id) {
  if (!registration_ended_.is_set()) removed_watches_.emplace(handle, client_id);
  if (!popular_handles_.contains(handle)) enqueue_file(handle);
}

std::shared_ptr<Event> WatcherRecorder::find_pending_batch(uint64_t sequence) const {
  return sequence > recorded_sequence_ && sequence <= last_sequence_ ? batch_finished_ : nullptr;
}

bool WatcherRecorder::may_lack_watches(FileHandle handle, uint64_t writer_id) const {
  if (!are_records_complete(partition_.get_tables(), lineage_))
    return !registration_ended_.is_set();
  return std::ranges::any_of(list_unregistered_watchers(handle),
                             [&](uint64_t client_id) { return client_id != writer_id; });
}

WatcherIds WatcherRecorder::list_unregistered_watchers(FileHandle handle) const {
  if (registration_ended_.is_set()) return {};
  WatcherIds client_ids = get_table().get_watcher_ids(handle);
  const WatcherIds registered_ids = list_watchers_(handle);
  std::erase_if(client_ids, [&](uint64_t client_id) {
    return std::ranges::binary_search(registered_ids, client_id) ||
           removed_watches_.contains({handle, client_id});
  });
  return client_ids;
}

WatcherIds WatcherRecorder::compute_record(FileHandle handle) const {
  if (popular_handles_.contains(handle)) return {kAnyWatcherId};
  WatcherIds client_ids;
  std::ranges::merge(list_watchers_(handle), list_unregistered_watchers(handle),
                     std::back_inserter(client_ids));
  if (client_ids.size() > kMaxNamedWatcherCount || includes_client(client_ids, kAnyWatcherId)) {
    return {kAnyWatcherId};
  }
  return client_ids;
}

uint64_t WatcherRecorder::enqueue_file(FileHandle handle) {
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
    if (includes_client(client_ids, kAnyWatcherId)) popular_handles_.insert(handle);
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

Task<void> WatcherRecorder::complete_records() {
  co_await registration_ended_.wait();
  const uint64_t sequence = last_sequence_;
  while (const auto batch = find_pending_batch(sequence)) co_await batch->wait();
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
    enqueue_file(handle);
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
      enqueue_file(popular_handle);
      return true;
    });
    recent_watcher_ids_.clear();
  }
}

}  // namespace quorumfs
