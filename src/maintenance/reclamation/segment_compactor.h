#pragma once

#include "maintenance/reclamation/extent_rewriter.h"
#include "maintenance/reclamation/segment_marker.h"

namespace quorumfs {

// Moves the live data out of the partition's sparse and small segments, and has them deleted.
class SegmentCompactor {
 public:
  enum class Scope {
    // Only segments that repair or a checksum mismatch needs rewritten.
    kRequiredOnly,
    // While the cluster is busy, without those that are deferrable.
    kIdleSegments,
    kAllSegments,
  };

  SegmentCompactor(const LeaderContext& context, SegmentMonitor& monitor, SegmentMarker& marker,
                   FragmentSweeper& sweeper)
      : context_(context), monitor_(monitor), marker_(marker), sweeper_(sweeper) {}

  // Makes one pass over the candidates that are closed and were opened before `end_epoch`. The
  // error of a partition is returned after the segments that do not need it.
  Task<Result<void>> compact_segments(Scope scope, Epoch end_epoch, ExtentRewriter& rewriter);
  // True if the running pass may still reach a segment with `needs_rewrite`, or delay the next pass
  // that does.
  bool may_delay_repair() const {
    return has_found_repair_ || expects_repair_ ||
           context_.table.get_rewrite_request_count() != rewrite_request_count_;
  }

 private:
  // Sets `is_pass_ended` if the cluster has become busy. Errors: kNoSpace if a sparse segment is
  // left for lack of space.
  Task<Result<void>> compact_page(const std::vector<SegmentId>& segment_ids, Scope scope,
                                  ExtentRewriter& rewriter, PartitionErrors& errors,
                                  bool& is_pass_ended);
  // Frees the garbage of the sparse segments in place. Returns true if any of them has shrunk.
  Task<bool> discard_garbage(const std::vector<SegmentId>& segment_ids, Scope scope);
  RangeSet get_stored_ranges(SegmentId segment_id) const;
  // Copies as much of one sparse segment as fits into the nodes' reserve or headroom, so that
  // discard_garbage() can free it. Returns true if it has copied any.
  Task<bool> rewrite_segment_prefix(const std::vector<SegmentId>& segment_ids, Scope scope,
                                    ExtentRewriter& rewriter, PartitionErrors& errors);
  // Returns those of load_candidates() that are sparse, have no holder and allow a discard.
  Task<std::vector<proto::SegmentRecord>> load_discard_candidates(
      std::vector<SegmentId> segment_ids, Scope scope);
  // Also removes the segments that turned out not to be candidates from the index.
  Task<std::vector<proto::SegmentRecord>> load_candidates(std::vector<SegmentId> segment_ids,
                                                          Scope scope);
  // Keeps this partition's share of the nodes' reserve to one group. A stripe that one node refuses
  // is garbage on 13 others, and without a reserve no segment could be emptied any more.
  // Errors: kNoSpace; kBusy.
  Task<Result<void>> wait_for_space();
  // Omits the segments whose rewrite would take space that it does not give back at once, beyond
  // the limits for that. Records the duplication of the others that a backup keeps. Sets
  // `space_result` to kNoSpace if a sparse segment does not fit.
  Task<Result<std::vector<ReferenceQuery>>> select_affordable_segments(
      std::vector<ReferenceQuery> segments, Result<void>& space_result);
  // Omits the segments that could be emptied only in part, because a partition does not answer or
  // one of its voters lacks earlier swaps.
  Task<std::vector<ReferenceQuery>> select_reachable_segments(std::vector<SegmentId> segment_ids,
                                                              PartitionErrors& errors);
  // Calls confirm_swaps() for the partitions that may refer to `segments`.
  Task<void> confirm_partitions(const std::vector<ReferenceQuery>& segments,
                                PartitionErrors& errors);
  // Copies the stripes that start before the fragment offset `end_offset`.
  Task<Result<void>> rewrite_segments(std::vector<ReferenceQuery> segments,
                                      ExtentRewriter& rewriter, PartitionErrors& errors,
                                      uint64_t end_offset = UINT64_MAX);

  const LeaderContext& context_;
  SegmentMonitor& monitor_;
  SegmentMarker& marker_;
  FragmentSweeper& sweeper_;
  // The running pass has loaded a candidate with `needs_rewrite`.
  bool has_found_repair_ = false;
  // The pass before it had, or there has been a request since that pass started.
  bool expects_repair_ = false;
  // Of the segment table, at the start of the running pass.
  uint64_t rewrite_request_count_ = 0;
};

}  // namespace quorumfs
