// Decides which segments and which extents are worth rewriting. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "maintenance/options.h"
#include "metadata/file_extent.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// Returns the data bytes that the sealed ranges of `record` have room for.
uint64_t get_stored_bytes(const proto::SegmentRecord& record);

// True if the segment, with `live_bytes`, may need compaction now or once it is sealed.
bool is_compaction_candidate(const MaintenanceOptions& options, const proto::SegmentRecord& record,
                             uint64_t live_bytes);

// Returns the segments among the closed `candidates` to rewrite, most urgent first. With
// `is_urgent`, segments that are still losing data are not spared.
std::vector<const proto::SegmentRecord*> select_segments_to_compact(
    const MaintenanceOptions& options, std::span<const proto::SegmentRecord> candidates,
    int64_t wall_time_ns, bool is_urgent);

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
