#include "metadata/file_watch_table.h"

#include "metadata/retention_operations.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxWatchCount = 1 << 22;
constexpr Duration kSessionTimeout = 3 * kWatchRenewalInterval;
// An acknowledgement within this fraction of the timeout does not count as a delay.
constexpr int kToleratedDelayDivisor = 30;
// A kernel computes the size after its append from the size before it, which misses the appends of
// other clients that are committed first. This covers the time for which an append can be buffered.
constexpr Duration kAppendOverlapPeriod = 15s;

proto::WatchedFileState read_file_state(const PartitionTables& tables, FileHandle handle) {
  proto::WatchedFileState state;
  proto::InodeRecord buffer;
  if (const auto inode = find_readable_inode(tables, handle, buffer)) {
    state.set_version((*inode)->attributes().version());
    state.set_ctime_ns((*inode)->attributes().ctime_ns());
    state.set_has_write_lease(tables.write_leases.find_lease(handle.inode_id) != nullptr);
  }
  return state;
}

}  // namespace

FileWatchTable::FileWatchTable(Runtime& runtime, Partition& partition, RpcServer& rpc_server,
                               Duration timeout)
    : runtime_(runtime),
      partition_(partition),
      partition_id_(partition.get_tables().partition_id),
      rpc_server_(rpc_server),
      timeout_(timeout),
      timeout_counter_(runtime.get_metrics().get_counter(
          "metadata_watch_timeouts_total",
          "Times that a mount did not acknowledge the change of an open file in time")),
      tasks_(runtime) {
  partition_.set_file_change_handler(std::bind_front(&FileWatchTable::notify_watchers, this));
}

FileWatchTable::~FileWatchTable() {
  partition_.set_file_change_handler(nullptr);
  tasks_.cancel_all();
  while (!sessions_.empty()) end_session(sessions_.begin()->first);
  for (const auto& [mutation_id, finished] : pending_changes_) finished->set();
}

Task<void> FileWatchTable::expire_sessions() {
  while (true) {
    co_await runtime_.sleep_for(kWatchRenewalInterval);
    timed_out_client_ids_.clear();
    for (const auto& [client_id, session] : Sessions(sessions_)) {
      session->total_delay = 0s;
      if (runtime_.get_time() - session->renewal_time > kSessionTimeout) end_session(client_id);
    }
  }
}

Result<proto::UpdateWatchesResponse> FileWatchTable::update_watches(
    const proto::UpdateWatchesRequest& request, uint64_t connection_id) {
  const uint64_t client_id = request.client_id();
  const auto [position, is_new] = sessions_.try_emplace(client_id);
  if (is_new) position->second = std::make_shared<Session>(runtime_.get_random() | 1);
  Session& session = *position->second;
  session.renewal_time = runtime_.get_time();
  session.connection_id = connection_id;
  for (const uint64_t change_id : request.acknowledged_change_ids()) {
    const auto change = session.unacknowledged_change_ids.extract(change_id);
    if (!change) continue;
    const TimePoint delay_start_time =
        std::max(change.mapped() + timeout_ / kToleratedDelayDivisor, session.delay_end_time);
    if (runtime_.get_time() <= delay_start_time) continue;
    session.delay_end_time = runtime_.get_time();
    session.total_delay += session.delay_end_time - delay_start_time;
  }
  session.acknowledged.notify_all();
  for (const proto::WatchedFile& file : request.removed_files()) {
    session.handles.erase(decode_watched_file(file));
    watches_.erase({decode_watched_file(file), client_id});
  }
  if (watches_.size() + request.added_files_size() > kMaxWatchCount) {
    return make_error(ErrorCode::kOverloaded, "partition {} has its limit of {} file watches",
                      partition_id_, kMaxWatchCount);
  }
  proto::UpdateWatchesResponse response;
  response.set_session_id(session.session_id);
  for (const proto::WatchedFile& file : request.added_files()) {
    const FileHandle handle = decode_watched_file(file);
    session.handles.insert(handle);
    watches_.try_emplace({handle, client_id});
    *response.add_states() = read_file_state(partition_.get_tables(), handle);
  }
  return response;
}

std::vector<std::pair<FileHandle, uint64_t>> FileWatchTable::list_affected_watches(
    InodeId inode_id, const proto::MutationRequest& request) const {
  std::vector<std::pair<FileHandle, uint64_t>> keys;
  const uint64_t generation = find_mutated_handle(request).value_or(FileHandle()).generation;
  for (auto watch = watches_.lower_bound({{inode_id, generation}, 0});
       watch != watches_.end() && watch->first.first.inode_id == inode_id; ++watch) {
    if (watch->first.second != request.session().client_id() ||
        (request.commit_write().is_append() && runtime_.get_time() < watch->second)) {
      keys.push_back(watch->first);
    }
  }
  return keys;
}

std::shared_ptr<Event> FileWatchTable::find_pending_change(
    const proto::SessionHeader& mutation) const {
  const auto found = pending_changes_.find({mutation.client_id(), mutation.sequence()});
  return found == pending_changes_.end() ? nullptr : found->second;
}

void FileWatchTable::notify_watchers(InodeId inode_id, const proto::MutationRequest& request) {
  const auto keys = list_affected_watches(inode_id, request);
  if (keys.empty()) return;
  const MutationId mutation_id{request.session().client_id(), request.session().sequence()};
  proto::WatchNotification notification;
  notification.set_partition_id(partition_id_);
  notification.set_change_id(runtime_.get_random());
  Sessions notified_sessions;
  for (const auto& [handle, client_id] : keys) {
    const auto session = sessions_.find(client_id);
    if (session == sessions_.end()) continue;
    *notification.mutable_changed_file() = encode_watched_file(handle);
    if (!rpc_server_.send_notification(session->second->connection_id, kNotifyWatcher,
                                       notification)) {
      end_session(client_id);
      continue;
    }
    if (client_id != mutation_id.first) {
      watches_.at({handle, client_id}) = runtime_.get_time() + kAppendOverlapPeriod;
    }
    // A kernel sends one append at a time, so the delays of queued ones add up.
    if (session->second->total_delay >= timeout_ || timed_out_client_ids_.contains(client_id))
      continue;
    session->second->unacknowledged_change_ids.emplace(notification.change_id(),
                                                       runtime_.get_time());
    notified_sessions.insert(*session);
  }
  pending_changes_.try_emplace(mutation_id, std::make_shared<Event>());
  tasks_.spawn(wait_for_acknowledgements(mutation_id, notification.change_id(),
                                         std::move(notified_sessions)));
}

Task<void> FileWatchTable::wait_for_acknowledgements(MutationId mutation_id, uint64_t change_id,
                                                     Sessions sessions) {
  const Deadline deadline = runtime_.get_time() + timeout_;
  for (const auto& [client_id, session] : sessions) {
    const auto& change_ids = session->unacknowledged_change_ids;
    const auto is_acknowledged = [&] { return !change_ids.contains(change_id); };
    if (co_await session->acknowledged.wait_until(is_acknowledged, deadline)) continue;
    timeout_counter_.Increment();
    timed_out_client_ids_.insert(client_id);
    end_session(client_id);
  }
  if (const auto change = pending_changes_.extract(mutation_id)) change.mapped()->set();
}

void FileWatchTable::end_session(uint64_t client_id) {
  const std::shared_ptr<Session> session = sessions_.extract(client_id).mapped();
  for (const FileHandle handle : session->handles) watches_.erase({handle, client_id});
  session->unacknowledged_change_ids.clear();
  session->acknowledged.notify_all();
  if (session->handles.empty()) return;
  proto::WatchNotification notification;
  notification.set_partition_id(partition_id_);
  rpc_server_.send_notification(session->connection_id, kNotifyWatcher, notification);
}

}  // namespace quorumfs
