#pragma once

#include <array>

#include "cluster/cluster_view.h"
#include "proto/storage.pb.h"
#include "storage/disk_set.h"

namespace quorumfs {

// A node's part of write leases (docs/design/write-leases.md). It stores nothing, so no rollback of
// a disk can undo a fence.
class SegmentFence {
 public:
  // `first_incarnation` is random and odd.
  SegmentFence(DiskSet& disks, const ClusterView& view, uint64_t first_incarnation)
      : disks_(disks), view_(view), first_incarnation_(first_incarnation) {}

  // For the response to a write. Call it only once the shard is durable.
  proto::FenceToken get_token(SegmentId segment_id) const;
  // Call it when durable bytes were dropped.
  void record_damage() { ++damage_count_; }
  // Call it before and after deleting a fragment, which may be the source of a relocation.
  void record_deletion(SegmentId segment_id) { ++deletion_counts_[segment_id % kCounterCount]; }

  // Replaces the segment's token. The response covers every shard that got an earlier one.
  // Errors: those of DiskSet::read_ranges().
  Task<Result<proto::FenceFragmentResponse>> fence_fragment(FragmentKey key, uint64_t lease_id,
                                                            uint64_t start_offset,
                                                            Deadline deadline);

 private:
  // Segments share counters. A needless change of a token costs one write a second round.
  static constexpr size_t kCounterCount = 4093;

  uint64_t get_incarnation(SegmentId segment_id) const;

  DiskSet& disks_;
  const ClusterView& view_;
  const uint64_t first_incarnation_;
  uint64_t damage_count_ = 0;
  std::array<uint64_t, kCounterCount> fence_counts_{};
  std::array<uint64_t, kCounterCount> deletion_counts_{};
};

}  // namespace quorumfs
