#include "metadata/sessions/file_watch_table.h"

#include "metadata/queries/partition_queries.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxWatchCount = 1 << 22;
constexpr Duration kSessionTimeout = 3 * kWatchRenewalInterval;
// A kernel computes the size after its append from the size before it, which misses the appends of
// other clients that are committed first. This covers the time for which an append can be buffered.
constexpr Duration kAppendOverlapPeriod = 15s;

proto::WatchedFileState read_file_state(const PartitionTables& tables, FileHandle handle) {
  proto::WatchedFileState state;
  proto::InodeRecord buffer;
  if (const auto inode = find_readable_inode(tables, handle, buffer)) {
    state.set_version((*inode)->attributes().version());
    state.set_ctime_ns((*inode)->attributes().ctime_ns());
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

uint64_t get_end_offset(const proto::MutationRequest& request) {
  if (request.has_allocate_range()) {
    return request.allocate_range().offset() + request.allocate_range().length();
  }
  if (!request.has_commit_write() || request.commit_write().is_append()) return UINT64_MAX;
  return request.commit_write().offset() + get_total_length(request.commit_write().extents());
}

}  // namespace

FileWatchTable::FileWatchTable(Runtime& runtime, Partition& partition, RpcServer& rpc_server,
                               Duration timeout)
    : runtime_(runtime),
      partition_(partition),
      partition_id_(partition.get_tables().partition_id),
      rpc_server_(rpc_server),
      timeout_(timeout),
      registration_deadline_(runtime.get_time() + timeout),
      timeout_counter_(runtime.get_metrics().get_counter(
          "metadata_watch_timeouts_total",
          "Times that a mount did not acknowledge the change of an open file in time")),
      tasks_(runtime) {
  partition_.set_file_change_handler(std::bind_front(&FileWatchTable::handle_file_change, this));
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
    for (const auto& [client_id, session] : Sessions(sessions_)) {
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
    session.unacknowledged_change_ids.erase(change_id);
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
    proto::WatchedFileState& state = *response.add_states();
    state = read_file_state(partition_.get_tables(), handle);
    const Watch& watch =
        watches_.try_emplace({handle, client_id}, Watch{state.version()}).first->second;
    state.set_last_remote_version(watch.last_remote_version);
  }
  if (!request.added_files().empty()) watch_added_.notify_all();
  return response;
}

std::vector<std::pair<FileHandle, uint64_t>> FileWatchTable::list_affected_watches(
    InodeId inode_id, const proto::MutationRequest& request) const {
  std::vector<std::pair<FileHandle, uint64_t>> keys;
  const uint64_t generation = find_mutated_handle(request).value_or(FileHandle()).generation;
  for (auto watch = watches_.lower_bound({{inode_id, generation}, 0});
       watch != watches_.end() && watch->first.first.inode_id == inode_id; ++watch) {
    if (watch->first.second != request.session().client_id() ||
        (request.commit_write().is_append() &&
         runtime_.get_time() < watch->second.append_overlap_end_time)) {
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

void FileWatchTable::handle_file_change(InodeId inode_id, const proto::MutationRequest& request) {
  proto::InodeRecord buffer;
  const proto::InodeRecord* inode = partition_.get_tables().inodes.find_inode(inode_id, buffer);
  if (inode == nullptr) return;
  const proto::InodeAttributes& attributes = inode->attributes();
  const FileHandle handle{inode_id, attributes.generation()};
  const uint64_t client_id = request.session().client_id();
  for (auto watch = watches_.lower_bound({handle, 0});
       watch != watches_.end() && watch->first.first == handle; ++watch) {
    if (watch->first.second != client_id) watch->second.last_remote_version = attributes.version();
  }
  if (!may_lack_watches(handle)) {
    return notify_watchers(handle.inode_id, request, get_begin_offset(request, attributes.size()));
  }
  pending_changes_.try_emplace({client_id, request.session().sequence()},
                               std::make_shared<Event>());
  tasks_.spawn(notify_after_registrations(handle, request));
}

// Claims are replicated, but do not name their client.
bool FileWatchTable::may_lack_watches(FileHandle handle) const {
  return runtime_.get_time() < registration_deadline_ &&
         std::cmp_less(std::distance(watches_.lower_bound({handle, 0}),
                                     watches_.upper_bound({handle, UINT64_MAX})),
                       partition_.get_tables().retained_files.get_claim_count(handle));
}

Task<void> FileWatchTable::notify_after_registrations(FileHandle handle,
                                                      proto::MutationRequest request) {
  co_await watch_added_.wait_until([&] { return !may_lack_watches(handle); },
                                   registration_deadline_);
  notify_watchers(handle.inode_id, request, 0);
}

void FileWatchTable::notify_watchers(InodeId inode_id, const proto::MutationRequest& request,
                                     uint64_t begin_offset) {
  const auto keys = list_affected_watches(inode_id, request);
  const MutationId mutation_id{request.session().client_id(), request.session().sequence()};
  if (keys.empty()) return finish_change(mutation_id);
  proto::WatchNotification notification;
  notification.set_partition_id(partition_id_);
  notification.set_change_id(runtime_.get_random());
  notification.set_is_truncation(request.set_attributes().has_size() || request.has_create_inode());
  notification.set_begin_offset(begin_offset);
  notification.set_end_offset(get_end_offset(request));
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
      watches_.at({handle, client_id}).append_overlap_end_time =
          runtime_.get_time() + kAppendOverlapPeriod;
    }
    session->second->unacknowledged_change_ids.insert(notification.change_id());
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
    end_session(client_id);
  }
  finish_change(mutation_id);
}

void FileWatchTable::finish_change(MutationId mutation_id) {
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
