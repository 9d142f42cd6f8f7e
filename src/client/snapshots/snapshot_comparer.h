#pragma once

#include <functional>

#include "protocol/routing/group_client.h"
#include "protocol/snapshot_diff_methods.h"

namespace quorumfs {

inline bool is_in_snapshot(const proto::EntryVersion& version, SnapshotId snapshot_id) {
  return version.entry().birth_id() < snapshot_id && snapshot_id <= version.death_id();
}

struct SnapshotPair {
  VolumeId volume_id = kRootVolumeId;
  SnapshotId old_id = 0;
  SnapshotId new_id = 0;
};

// Sends the queries of kCompareSnapshots, with their pages and batches.
// Errors of each: kFileGone if one of the snapshots was deleted.
class SnapshotComparer {
 public:
  using PageVisitor = std::function<Task<Result<void>>(const proto::CompareSnapshotsResponse&)>;

  SnapshotComparer(GroupClient& group_client, SnapshotPair snapshots)
      : group_client_(group_client), snapshots_(snapshots) {}

  Task<Result<void>> visit_changed_inodes(PartitionId partition_id, PageVisitor visitor) const;
  Task<Result<void>> visit_entry_versions(proto::EntryVersionQuery query,
                                          PageVisitor visitor) const;
  // Visits the inodes in any order.
  Task<Result<void>> visit_inodes(std::vector<InodeId> inode_ids, bool lists_lifetimes,
                                  std::function<void(const proto::InodeComparison&)> visitor) const;

 private:
  Task<Result<proto::CompareSnapshotsResponse>> send_query(
      PartitionId partition_id, proto::CompareSnapshotsRequest request) const;
  Task<Result<void>> visit_pages(PartitionId partition_id, proto::CompareSnapshotsRequest request,
                                 PageVisitor visitor) const;

  GroupClient& group_client_;
  const SnapshotPair snapshots_;
};

}  // namespace quorumfs
