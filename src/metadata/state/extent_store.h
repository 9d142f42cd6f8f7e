#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/snapshots/preserved_rows.h"
#include "metadata/state/extent_run.h"
#include "proto/partition.pb.h"
#include "replication/group_store.h"

namespace quorumfs {

using ExtentList = google::protobuf::RepeatedPtrField<proto::Extent>;

inline uint64_t get_total_length(const ExtentList& extents) {
  uint64_t length = 0;
  for (const proto::Extent& extent : extents) length += extent.length();
  return length;
}

// A set of extents of one file that do not overlap. ExtentMap explains why a file has several.
struct ExtentLayer {
  InodeId inode_id = 0;
  uint32_t index = 0;
  // Only for changes. The volume's snapshots up to `cut_id` keep the old extents.
  VolumeId volume_id = kRootVolumeId;
  SnapshotId cut_id = 0;
};

// An extent that only snapshots have.
struct PreservedExtent {
  static PreservedExtent from_row(const PreservedRow& row);

  ExtentLayer layer;
  FileExtent extent;
  RowLifetime lifetime;
};

// A segment and a fragment offset.
using ReferencePosition = std::pair<SegmentId, uint32_t>;

// Stores every extent twice, by file and by segment, and notes which segments lose extents. An
// ExtentRun has one row in each of the two tables.
class ExtentStore {
 public:
  ExtentStore(GroupStore& store, proto::PartitionStatistics& statistics, SnapshotTable& snapshots)
      : store_(store), statistics_(statistics), snapshots_(snapshots) {}

  // Stamps the segment hints of later removals.
  void set_log_index(uint64_t log_index) { log_index_ = log_index; }
  uint64_t get_log_index() const { return log_index_; }

  // `extent` must not overlap another one of the layer.
  void insert_extent(ExtentLayer layer, const FileExtent& extent);
  // Like insert_extent(), but adds `extent` to the run that ends at its file offset, if that can
  // take it. Only for newly written data: see scan_references(). Requires kExtentRunsFeature.
  void append_extent(ExtentLayer layer, const FileExtent& extent);
  // Removes the part of the stored `run` that lies in `range`. With an empty `range` inside `run`,
  // this splits it there.
  void remove_run_part(ExtentLayer layer, const ExtentRun& run, Range range);

  // Maps the range of `replacement`, which has no hole in the layer, to a copy of its data. Each
  // byte stays in the same snapshots. `end_limit` is as in scan_runs().
  void remap_range(ExtentLayer layer, const FileExtent& replacement, uint64_t end_limit);

  void insert_preserved_extent(const PreservedExtent& preserved);
  void erase_preserved_extent(const PreservedExtent& preserved);
  // Returns the inode's preserved extents in the stripe at `position`.
  std::vector<PreservedExtent> list_preserved_extents(InodeId inode_id,
                                                      ReferencePosition position) const;
  // Visits the preserved extents that end after `offset`, in the order of their ends, until
  // `visitor` returns false. Those of different snapshots can overlap.
  void scan_preserved_extents(ExtentLayer layer, uint64_t offset,
                              absl::FunctionRef<bool(const PreservedExtent&)> visitor) const;

  // Visits the runs that overlap `range`, in order and untrimmed, until `visitor` returns false.
  // None of them may end after `end_limit`; a tight limit avoids a scan over deleted keys.
  void scan_runs(ExtentLayer layer, Range range, uint64_t end_limit,
                 absl::FunctionRef<bool(const ExtentRun&)> visitor) const;
  // Like scan_runs(), for each of their extents that overlaps `range`.
  void scan_extents(ExtentLayer layer, Range range, uint64_t end_limit,
                    absl::FunctionRef<bool(const FileExtent&)> visitor) const;
  // Visits the live and dead extents of the inodes `first_id` to `last_id`, in order. Within a long
  // sequence of deleted ones it calls `gap_handler` with the inode that it has reached, and stops
  // if that returns false.
  void scan_inode_extents(InodeId first_id, InodeId last_id,
                          absl::FunctionRef<bool(ExtentLayer, const FileExtent&)> visitor,
                          absl::FunctionRef<bool(InodeId)> gap_handler) const;
  // Visits the extents of the runs whose first stripe lies between `start` and the end of
  // `last_segment_id`, in the order of those positions. Before each run, and within a long sequence
  // of deleted rows, it passes the position at which a later scan can resume to `should_continue`.
  //
  // A scan that resumes after changes misses no reference that existed all the time, because the
  // parts of a run have no lower position than the run had. It can visit one twice.
  void scan_references(ReferencePosition start, SegmentId last_segment_id,
                       absl::FunctionRef<void(InodeId, const FileExtent&)> visitor,
                       absl::FunctionRef<bool(ReferencePosition)> should_continue) const;

  // In order of epoch, and then of id.
  void list_segment_hints(SegmentId start_id, Epoch epoch_limit, uint32_t limit,
                          proto::HintList& hints) const;
  // Does nothing if the hint has been renewed.
  void clear_segment_hint(const proto::SegmentHint& hint);

  // The segments that have lost data to a swap that some voter may lack, stamped like hints.
  void record_unconfirmed_swap(SegmentId segment_id);
  bool has_unconfirmed_swap(SegmentId segment_id) const;
  proto::HintList list_unconfirmed_swaps(int limit) const;
  // Does nothing if there has been a later swap.
  void clear_unconfirmed_swap(const proto::SegmentHint& swap);

 private:
  void put_run(ExtentLayer layer, const ExtentRun& run);
  void add_to_statistics(int64_t extent_count, int64_t byte_count);

  GroupStore& store_;
  proto::PartitionStatistics& statistics_;
  SnapshotTable& snapshots_;
  uint64_t log_index_ = 0;
  std::string value_buffer_;
};

}  // namespace quorumfs
