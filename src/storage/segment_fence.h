#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>

#include "cluster/cluster_view.h"
#include "erasure/lease_header.h"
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
  // Concurrent calls for one fragment share a scan. Errors: those of DiskSet::read_ranges().
  Task<Result<proto::FenceFragmentResponse>> fence_fragment(FragmentKey key, uint64_t lease_id,
                                                            uint64_t start_offset,
                                                            Deadline deadline);

 private:
  // Segments share counters. A needless change of a token costs one write a second round.
  static constexpr size_t kCounterCount = 4093;

  // Starts after the fences of all of its leases.
  struct Scan {
    std::set<uint64_t> lease_ids;
    uint64_t start_offset = UINT64_MAX;
    Deadline deadline;
    // Lacks the ranges and the extents.
    std::optional<Result<proto::FenceFragmentResponse>> response;
    RangeSet durable_ranges;
    std::multimap<uint64_t, LeaseHeader> headers_by_lease;
  };
  struct ScanQueue {
    Semaphore mutex{1};
    std::shared_ptr<Scan> next_scan;
    size_t caller_count = 0;
  };

  uint64_t get_incarnation(SegmentId segment_id) const;
  Task<Result<proto::FenceFragmentResponse>> scan_fragment(FragmentKey key, Scan& scan);

  DiskSet& disks_;
  const ClusterView& view_;
  const uint64_t first_incarnation_;
  uint64_t damage_count_ = 0;
  std::map<FragmentKey, ScanQueue> scan_queues_;
  std::array<uint64_t, kCounterCount> fence_counts_{};
  std::array<uint64_t, kCounterCount> deletion_counts_{};
};

}  // namespace quorumfs
