#pragma once

#include <map>

#include "client/sessions/session_set.h"

namespace quorumfs {

class Client;

// A client's file watches, which it registers through the SessionSet. A Client has at most one, and
// must outlive it. See docs/design/file-watches.md.
class FileWatcher final : private SessionSet::WatchHandler {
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
  FileWatcher(const FileWatcher&) = delete;
  ~FileWatcher() override { sessions_.set_watch_handler(nullptr); }

  // Watches the file while `observer` exists. A file has one observer at a time. Waits until the
  // watch is recorded, and for up to 2 s until the observer has handled the registration.
  // With `reads_ahead`, a new watch starts to fetch the data of a small file.
  // Errors: the transient ones of a query; kUnavailable if the partition does not record the watch.
  Task<Result<void>> watch_file(FileHandle handle, std::weak_ptr<Observer> observer,
                                bool reads_ahead = false);
  // The same without waiting.
  void add_watch(FileHandle handle, std::weak_ptr<Observer> observer, bool reads_ahead = false);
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
    bool requests_extents = false;
  };
  struct Registration {
    // Set once the observer has handled the registration.
    std::shared_ptr<Event> handled;
    // Those of the Watch.
    std::shared_ptr<Event> recorded;
    std::shared_ptr<Event> registered;
  };
  struct PartitionState {
    std::map<FileHandle, Watch> watches;
    absl::btree_set<FileHandle> unregistered_handles;
    // Of the next removal of unused watches.
    TimePoint removal_time;
    // Until the next removal, because the partition has no room.
    bool is_refused = false;
  };

  bool has_watches(PartitionId partition_id) const override;
  bool collect_updates(PartitionId partition_id, proto::UpdateSessionRequest& request) override;
  void handle_lost_watches(PartitionId partition_id,
                           const proto::UpdateSessionRequest& request) override;
  void handle_response(PartitionId partition_id, const proto::UpdateSessionRequest& request,
                       const proto::UpdateSessionResponse& response) override;
  void handle_read_only_partition(PartitionId partition_id) override;
  void handle_change(PartitionId partition_id, const proto::WatchNotification& change) override;
  Task<void> acknowledge_change(Task<void> handler, PartitionId partition_id, uint64_t change_id);
  Task<void> finish_registrations(PartitionId partition_id, uint64_t registration_id,
                                  uint64_t record_sequence,
                                  std::vector<Registration> registrations);

  Client& client_;
  Runtime& runtime_;
  SessionSet& sessions_;
  std::map<PartitionId, PartitionState> partitions_;
  TaskScope tasks_;
};

}  // namespace quorumfs
