#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "io/runtime/task_scope.h"
#include "metadata/sessions/change_forwarder.h"
#include "metadata/sessions/client_session_table.h"
#include "metadata/sessions/file_change.h"
#include "metadata/sessions/watcher_recorder.h"
#include "protocol/session_methods.h"

namespace quorumfs {

// The file watches of one partition, for one term of its leader. It notifies the watchers of each
// change that the partition applies.
class FileWatchTable {
 public:
  struct PendingChange {
    // From then on, a writer that is near its deadline need not wait for `finished`.
    TimePoint min_response_time = kNoDeadline;
    // Set once no watcher is awaited, or the term ends.
    Event finished;
    bool is_interrupted = false;
  };

  // A client that has not acknowledged a notification after `timeout` loses its watches.
  FileWatchTable(Replica& replica, Partition& partition, ClientSessionTable& sessions,
                 ChangeForwarder forwarder, Duration timeout);
  FileWatchTable(const FileWatchTable&) = delete;
  ~FileWatchTable();

  // Records the watchers until it is cancelled.
  Task<void> run_background_work();
  const WatcherRecorder& get_recorder() const { return recorder_; }

  // For a client with a session. Until it has registered all watches of the earlier terms, it is
  // notified of each file that it may watch.
  void start_registration(uint64_t client_id);
  // For the requests that read many inodes from the disk.
  std::shared_ptr<Semaphore> get_load_mutex() const { return load_mutex_; }
  // Adds and removes the watches of `request`, and sets their fields of `response`.
  void update_watches(const proto::UpdateSessionRequest& request, ClientSession& session,
                      proto::UpdateSessionResponse& response);
  // Removes the watches of a silent client, which must have a session.
  void reset_registration(uint64_t client_id);
  // For a `change` that has been applied, in any term. Notifies the watchers unless that is in
  // progress. Returns null if no watcher is awaited.
  std::shared_ptr<PendingChange> ensure_notification(const FileChange& change);

 private:
  // The client id and sequence.
  using MutationId = std::pair<uint64_t, uint64_t>;

  // With their client ids.
  using Sessions = std::vector<std::pair<uint64_t, std::shared_ptr<ClientSession>>>;
  using Notification = std::shared_ptr<const proto::WatchNotification>;

  struct Watch {
    // The file's version at the registration, or after the last change by another client.
    uint64_t last_remote_version = 0;
    // Until then, the client is also notified of its own appends.
    TimePoint append_overlap_end_time;
  };

  // Changes of one file that share a notification. The client id is 0 if no writer watches it.
  struct ChangeBatch {
    FileChange change;
    std::vector<MutationId> mutation_ids;
    TimePoint start_time;
  };

  WatcherIds list_watchers(FileHandle handle) const;
  void remove_watch(FileHandle handle, uint64_t client_id);
  void handle_file_change(InodeId inode_id, const proto::MutationRequest& request);
  void start_notification(FileHandle handle, const FileChange& change);
  Task<void> notify_after_registrations(FileHandle handle, FileChange change);
  void add_pending_change(MutationId mutation_id);
  void finish_change(MutationId mutation_id);
  std::vector<uint64_t> list_affected_clients(FileHandle handle, const FileChange& change) const;
  void notify_watchers(FileHandle handle, const FileChange& change);
  void send_notification(FileHandle handle, ChangeBatch batch);
  Task<void> wait_for_acknowledgements(ChangeBatch batch, Notification notification,
                                       Sessions sessions, bool uses_relays);
  // Removes the sessions that acknowledge through a relay.
  Task<void> forward_notification(Notification notification, Sessions& sessions);
  Task<void> send_deferred_changes(FileHandle handle, TimePoint send_time);
  // For a client that has not acknowledged a change in time.
  void revoke_watches(uint64_t client_id, const std::shared_ptr<ClientSession>& session);
  Task<void> reset_after_leases(uint64_t client_id, std::shared_ptr<ClientSession> session);
  void remove_watches(uint64_t client_id, const ClientSession& session);

  Runtime& runtime_;
  Partition& partition_;
  ClientSessionTable& sessions_;
  ChangeForwarder forwarder_;
  const Duration timeout_;
  WaitQueue watches_changed_;
  const std::shared_ptr<Semaphore> load_mutex_ = std::make_shared<Semaphore>(1);
  prometheus::Counter& timeout_counter_;
  // By file and client id.
  absl::btree_map<std::pair<FileHandle, uint64_t>, Watch> watches_;
  std::map<MutationId, std::shared_ptr<PendingChange>> pending_changes_;
  // The files whose change the relays are forwarding, and the later changes that wait for that.
  std::map<FileHandle, std::optional<ChangeBatch>> deferred_changes_;
  WatcherRecorder recorder_;
  TaskScope tasks_;
};

}  // namespace quorumfs
