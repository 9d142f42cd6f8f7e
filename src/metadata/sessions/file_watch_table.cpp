#include "metadata/sessions/file_watch_table.h"

#include "metadata/options.h"
#include "metadata/queries/partition_queries.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxWatchCount = 1 << 22;
// A kernel computes the size after its append from the size before it, which misses the appends of
// other clients that are committed first. This covers the time for which an append can be buffered.
constexpr Duration kAppendOverlapPeriod = 15s;
// No writer is answered before its watchers have had this long, or the whole timeout.
constexpr Duration kMinWatcherWait = MetadataOptions().watch_timeout;
constexpr uint64_t kMaxReadAheadFileSize = 64 << 10;
constexpr int kMaxReadAheadExtentCount = 16;
constexpr Duration kTimeoutStep = 25ms;
// Followers take over from a leader whose event loop answers their pings late.
constexpr size_t kNotificationsPerIteration = 8;
// On a busy loop, the batches grow so that all notifications of a change leave within this time.
constexpr Duration kMaxNotificationDuration = 150ms;
// What remains of that for the watchers that the relays have missed.
constexpr Duration kMinNotificationDuration = 100ms;
// Between two forwarded changes of a file. With 3,000 watchers, a relay sends 6,000 messages per
// second for it.
constexpr Duration kForwardingIntervalPerWatcher = 10us;

// Like WaitQueue::wait_until(), but a pause of this process uses at most kTimeoutStep of `timeout`.
template <typename Predicate>
Task<bool> wait_without_pauses(Runtime& runtime, WaitQueue& queue, Predicate predicate,
                               Duration& timeout) {
  while (!predicate()) {
    if (timeout <= 0s) co_return false;
    const TimePoint start_time = runtime.get_time();
    co_await queue.wait(start_time + std::min(timeout, kTimeoutStep));
    timeout -= std::min(runtime.get_time() - start_time, kTimeoutStep);
  }
  co_return true;
}

proto::WatchedFileState read_file_state(const PartitionTables& tables,
                                        const proto::WatchedFile& file) {
  const FileHandle handle = decode_watched_file(file);
  proto::WatchedFileState state;
  proto::InodeRecord buffer;
  if (const auto inode = find_readable_inode(tables, handle, buffer)) {
    state.set_version((*inode)->attributes().version());
    state.set_ctime_ns((*inode)->attributes().ctime_ns());
    const uint64_t size = (*inode)->attributes().size();
    if (!file.requests_extents() || size > kMaxReadAheadFileSize) return state;
    tables.extent_map.scan_range(**inode, {0, size}, [&](const FileExtent& extent) {
      extent.copy_to_proto(*state.add_extents());
      return state.extents_size() < kMaxReadAheadExtentCount;
    });
  }
  return state;
}

// `size` is that of the file after the change.
uint64_t get_begin_offset(const proto::MutationRequest& request, uint64_t size) {
  if (request.has_allocate_range()) return request.allocate_range().offset();
  if (request.set_attributes().has_size()) return size;
  if (!request.has_commit_write()) return 0;
  if (!request.commit_write().is_append()) return request.commit_write().offset();
  return size - get_total_length(request.commit_write().extents());
}

}  // namespace

FileWatchTable::FileWatchTable(Replica& replica, Partition& partition, ClientSessionTable& sessions,
                               ChangeForwarder forwarder, Duration timeout)
    : runtime_(replica.get_runtime()),
      partition_(partition),
      sessions_(sessions),
      forwarder_(forwarder),
      timeout_(timeout),
      timeout_counter_(runtime_.get_metrics().get_counter(
          "metadata_watch_timeouts_total",
          "Times that a mount did not acknowledge the change of an open file in time")),
      recorder_(replica, partition, sessions,
                std::bind_front(&FileWatchTable::list_watchers, this)),
      tasks_(runtime_) {
  partition_.set_file_change_handler(std::bind_front(&FileWatchTable::handle_file_change, this));
}

FileWatchTable::~FileWatchTable() {
  partition_.set_file_change_handler(nullptr);
  tasks_.cancel_all();
  for (const auto& [mutation_id, change] : pending_changes_) {
    change->is_interrupted = true;
    change->finished.set();
  }
}

Task<void> FileWatchTable::run_background_work() {
  tasks_.spawn(recorder_.run_background_work());
  Duration timeout = timeout_;
  WaitQueue timer;
  co_await wait_without_pauses(runtime_, timer, [] { return false; }, timeout);
  recorder_.end_registration_period();
  watches_changed_.notify_all();
}

void FileWatchTable::start_registration(uint64_t client_id) {
  recorder_.start_registration(client_id);
  watches_changed_.notify_all();
}

void FileWatchTable::update_watches(const proto::UpdateSessionRequest& request,
                                    ClientSession& session,
                                    proto::UpdateSessionResponse& response) {
  const uint64_t client_id = request.client_id();
  if (request.sequence() != 0 && request.sequence() < session.update_sequence) return;
  if (request.sequence() != 0) start_registration(client_id);
  if (request.ends_watches()) {
    remove_watches(client_id, session);
    session.watched_files.clear();
  }
  for (const proto::WatchedFile& file : request.removed_files()) {
    const FileHandle handle = decode_watched_file(file);
    if (session.watched_files.erase(handle) > 0) remove_watch(handle, client_id);
  }
  if (watches_.size() + request.added_files_size() > kMaxWatchCount) return;
  for (const proto::WatchedFile& file : request.added_files()) {
    const FileHandle handle = decode_watched_file(file);
    session.watched_files.insert(handle);
    proto::WatchedFileState& state = *response.add_states();
    state = read_file_state(partition_.get_tables(), file);
    const Watch& watch =
        watches_.try_emplace({handle, client_id}, Watch{state.version()}).first->second;
    state.set_last_remote_version(watch.last_remote_version);
    response.set_record_sequence(
        std::max(response.record_sequence(), recorder_.add_watcher(handle, client_id)));
  }
  if (request.has_watch_count() && session.watched_files.size() >= request.watch_count()) {
    recorder_.finish_registration(client_id);
  }
  watches_changed_.notify_all();
}

void FileWatchTable::remove_watches(uint64_t client_id, const ClientSession& session) {
  for (const FileHandle handle : session.watched_files) remove_watch(handle, client_id);
  recorder_.remove_client(client_id);
}

void FileWatchTable::reset_registration(uint64_t client_id) {
  remove_watches(client_id, *sessions_.find_session(client_id));
  sessions_.reset_registration(client_id);
}

WatcherIds FileWatchTable::list_watchers(FileHandle handle) const {
  WatcherIds client_ids;
  for (auto watch = watches_.lower_bound({handle, 0});
       watch != watches_.end() && watch->first.first == handle &&
       client_ids.size() <= WatcherRecorder::kMaxNamedWatcherCount;
       ++watch) {
    client_ids.push_back(watch->first.second);
  }
  return client_ids;
}

void FileWatchTable::remove_watch(FileHandle handle, uint64_t client_id) {
  watches_.erase({handle, client_id});
  recorder_.remove_watcher(handle);
  watches_changed_.notify_all();
}

std::shared_ptr<FileWatchTable::PendingChange> FileWatchTable::ensure_notification(
    const FileChange& change) {
  const MutationId mutation_id{change.client_id, change.sequence};
  if (!pending_changes_.contains(mutation_id) &&
      recorder_.may_have_other_watcher(change.inode_id, change.client_id)) {
    proto::InodeRecord buffer;
    if (const auto* inode = partition_.get_tables().inodes.find_inode(change.inode_id, buffer)) {
      start_notification({change.inode_id, inode->attributes().generation()}, change);
    }
  }
  const auto found = pending_changes_.find(mutation_id);
  return found == pending_changes_.end() ? nullptr : found->second;
}

void FileWatchTable::handle_file_change(InodeId inode_id, const proto::MutationRequest& request) {
  proto::InodeRecord buffer;
  const proto::InodeRecord* inode = partition_.get_tables().inodes.find_inode(inode_id, buffer);
  if (inode == nullptr) return;
  const proto::InodeAttributes& attributes = inode->attributes();
  const FileHandle handle{inode_id, attributes.generation()};
  FileChange change(request);
  change.begin_offset = get_begin_offset(request, attributes.size());
  for (auto watch = watches_.lower_bound({handle, 0});
       watch != watches_.end() && watch->first.first == handle; ++watch) {
    if (watch->first.second != change.client_id) {
      watch->second.last_remote_version = attributes.version();
    }
  }
  start_notification(handle, change);
}

void FileWatchTable::start_notification(FileHandle handle, const FileChange& change) {
  if (!recorder_.may_lack_watches(handle, change.client_id)) return notify_watchers(handle, change);
  add_pending_change({change.client_id, change.sequence});
  tasks_.spawn(notify_after_registrations(handle, change));
}

Task<void> FileWatchTable::notify_after_registrations(FileHandle handle, FileChange change) {
  co_await watches_changed_.wait_until(
      [&] { return !recorder_.may_lack_watches(handle, change.client_id); });
  change.begin_offset = 0;
  notify_watchers(handle, change);
}

std::vector<uint64_t> FileWatchTable::list_affected_clients(FileHandle handle,
                                                            const FileChange& change) const {
  std::vector<uint64_t> client_ids = recorder_.list_registering_clients(handle);
  std::erase_if(client_ids, [&](uint64_t client_id) {
    return client_id == change.client_id || watches_.contains({handle, client_id});
  });
  for (auto watch = watches_.lower_bound({handle, 0});
       watch != watches_.end() && watch->first.first == handle; ++watch) {
    if (watch->first.second != change.client_id ||
        (change.is_append && runtime_.get_time() < watch->second.append_overlap_end_time)) {
      client_ids.push_back(watch->first.second);
    }
  }
  return client_ids;
}

void FileWatchTable::notify_watchers(FileHandle handle, const FileChange& change) {
  const MutationId mutation_id{change.client_id, change.sequence};
  ChangeBatch batch{change, {mutation_id}, runtime_.get_time()};
  const auto found = deferred_changes_.find(handle);
  if (found == deferred_changes_.end()) return send_notification(handle, std::move(batch));
  // A writer must not get its own change, or a truncation, in the notification that it waits for:
  // it can acknowledge those only after its write.
  if (!watches_.contains({handle, change.client_id}) && !recorder_.is_registering(change.client_id))
    batch.change.client_id = 0;
  std::optional<ChangeBatch>& deferred = found->second;
  if (deferred && (change.is_truncation || deferred->change.client_id != batch.change.client_id))
    send_notification(handle, *std::exchange(deferred, std::nullopt));
  if (change.is_truncation) return send_notification(handle, std::move(batch));
  add_pending_change(mutation_id);
  if (deferred) {
    deferred->change.merge_change(change);
    deferred->mutation_ids.push_back(mutation_id);
  } else {
    deferred = std::move(batch);
  }
}

void FileWatchTable::send_notification(FileHandle handle, ChangeBatch batch) {
  const FileChange& change = batch.change;
  const std::vector<uint64_t> client_ids = list_affected_clients(handle, change);
  if (client_ids.empty()) {
    for (const MutationId& mutation_id : batch.mutation_ids) finish_change(mutation_id);
    return;
  }
  const auto notification = std::make_shared<proto::WatchNotification>();
  *notification->mutable_changed_file() = encode_watched_file(handle);
  notification->set_change_id(runtime_.get_random());
  notification->set_is_truncation(change.is_truncation);
  notification->set_begin_offset(change.begin_offset);
  notification->set_end_offset(change.end_offset);
  proto::InodeRecord buffer;
  if (const auto inode = find_readable_inode(partition_.get_tables(), handle, buffer)) {
    *notification->mutable_attributes() = export_attributes(**inode);
    notification->mutable_attributes()->set_inode_id(handle.inode_id);
  }
  Sessions notified_sessions;
  for (const uint64_t client_id : client_ids) {
    if (const auto watch = watches_.find({handle, client_id}); watch == watches_.end()) {
      // The client has yet to learn of the changes before this one.
      notification->set_begin_offset(0);
    } else if (client_id != change.client_id) {
      watch->second.append_overlap_end_time = runtime_.get_time() + kAppendOverlapPeriod;
    }
    notified_sessions.emplace_back(client_id, sessions_.find_session(client_id))
        .second->add_change(notification);
  }
  for (const MutationId& mutation_id : batch.mutation_ids) add_pending_change(mutation_id);
  const bool uses_relays =
      forwarder_.should_forward(client_ids.size()) && deferred_changes_.try_emplace(handle).second;
  tasks_.spawn(wait_for_acknowledgements(std::move(batch), notification,
                                         std::move(notified_sessions), uses_relays));
}

Task<void> FileWatchTable::forward_notification(Notification notification, Sessions& sessions) {
  const TimePoint next_time = runtime_.get_time() + sessions.size() * kForwardingIntervalPerWatcher;
  std::vector<uint64_t> client_ids;
  for (const auto& [client_id, session] : sessions) {
    // Only the leader's own connection keeps the order of two changes.
    if (!session->has_other_change(*notification)) client_ids.push_back(client_id);
  }
  co_await forwarder_.forward_change(notification, std::move(client_ids));
  std::erase_if(sessions, [&](const auto& entry) {
    return entry.second->is_change_acknowledged(notification->change_id());
  });
  tasks_.spawn(send_deferred_changes(decode_watched_file(notification->changed_file()), next_time));
}

Task<void> FileWatchTable::send_deferred_changes(FileHandle handle, TimePoint send_time) {
  co_await runtime_.sleep_until(send_time);
  if (std::optional<ChangeBatch> batch = std::move(deferred_changes_.extract(handle).mapped()))
    send_notification(handle, std::move(*batch));
}

Task<void> FileWatchTable::wait_for_acknowledgements(ChangeBatch batch, Notification notification,
                                                     Sessions sessions, bool uses_relays) {
  if (uses_relays) co_await forward_notification(notification, sessions);
  const uint64_t change_id = notification->change_id();
  const TimePoint start_time = runtime_.get_time();
  const Duration duration =
      std::max(batch.start_time + kMaxNotificationDuration - start_time, kMinNotificationDuration);
  for (size_t index = 0; index < sessions.size(); ++index) {
    if (index % kNotificationsPerIteration == 0 &&
        runtime_.get_time() - start_time < duration * index / sessions.size()) {
      co_await runtime_.yield();
    }
    sessions[index].second->schedule_notification();
  }
  for (const auto& [client_id, session] : sessions) {
    if (!session->is_change_acknowledged(change_id)) sessions_.await_acknowledgements(client_id);
  }
  Duration timeout = timeout_;
  for (const auto& [client_id, session] : sessions) {
    const auto is_acknowledged = [&] { return session->is_change_acknowledged(change_id); };
    if (co_await wait_without_pauses(runtime_, session->get_progress_queue(), is_acknowledged,
                                     timeout)) {
      continue;
    }
    timeout_counter_.Increment();
    revoke_watches(client_id, session);
  }
  for (const MutationId& mutation_id : batch.mutation_ids) finish_change(mutation_id);
}

// A response during the timeout had the change, but its lease also covers the later ones.
void FileWatchTable::revoke_watches(uint64_t client_id,
                                    const std::shared_ptr<ClientSession>& session) {
  if (runtime_.get_time() >= session->confirmation_time + timeout_)
    return reset_registration(client_id);
  if (!std::exchange(session->is_revoked, true))
    tasks_.spawn(reset_after_leases(client_id, session));
}

Task<void> FileWatchTable::reset_after_leases(uint64_t client_id,
                                              std::shared_ptr<ClientSession> session) {
  if (!co_await session->get_progress_queue().wait_until([&] { return !session->is_revoked; },
                                                         session->confirmation_time + timeout_)) {
    reset_registration(client_id);
  }
}

void FileWatchTable::add_pending_change(MutationId mutation_id) {
  const TimePoint min_response_time =
      timeout_ > kMinWatcherWait ? runtime_.get_time() + kMinWatcherWait : kNoDeadline;
  pending_changes_.try_emplace(mutation_id, std::make_shared<PendingChange>(min_response_time));
}

void FileWatchTable::finish_change(MutationId mutation_id) {
  if (const auto change = pending_changes_.extract(mutation_id)) change.mapped()->finished.set();
}

}  // namespace quorumfs
