#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <functional>

#include "metadata/sessions/client_session_table.h"
#include "metadata/state/partition.h"
#include "replication/replica.h"

namespace quorumfs {

// A recovered partition starts read-only, so its watches are confirmed without a record. Returns
// whether they have all been recorded since.
inline bool are_records_complete(const PartitionTables& tables, uint64_t lineage) {
  return tables.header.watcher_record_lineage() == lineage;
}

inline bool may_have_other_watcher(const PartitionTables& tables, uint64_t lineage,
                                   InodeId inode_id, uint64_t client_id) {
  return !are_records_complete(tables, lineage) ||
         tables.watcher_records.has_other_watcher(inode_id, client_id);
}

// Keeps a partition's WatcherRecordTable up to date with the watches of its leader, for one term.
class WatcherRecorder {
 public:
  // A file with more watchers is recorded with kAnyWatcherId, so further ones need no log entry.
  static constexpr size_t kMaxNamedWatcherCount = 16;
  // A change of any file waits for the unlisted clients after a change of the leader.
  static constexpr size_t kMaxUnlistedClientCount = 64;
  // Returns the clients with a watch at this leader. It may stop at kMaxNamedWatcherCount + 1.
  using ListWatchers = std::function<WatcherIds(FileHandle)>;

  WatcherRecorder(Replica& replica, const Partition& partition, const ClientSessionTable& sessions,
                  ListWatchers list_watchers);
  WatcherRecorder(const WatcherRecorder&) = delete;
  ~WatcherRecorder() { batch_finished_->set(); }

  // Runs until it is cancelled.
  Task<void> run_background_work();
  // The watchers of earlier terms stay recorded until this call, or until they finish a
  // registration that has started before it.
  void end_registration_period();
  // The client has a session with this leader.
  void start_registration(uint64_t client_id);
  void finish_registration(uint64_t client_id);
  bool is_registering(uint64_t client_id) const {
    return registering_client_ids_.contains(client_id);
  }
  size_t get_watching_client_count() const { return watching_client_ids_.size(); }
  // Returns the clients with an unfinished registration that may have watched the file.
  std::vector<uint64_t> list_registering_clients(FileHandle handle) const;

  // Returns the sequence for find_pending_batch(), or 0 if the watch is recorded already.
  uint64_t add_watcher(FileHandle handle, uint64_t client_id);
  void remove_watcher(FileHandle handle);
  // For a client without watches.
  void remove_client(uint64_t client_id);
  // Returns an event that is set when `sequence` may have been recorded, or this object is
  // destroyed. Returns null if `sequence` is not pending.
  std::shared_ptr<Event> find_pending_batch(uint64_t sequence) const;
  // Returns whether a client other than `writer_id` may have watched the file in an earlier term,
  // and may still start its registration.
  bool may_lack_watches(FileHandle handle, uint64_t writer_id) const;
  bool may_have_other_watcher(InodeId inode_id, uint64_t client_id) const {
    return quorumfs::may_have_other_watcher(partition_.get_tables(), lineage_, inode_id, client_id);
  }

 private:
  const WatcherRecordTable& get_table() const { return partition_.get_tables().watcher_records; }
  // Returns whether the committed record includes the client, and no proposal removes it.
  bool is_recorded(FileHandle key, uint64_t client_id) const;
  WatcherIds compute_client_record(uint64_t client_id) const;
  WatcherIds compute_record(FileHandle handle) const;
  uint64_t enqueue_record(FileHandle handle);
  Task<void> commit_batch();
  Task<void> commit_command(proto::PartitionCommand command);
  Task<void> wait_for_queued_records();
  Task<void> record_idle_clients();
  Task<void> complete_records();
  Task<void> remove_obsolete_records();

  Replica& replica_;
  Runtime& runtime_;
  const Partition& partition_;
  const ClientSessionTable& sessions_;
  const ListWatchers list_watchers_;
  const uint64_t lineage_;
  bool has_period_ended_ = false;
  // No client is awaited any more.
  Event registration_ended_;
  // The recorded clients of earlier terms that may still register, and the unlisted ones of those.
  absl::btree_set<uint64_t> awaited_client_ids_;
  absl::btree_set<uint64_t> awaited_unlisted_ids_;
  // The awaited clients that have started their registration.
  absl::btree_set<uint64_t> registering_client_ids_;
  absl::btree_set<uint64_t> watching_client_ids_;
  // For each unlisted client, when it last added a watch that the file's record lacks.
  std::map<uint64_t, TimePoint> unlisted_watch_times_;
  // The clients that have registered each file in the current kPopularityInterval.
  absl::btree_map<FileHandle, absl::btree_set<uint64_t>> recent_watcher_ids_;
  // The files to record with kAnyWatcherId, even while they have no watch.
  absl::btree_set<FileHandle> popular_handles_;
  // The files whose record may have to change. The last one has `last_sequence_`.
  std::deque<FileHandle> queued_handles_;
  uint64_t last_sequence_ = 0;
  uint64_t recorded_sequence_ = 0;
  absl::btree_map<FileHandle, WatcherIds> proposed_records_;
  WaitQueue file_queued_;
  std::shared_ptr<Event> batch_finished_ = std::make_shared<Event>();
};

}  // namespace quorumfs
