#pragma once

#include <span>
#include <vector>

#include "client/data/batch_read.h"

namespace quorumfs {

// Reads slices from storage nodes. It groups them by segment into batches, so that many small
// extents cost one request per fragment, and retries a failed batch with a fresh layout.
class SegmentReader {
 public:
  SegmentReader(DataPathContext& context, NodeHealthTable& health, LayoutCache& layouts);

  // Writes each slice to `output` at its output_offset.
  // Errors: kSegmentReclaimed, kRangeMissing (on five nodes or more), kUnavailable, kCorruption.
  Task<Result<void>> read_slices(std::vector<StripeSlice> slices, char* output,
                                 ReadDeadline deadline);

  const ReadWindow& get_window() const { return reads_.window; }

 private:
  struct Batch {
    std::span<const StripeSlice> slices;
    SharedLocations locations;
    char* output = nullptr;
    ReadWindow::Permit* permit = nullptr;
    bool is_layout_fresh = false;
    ShardSet stalled_shards;
    // Fails at the first stripe that needs a stalled shard.
    bool is_speculative = false;
  };

  Task<Result<void>> read_within_window(Batch batch, ReadDeadline deadline);
  Task<Result<void>> read_batch(Batch batch, ReadDeadline& deadline);
  // Reads the two halves of a batch whose stripes are not all on the same 10 nodes.
  Task<Result<void>> read_halves(Batch batch, ReadDeadline& deadline);
  void report_damage(SegmentId segment_id, const BatchRead& read);

  DataPathContext& context_;
  LayoutCache& layouts_;
  ReadContext reads_;
};

}  // namespace quorumfs
