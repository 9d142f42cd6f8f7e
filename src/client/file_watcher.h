#pragma once

#include <map>

#include "client/metadata_session.h"
#include "proto/file_watch.pb.h"

namespace quorumfs {

class Client;

// Registers watches with the partitions' leaders, and acknowledges their notifications. It must not
// outlive its Client. See docs/design/file-watches.md.
class FileWatcher {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // These tasks must not depend on the lifetime of the observer.
    // `state` is the result of a registration, before which changes may have been missed.
    virtual Task<void> handle_registration(const proto::WatchedFileState& state) = 0;
    // The writer waits for the end of the task.
    virtual Task<void> handle_change(const proto::WatchNotification& notification) = 0;
  };

  explicit FileWatcher(Client& client);

  // Watches the file while `observer` exists. A file has one observer at a time. Waits until the
  // watch is recorded, and for up to 2 s until the observer has handled the registration.
  // Errors: the transient ones of a query; kUnavailable if the partition does not record the watch.
  Task<Result<void>> watch_file(FileHandle handle, std::weak_ptr<Observer> observer);
  // Asks the leader for the state of a file that is watched. Errors: those of a query, after 2 s.
  Task<Result<proto::WatchedFileState>> fetch_file_state(FileHandle handle);

 private:
  struct Watch {
    std::weak_ptr<Observer> observer;
    std::shared_ptr<Event> recorded = std::make_shared<Event>();
    // The observer has also handled the registration.
    std::shared_ptr<Event> registered = std::make_shared<Event>();
    // A later observer needs no registration of its own, because the file has not changed.
    bool is_reusable = true;
  };
  struct Registration {
    // Set once the observer has handled the registration.
    std::shared_ptr<Event> handled;
    // Those of the Watch.
    std::shared_ptr<Event> recorded;
    std::shared_ptr<Event> registered;
  };
  struct PartitionState {
    uint64_t session_id = 0;
    // MetadataSession::find_connected_leader() at the last response.
    NodeId leader_id = 0;
    std::map<FileHandle, Watch> watches;
    absl::btree_set<FileHandle> unregistered_handles;
    // From the notification until the response to its acknowledgement.
    absl::btree_set<uint64_t> received_change_ids;
    std::vector<uint64_t> handled_change_ids;
    TimePoint renewal_time;
    TimePoint removal_time;
    bool is_running = false;
    // UpdateWatchesResponse::is_relayed of the last response.
    bool is_relayed = false;
    bool is_polling = false;
    WaitQueue has_work;
  };

  Task<Result<proto::UpdateWatchesResponse>> send_request(
      PartitionId partition_id, const proto::UpdateWatchesRequest& request);
  Task<void> poll_notifications(PartitionId partition_id);
  void handle_notification(const proto::WatchNotification& notification);
  Task<void> acknowledge_change(Task<void> handler, PartitionId partition_id, uint64_t change_id);
  void add_acknowledgement(PartitionId partition_id, uint64_t change_id);
  void start_updates(PartitionId partition_id);
  Task<void> send_updates(PartitionId partition_id);
  proto::UpdateWatchesRequest collect_updates(PartitionState& partition) const;
  Task<void> finish_registrations(PartitionId partition_id, uint64_t session_id,
                                  uint64_t record_sequence,
                                  std::vector<Registration> registrations);
  void record_response(PartitionId partition_id, const proto::UpdateWatchesRequest& request,
                       const proto::UpdateWatchesResponse& response);

  Client& client_;
  RpcClient& rpc_client_;
  Runtime& runtime_;
  MetadataSession& session_;
  std::map<PartitionId, PartitionState> partitions_;
  std::shared_ptr<void> subscription_;
  TaskScope tasks_;
};

}  // namespace quorumfs
