#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "io/runtime/task_scope.h"
#include "metadata/state/partition.h"
#include "protocol/file_watch_methods.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// The file watches of one partition, for one term of its leader. It notifies the watchers of each
// change that the partition applies.
class FileWatchTable {
 public:
  // A client that has not acknowledged a notification after `timeout` loses its session.
  FileWatchTable(Runtime& runtime, Partition& partition, RpcServer& rpc_server, Duration timeout);
  FileWatchTable(const FileWatchTable&) = delete;
  ~FileWatchTable();

  // Ends the sessions that are not renewed, until it is cancelled.
  Task<void> expire_sessions();

  // Later notifications go to `connection_id`. Errors: kOverloaded.
  Result<proto::UpdateWatchesResponse> update_watches(const proto::UpdateWatchesRequest& request,
                                                      uint64_t connection_id);
  // Returns the watches that would be notified if `request` changed the inode.
  std::vector<std::pair<FileHandle, uint64_t>> list_affected_watches(
      InodeId inode_id, const proto::MutationRequest& request) const;
  // Returns an event that is set once no watcher is awaited for the mutation, or null if none is.
  std::shared_ptr<Event> find_pending_change(const proto::SessionHeader& mutation) const;

 private:
  // The client id and sequence.
  using MutationId = std::pair<uint64_t, uint64_t>;

  struct Session {
    uint64_t session_id = 0;
    uint64_t connection_id = 0;
    TimePoint renewal_time;
    absl::btree_set<FileHandle> handles;
    absl::btree_set<uint64_t> unacknowledged_change_ids;
    WaitQueue acknowledged;
  };
  // By client id.
  using Sessions = std::map<uint64_t, std::shared_ptr<Session>>;

  struct Watch {
    // The file's version at the registration, or after the last change by another client.
    uint64_t last_remote_version = 0;
    // Until then, the client is also notified of its own appends.
    TimePoint append_overlap_end_time;
  };

  void handle_file_change(InodeId inode_id, const proto::MutationRequest& request);
  // Returns whether a client that had a watch at the previous leader may be about to register it.
  bool may_lack_watches(FileHandle handle) const;
  Task<void> notify_after_registrations(FileHandle handle, proto::MutationRequest request);
  void finish_change(MutationId mutation_id);
  void notify_watchers(InodeId inode_id, const proto::MutationRequest& request,
                       uint64_t begin_offset);
  Task<void> wait_for_acknowledgements(MutationId mutation_id, uint64_t change_id,
                                       Sessions sessions);
  void end_session(uint64_t client_id);

  Runtime& runtime_;
  Partition& partition_;
  const PartitionId partition_id_;
  RpcServer& rpc_server_;
  const Duration timeout_;
  // Until then, the change of a claimed file waits for the watches of the previous leader.
  const Deadline registration_deadline_;
  WaitQueue watch_added_;
  prometheus::Counter& timeout_counter_;
  Sessions sessions_;
  // By file and client id.
  absl::btree_map<std::pair<FileHandle, uint64_t>, Watch> watches_;
  std::map<MutationId, std::shared_ptr<Event>> pending_changes_;
  TaskScope tasks_;
};

}  // namespace quorumfs
