#include "client/file_watcher.h"

#include "client/client.h"
#include "protocol/file_watch_methods.h"

namespace quorumfs {
namespace {

// The watches of closed files are removed this often.
constexpr Duration kRemovalInterval = 1s;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;
// For the commit of a record, from when the partition answers a query.
constexpr Duration kRecordTimeout = 7s;
// Well below metadata.watch_timeout_ms, for which a new leader waits for registrations.
constexpr Duration kLeaderCheckInterval = 50ms;

Task<void> set_after_task(Task<void> task, std::shared_ptr<Event> finished) {
  co_await task;
  finished->set();
}

Task<void> wait_for_event(std::shared_ptr<Event> event) { co_await event->wait(); }

}  // namespace

FileWatcher::FileWatcher(Client& client)
    : client_(client),
      rpc_client_(client.get_rpc_client()),
      runtime_(client.get_runtime()),
      session_(client.get_metadata_session()),
      subscription_(rpc_client_.subscribe_to_notifications(
          kNotifyWatcher, std::bind_front(&FileWatcher::handle_notification, this))),
      tasks_(runtime_) {}

Task<Result<void>> FileWatcher::watch_file(FileHandle handle, std::weak_ptr<Observer> observer) {
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  PartitionState& partition = partitions_[partition_id];
  const auto [position, is_new] = partition.watches.try_emplace(handle);
  Watch& watch = position->second;
  if (is_new || (watch.observer.expired() && !(watch.is_reusable && watch.registered->is_set()))) {
    watch = {};
    partition.unregistered_handles.insert(handle);
    start_updates(partition_id);
  }
  watch.observer = std::move(observer);
  const std::shared_ptr<Event> recorded = watch.recorded;
  const std::shared_ptr<Event> registered = watch.registered;
  if (co_await registered->wait(runtime_.get_time() + kRequestTimeout)) co_return {};
  if (recorded->is_set()) co_return {};
  Result<FileAttributes> attributes = co_await client_.get_attributes(handle);
  if (is_transient_failure(attributes)) co_return Failure(std::move(attributes.error()));
  if (!co_await recorded->wait(runtime_.get_time() + kRecordTimeout)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "partition {} has not recorded the watch of inode_id={}", partition_id,
                         handle.inode_id);
  }
  co_await registered->wait(runtime_.get_time() + kRequestTimeout);
  co_return {};
}

Task<Result<proto::WatchedFileState>> FileWatcher::fetch_file_state(FileHandle handle) {
  proto::UpdateWatchesRequest request;
  request.set_client_id(session_.get_client_id());
  *request.add_added_files() = encode_watched_file(handle);
  QFS_CO_ASSIGN_OR_RETURN(const proto::UpdateWatchesResponse response,
                          co_await send_request(get_inode_partition(handle.inode_id), request));
  co_return response.states(0);
}

Task<Result<proto::UpdateWatchesResponse>> FileWatcher::send_request(
    PartitionId partition_id, const proto::UpdateWatchesRequest& request) {
  Result<proto::UpdateWatchesResponse> response = co_await session_.send_renewal(
      partition_id, kUpdateWatches, request, runtime_.get_time() + kRequestTimeout,
      // Its latency must not count as that of a commit.
      {.is_long_running = true});
  if (!response) co_return response;
  // The partition is read-only, so opens need not wait.
  if (response->session_id() == 0) {
    for (const auto& [handle, watch] : partitions_[partition_id].watches) watch.registered->set();
    co_await runtime_.sleep_for(kLeaderCheckInterval);
    co_return make_error(ErrorCode::kUnavailable, "partition {} is read-only", partition_id);
  }
  if (response->states_size() != request.added_files_size()) {
    co_return make_error(ErrorCode::kUnavailable, "the response has {} states for {} added_files",
                         response->states_size(), request.added_files_size());
  }
  PartitionState& partition = partitions_[partition_id];
  for (const uint64_t change_id : request.acknowledged_change_ids()) {
    partition.received_change_ids.erase(change_id);
  }
  for (const auto& notification : response->notifications()) handle_notification(notification);
  partition.is_relayed = response->is_relayed();
  if (partition.is_relayed && !std::exchange(partition.is_polling, true)) {
    tasks_.spawn(poll_notifications(partition_id));
  }
  co_return response;
}

Task<void> FileWatcher::poll_notifications(PartitionId partition_id) {
  PartitionState& partition = partitions_.at(partition_id);
  proto::UpdateWatchesRequest request;
  request.set_client_id(session_.get_client_id());
  request.set_awaits_notification(true);
  while (partition.is_relayed && !partition.watches.empty()) {
    const auto response = co_await send_request(partition_id, request);
    if (response && response->session_id() == partition.session_id) continue;
    partition.renewal_time = {};
    partition.has_work.notify_all();
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
  partition.is_polling = false;
}

void FileWatcher::handle_notification(const proto::WatchNotification& notification) {
  const PartitionId partition_id = notification.partition_id();
  PartitionState& partition = partitions_[partition_id];
  if (!notification.has_changed_file()) {
    partition.renewal_time = {};
    return partition.has_work.notify_all();
  }
  if (!partition.received_change_ids.insert(notification.change_id()).second) return;
  if (const auto watch = partition.watches.find(decode_watched_file(notification.changed_file()));
      watch != partition.watches.end()) {
    watch->second.is_reusable = false;
    if (const std::shared_ptr<Observer> observer = watch->second.observer.lock()) {
      return tasks_.spawn(acknowledge_change(observer->handle_change(notification), partition_id,
                                             notification.change_id()));
    }
  }
  // The closed file's watch ends with the acknowledgement.
  partition.watches[decode_watched_file(notification.changed_file())];
  partition.removal_time = {};
  add_acknowledgement(partition_id, notification.change_id());
}

Task<void> FileWatcher::acknowledge_change(Task<void> handler, PartitionId partition_id,
                                           uint64_t change_id) {
  co_await handler;
  add_acknowledgement(partition_id, change_id);
}

void FileWatcher::add_acknowledgement(PartitionId partition_id, uint64_t change_id) {
  partitions_.at(partition_id).handled_change_ids.push_back(change_id);
  start_updates(partition_id);
}

void FileWatcher::start_updates(PartitionId partition_id) {
  PartitionState& partition = partitions_.at(partition_id);
  partition.has_work.notify_all();
  if (!std::exchange(partition.is_running, true)) tasks_.spawn(send_updates(partition_id));
}

Task<void> FileWatcher::send_updates(PartitionId partition_id) {
  PartitionState& partition = partitions_.at(partition_id);
  while (!partition.watches.empty() || !partition.handled_change_ids.empty()) {
    session_.monitor_leader(partition_id);
    proto::UpdateWatchesRequest request = collect_updates(partition);
    const TimePoint now = runtime_.get_time();
    if (request.ByteSizeLong() == 0 && now < partition.renewal_time &&
        session_.find_connected_leader(partition_id, rpc_client_) == partition.leader_id) {
      // The tasks of all partitions wake at the same time.
      co_await partition.has_work.wait(now + kLeaderCheckInterval -
                                       now.time_since_epoch() % kLeaderCheckInterval);
      continue;
    }
    request.set_client_id(session_.get_client_id());
    partition.renewal_time = runtime_.get_time() + kWatchRenewalInterval;
    while (true) {
      const Result<proto::UpdateWatchesResponse> response =
          co_await send_request(partition_id, request);
      if (response) {
        partition.leader_id = session_.find_connected_leader(partition_id, rpc_client_);
        record_response(partition_id, request, *response);
        break;
      }
      co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
    }
  }
  partition.is_running = false;
}

proto::UpdateWatchesRequest FileWatcher::collect_updates(PartitionState& partition) const {
  proto::UpdateWatchesRequest request;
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
  }
  absl::btree_set<FileHandle>& handles = partition.unregistered_handles;
  while (!handles.empty() && std::cmp_less(request.added_files_size(), kMaxPageLength)) {
    *request.add_added_files() = encode_watched_file(handles.extract(handles.begin()).value());
  }
  for (const uint64_t change_id : std::exchange(partition.handled_change_ids, {})) {
    request.add_acknowledged_change_ids(change_id);
  }
  return request;
}

// The commit is awaited by a separate request, so that it delays no acknowledgement.
Task<void> FileWatcher::finish_registrations(PartitionId partition_id, uint64_t session_id,
                                             uint64_t record_sequence,
                                             std::vector<Registration> registrations) {
  PartitionState& partition = partitions_.at(partition_id);
  proto::UpdateWatchesRequest request;
  request.set_client_id(session_.get_client_id());
  request.set_awaited_record_sequence(record_sequence);
  while (record_sequence != 0) {
    const auto response = co_await send_request(partition_id, request);
    if (response && response->session_id() == session_id) break;
    if (response || partition.session_id != session_id) {
      // send_updates() registers the files in the new session.
      partition.renewal_time = {};
      co_return partition.has_work.notify_all();
    }
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
  for (const auto& [handled, recorded, registered] : registrations) {
    recorded->set();
    tasks_.spawn(set_after_task(wait_for_event(handled), registered));
  }
}

void FileWatcher::record_response(PartitionId partition_id,
                                  const proto::UpdateWatchesRequest& request,
                                  const proto::UpdateWatchesResponse& response) {
  PartitionState& partition = partitions_.at(partition_id);
  absl::btree_set<FileHandle> added_handles;
  std::vector<Registration> registrations;
  for (int index = 0; index < request.added_files_size(); ++index) {
    const FileHandle handle = decode_watched_file(request.added_files(index));
    // The next request registers a later observer.
    if (partition.unregistered_handles.contains(handle)) continue;
    added_handles.insert(handle);
    const Watch& watch = partition.watches.at(handle);
    if (const std::shared_ptr<Observer> observer = watch.observer.lock()) {
      const auto handled = std::make_shared<Event>();
      tasks_.spawn(set_after_task(observer->handle_registration(response.states(index)), handled));
      registrations.push_back({handled, watch.recorded, watch.registered});
    }
  }
  if (!registrations.empty()) {
    tasks_.spawn(finish_registrations(partition_id, response.session_id(),
                                      response.record_sequence(), std::move(registrations)));
  }
  if (std::exchange(partition.session_id, response.session_id()) == response.session_id()) return;
  for (auto& [handle, watch] : partition.watches) {
    if (added_handles.contains(handle)) continue;
    watch.is_reusable = false;
    partition.unregistered_handles.insert(handle);
  }
}

}  // namespace quorumfs
