// Decides which segments and which extents are worth rewriting.
#pragma once

#include <span>
#include <vector>

#include "maintenance/options.h"
#include "proto/segments.pb.h"
#include "protocol/file_extent.h"

namespace quorumfs {

// Returns the data bytes that the sealed ranges of `record` have room for.
uint64_t get_stored_bytes(const proto::SegmentRecord& record);

class CompactionPolicy {
 public:
  // `segment_byte_limit` is get_segment_byte_limit() of the cluster.
  CompactionPolicy(const MaintenanceOptions& options, uint64_t segment_byte_limit);

  // True if the segment, with `live_bytes`, may need compaction now or once it is sealed.
  bool is_candidate(const proto::SegmentRecord& record, uint64_t live_bytes) const;

  // Returns the segments among the closed `candidates` to rewrite, most urgent first, in groups
  // that should be deleted before the next one starts. With `is_urgent`, segments that are still
  // losing data are not spared.
  std::vector<std::vector<SegmentId>> select_groups(
      std::span<const proto::SegmentRecord> candidates, int64_t wall_time_ns, bool is_urgent) const;
  // True if the rewrite frees so little that it waits while the cluster is busy, for at most one
  // sweep period.
  bool is_deferrable(const proto::SegmentRecord& record, int64_t wall_time_ns) const;

  bool is_sparse(const proto::SegmentRecord& record, uint64_t live_bytes) const;

 private:
  const MaintenanceOptions& options_;
  uint64_t small_segment_bytes_;
  uint64_t max_group_bytes_;
};

// Returns the number of small extents from which a file is merged while it is still being written.
// It depends on the inode, so that the logs of one job do not reach it together.
uint64_t get_hot_file_extent_count(InodeId inode_id);

// Collects a file's extents, in order, into runs that become one extent each.
class MergePlanner {
 public:
  // A file that is still being written is merged only where its extents are very small.
  explicit MergePlanner(bool is_file_hot) : is_file_hot_(is_file_hot) {}

  // Both return the extents to rewrite, of the run that the call has ended.
  std::vector<FileExtent> add_extent(const FileExtent& extent);
  std::vector<FileExtent> finish_run();

 private:
  bool is_file_hot_;
  std::vector<FileExtent> run_;
};

}  // namespace quorumfs
