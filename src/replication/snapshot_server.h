#pragma once

#include <map>
#include <memory>

#include "replication/raft_replica.h"

namespace quorumfs {

// Serves kReadSnapshot from snapshots of the key-value store, for lagging replicas and backups.
class SnapshotServer {
 public:
  SnapshotServer(Runtime& runtime, ReplicaStorage& storage)
      : runtime_(runtime), storage_(storage) {}

  // Errors: kNotFound (the snapshot has expired); kOverloaded; kUnavailable; kIoError; kCorruption.
  Task<Result<proto::ReadSnapshotResponse>> read_page(RaftReplica& replica,
                                                      proto::ReadSnapshotRequest request,
                                                      Deadline deadline);
  void release_snapshot(uint64_t snapshot_id) { snapshots_.erase(snapshot_id); }
  void drop_expired_snapshots();

 private:
  struct Snapshot {
    std::unique_ptr<KeyValueSnapshot> reader;
    proto::ReplicaDescriptor descriptor;
    TimePoint expiry_time;
    // It is kept only in case the last page was lost.
    bool is_complete = false;
  };

  Task<Result<uint64_t>> create_snapshot(RaftReplica& replica);

  Runtime& runtime_;
  ReplicaStorage& storage_;
  std::map<uint64_t, std::shared_ptr<Snapshot>> snapshots_;
};

}  // namespace quorumfs
