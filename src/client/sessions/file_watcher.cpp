#include "client/sessions/file_watcher.h"

#include "client/client.h"
#include "protocol/session_methods.h"

namespace quorumfs {
namespace {

// The watches of closed files are removed this often.
constexpr Duration kRemovalInterval = 1s;
constexpr Duration kRegistrationTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;
// For the commit of a record, from when the partition answers a query.
constexpr Duration kRecordTimeout = 7s;

Task<void> set_after_task(Task<void> task, std::shared_ptr<Event> finished) {
  co_await task;
  finished->set();
}

Task<void> wait_for_event(std::shared_ptr<Event> event) { co_await event->wait(); }

}  // namespace

FileWatcher::FileWatcher(Client& client)
    : client_(client),
      runtime_(client.get_runtime()),
      sessions_(client.get_session_set()),
      tasks_(runtime_) {
  sessions_.set_watch_handler(this);
}

void FileWatcher::add_watch(FileHandle handle, std::weak_ptr<Observer> observer, bool reads_ahead) {
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  PartitionState& partition = partitions_[partition_id];
  const auto [position, is_new] = partition.watches.try_emplace(handle);
  Watch& watch = position->second;
  if (is_new || (watch.observer.expired() && !(watch.is_reusable && watch.registered->is_set()))) {
    watch = {.requests_extents = reads_ahead};
    partition.unregistered_handles.insert(handle);
    sessions_.start_update(partition_id);
  }
  watch.observer = std::move(observer);
}

Task<Result<void>> FileWatcher::watch_file(FileHandle handle, std::weak_ptr<Observer> observer,
                                           bool reads_ahead) {
  add_watch(handle, std::move(observer), reads_ahead);
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  const Watch& watch = partitions_.at(partition_id).watches.at(handle);
  const std::shared_ptr<Event> recorded = watch.recorded;
  const std::shared_ptr<Event> registered = watch.registered;
  if (co_await registered->wait(runtime_.get_time() + kRegistrationTimeout)) co_return {};
  if (recorded->is_set()) co_return {};
  Result<FileAttributes> attributes = co_await client_.get_attributes(handle);
  if (is_transient_failure(attributes)) co_return Failure(std::move(attributes.error()));
  if (!co_await recorded->wait(runtime_.get_time() + kRecordTimeout)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "partition {} has not recorded the watch of inode_id={}", partition_id,
                         handle.inode_id);
  }
  co_await registered->wait(runtime_.get_time() + kRegistrationTimeout);
  co_return {};
}

Task<Result<proto::WatchedFileState>> FileWatcher::fetch_file_state(FileHandle handle) {
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  proto::UpdateSessionRequest request;
  *request.add_added_files() = encode_watched_file(handle);
  QFS_CO_ASSIGN_OR_RETURN(const proto::UpdateSessionResponse response,
                          co_await sessions_.send_request(partition_id, request));
  if (!response.states().empty()) co_return response.states(0);
  co_return make_error(ErrorCode::kOverloaded, "partition {} has too many watches", partition_id);
}

bool FileWatcher::has_watches(PartitionId partition_id) const {
  const auto found = partitions_.find(partition_id);
  return found != partitions_.end() && !found->second.watches.empty();
}

// No file can change, so opens need not wait.
void FileWatcher::handle_read_only_partition(PartitionId partition_id) {
  for (const auto& [handle, watch] : partitions_[partition_id].watches) watch.registered->set();
}

void FileWatcher::handle_change(PartitionId partition_id, const proto::WatchNotification& change) {
  PartitionState& partition = partitions_[partition_id];
  Watch& watch = partition.watches[decode_watched_file(change.changed_file())];
  watch.is_reusable = false;
  if (const std::shared_ptr<Observer> observer = watch.observer.lock()) {
    return tasks_.spawn(
        acknowledge_change(observer->handle_change(change), partition_id, change.change_id()));
  }
  // The closed file's watch ends with the acknowledgement.
  partition.removal_time = {};
  sessions_.acknowledge_change(partition_id, change.change_id());
}

Task<void> FileWatcher::acknowledge_change(Task<void> handler, PartitionId partition_id,
                                           uint64_t change_id) {
  co_await handler;
  sessions_.acknowledge_change(partition_id, change_id);
}

bool FileWatcher::collect_updates(PartitionId partition_id, proto::UpdateSessionRequest& request) {
  PartitionState& partition = partitions_.at(partition_id);
  if (runtime_.get_time() >= partition.removal_time) {
    std::erase_if(partition.watches, [&](const auto& entry) {
      if (!entry.second.observer.expired() ||
          std::cmp_equal(request.removed_files_size(), kMaxPageLength)) {
        return false;
      }
      *request.add_removed_files() = encode_watched_file(entry.first);
      partition.unregistered_handles.erase(entry.first);
      return true;
    });
    if (std::cmp_less(request.removed_files_size(), kMaxPageLength)) {
      partition.removal_time = runtime_.get_time() + kRemovalInterval;
    }
    partition.is_refused = false;
  }
  absl::btree_set<FileHandle>& handles = partition.unregistered_handles;
  while (!partition.is_refused && !handles.empty() &&
         std::cmp_less(request.added_files_size(), kMaxPageLength)) {
    const FileHandle handle = handles.extract(handles.begin()).value();
    proto::WatchedFile& file = *request.add_added_files() = encode_watched_file(handle);
    file.set_requests_extents(std::exchange(partition.watches[handle].requests_extents, false));
  }
  if (handles.empty()) request.set_watch_count(partition.watches.size());
  return !request.added_files().empty() || !request.removed_files().empty();
}

void FileWatcher::handle_lost_watches(PartitionId partition_id,
                                      const proto::UpdateSessionRequest& request) {
  absl::btree_set<FileHandle> added_handles;
  for (const proto::WatchedFile& file : request.added_files()) {
    added_handles.insert(decode_watched_file(file));
  }
  PartitionState& partition = partitions_[partition_id];
  for (auto& [handle, watch] : partition.watches) {
    if (added_handles.contains(handle)) continue;
    watch.is_reusable = false;
    partition.unregistered_handles.insert(handle);
  }
}

void FileWatcher::handle_response(PartitionId partition_id,
                                  const proto::UpdateSessionRequest& request,
                                  const proto::UpdateSessionResponse& response) {
  PartitionState& partition = partitions_[partition_id];
  std::vector<Registration> registrations;
  for (int index = 0; index < request.added_files_size(); ++index) {
    const FileHandle handle = decode_watched_file(request.added_files(index));
    if (index >= response.states_size()) {
      partition.is_refused = true;
      partition.unregistered_handles.insert(handle);
    }
    // The next request also registers a later observer.
    if (partition.unregistered_handles.contains(handle)) continue;
    const Watch& watch = partition.watches[handle];
    if (const std::shared_ptr<Observer> observer = watch.observer.lock()) {
      const auto& extents = response.states(index).extents();
      client_.read_extents_ahead({extents.begin(), extents.end()});
      const auto handled = std::make_shared<Event>();
      tasks_.spawn(set_after_task(observer->handle_registration(response.states(index)), handled));
      registrations.push_back({handled, watch.recorded, watch.registered});
    }
  }
  if (registrations.empty()) return;
  tasks_.spawn(finish_registrations(partition_id, response.status().registration_id(),
                                    response.record_sequence(), std::move(registrations)));
}

// The commit is awaited by a separate request, so that it delays no acknowledgement.
Task<void> FileWatcher::finish_registrations(PartitionId partition_id, uint64_t registration_id,
                                             uint64_t record_sequence,
                                             std::vector<Registration> registrations) {
  proto::UpdateSessionRequest request;
  request.set_awaited_record_sequence(record_sequence);
  while (record_sequence != 0) {
    const auto response = co_await sessions_.send_request(partition_id, request);
    if (response && response->status().registration_id() == registration_id) break;
    // The files are registered again.
    if (response || sessions_.get_registration_id(partition_id) != registration_id) co_return;
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
  for (const auto& [handled, recorded, registered] : registrations) {
    recorded->set();
    tasks_.spawn(set_after_task(wait_for_event(handled), registered));
  }
}

}  // namespace quorumfs
