#pragma once

#include "maintenance/partition_calls.h"

namespace quorumfs {

// A node's lower bounds on the commit watermarks of all partitions.
class WatermarkCache {
 public:
  WatermarkCache(GroupClient& group_client, const ClusterView& view)
      : group_client_(group_client), view_(view) {}

  // Segments of lower epochs accept no commits in any partition, and the view's map has every
  // partition that refers to them.
  Epoch get_lowest_watermark() const;
  // Notified after get_lowest_watermark() has risen.
  WaitQueue& get_change_queue() { return changed_; }

  // Reads the watermarks that are below `epoch` again. That takes one request if the lowest has not
  // risen. Errors: those of a partition's call; kUnavailable if an earlier refresh does not end.
  Task<Result<void>> refresh_watermarks(Epoch epoch);

 private:
  struct Entry {
    // A watermark only grows within one lineage.
    uint64_t lineage = 0;
    Epoch watermark = 0;
  };

  Epoch get_watermark(PartitionId partition_id) const;
  PartitionId find_lowest_partition() const;
  Task<Result<void>> read_watermark(PartitionId partition_id);

  GroupClient& group_client_;
  const ClusterView& view_;
  std::map<PartitionId, Entry> entries_;
  Semaphore refresh_mutex_{1};
  WaitQueue changed_;
};

}  // namespace quorumfs
