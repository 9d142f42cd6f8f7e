#pragma once

#include <map>

#include "client/data/data_path.h"
#include "client/write_lease.h"
#include "io/task_scope.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

// The write leases of one client. It asks for a lease with the second consecutive append to a file.
class WriteLeaseSet {
 public:
  WriteLeaseSet(RpcClient& rpc_client, GroupClient& group_client, DataPath& data_path);

  // Returns null if the write needs two rounds. The file's lease is then released.
  Task<std::unique_ptr<WriteLease::Append>> start_append(FileHandle handle, uint64_t offset,
                                                         uint64_t length);

  // Adds a request to `commit` and returns its lease, or returns null if none is worthwhile.
  std::shared_ptr<WriteLease> request_lease(proto::CommitWrite& commit);
  // Call it after each successful commit, with the result of request_lease() if that was granted.
  void record_commit(FileHandle handle, const WriteResult& result,
                     std::shared_ptr<WriteLease> granted_lease);

  // Call it after a transient error. Releases all leases and requests none for a while, because
  // refusing a leased write needs a log entry, which an overloaded partition may not provide in
  // time.
  void suspend_leases();
  // Returns false if a lease has not ended at `deadline`. Its partition then recovers it.
  Task<bool> release_leases(Deadline deadline);

 private:
  // A file that this client has written recently.
  struct File {
    // After this client's latest write.
    uint64_t size = 0;
    TimePoint last_write_time;
    TimePoint backoff_end_time;
    std::weak_ptr<WriteLease> lease;
  };

  std::shared_ptr<WriteLease> find_lease(FileHandle handle) const;
  void handle_recall(const proto::WriteLeaseId& id);
  void forget_idle_files();
  void start_releases();

  Runtime& runtime_;
  GroupClient& group_client_;
  DataPath& data_path_;
  std::map<FileHandle, File> files_;
  TimePoint next_sweep_time_;
  TimePoint suspension_end_time_;
  std::shared_ptr<void> recall_subscription_;
  TaskScope tasks_;
};

}  // namespace quorumfs
