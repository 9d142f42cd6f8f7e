#pragma once

#include <set>
#include <span>
#include <vector>

#include "common/metrics.h"
#include "io/runtime/task_scope.h"
#include "maintenance/leader_context.h"
#include "maintenance/reclamation/swap_pacer.h"
#include "proto/compaction.pb.h"
#include "protocol/file_extent.h"

namespace quorumfs {

// What the rewriters of one partition's leader share.
struct RewriteState {
  // Applying a swap blocks the commits of every replica, so it stays well below
  // kMaxSwapExtentCount.
  static constexpr int kMaxExtentsPerSwap = 256;

  SwapPacer pacer;
  // Limits the extents in all swaps in flight.
  Semaphore swap_slots{kMaxExtentsPerSwap};
  // Shifts the choice of the storage nodes that copy. It changes after a failed copy.
  uint64_t copier_offset = 0;
};

// Moves extents of any files into large stripes of new segments. Storage nodes copy each batch into
// one stripe, and then this class swaps the bytes that have not changed meanwhile. It may be
// destroyed at any point; what has been copied and not swapped is garbage.
class ExtentRewriter {
 public:
  // Awaited before each batch with the batch's cost in bytes. Returns the urgency of its copy.
  using Throttle = std::function<Task<double>(uint64_t cost_bytes)>;

  // The swaps are small and wait for the SwapPacer while `is_paced` returns true.
  ExtentRewriter(const LeaderContext& context, RewriteState& state, Throttle throttle,
                 std::function<bool()> is_paced);

  // Adds `extent` to the batch, and first starts the batch if it has no room. Add extents in
  // fragment order where possible. Errors: the first of any earlier copy or swap.
  Task<Result<void>> add_extent(InodeId inode_id, FileExtent extent);
  // Starts the last batch and waits for all.
  Task<Result<void>> finish_batches();
  // Waits for the running batches, and forgets their error and the extents that have not started.
  Task<void> reset_batches();
  // Lets the copies until reset_batches() use the nodes' headroom.
  void enable_headroom() { may_use_headroom_ = true; }
  // Asks one storage node whether its clients keep it busy. One that does not answer counts as
  // busy.
  Task<bool> is_cluster_busy();

  // Of the batches whose swaps all succeeded.
  uint64_t get_rewritten_bytes() const { return rewritten_bytes_; }
  // A segment that cannot be read is skipped from then on, and its first error is kept here.
  const Result<void>& get_read_result() const { return read_result_; }
  bool has_skipped_extents(InodeId inode_id) const { return skipped_inode_ids_.contains(inode_id); }

 private:
  struct Item {
    InodeId inode_id = 0;
    FileExtent extent;
  };

  Task<Result<void>> start_batch();
  Task<void> run_batch(size_t copier_index, std::vector<Item> items, double urgency);
  // Returns the stripe that holds exactly `items`, after removing those that could not be read.
  Task<Result<FileExtent>> copy_items(size_t copier_index, std::vector<Item>& items,
                                      proto::CopyExtentsRequest request);
  Task<Result<proto::CopyExtentsResponse>> call_copier(size_t copier_index,
                                                       proto::CopyExtentsRequest request);
  // `items` are sorted by file and offset, and `replacement` maps the first of them.
  Task<Result<void>> swap_items(std::span<const Item> items, FileExtent replacement);
  Task<Result<void>> swap_file(std::span<const Item> items, FileExtent replacement);
  Task<Result<void>> send_swap(InodeId inode_id, proto::SwapExtentsRequest request);

  const LeaderContext& context_;
  RewriteState& state_;
  Throttle throttle_;
  std::function<bool()> is_paced_;
  prometheus::Counter& swapped_extents_;
  std::vector<Item> batch_;
  uint64_t batch_bytes_ = 0;
  uint64_t rewritten_bytes_ = 0;
  bool may_use_headroom_ = false;
  std::set<size_t> busy_copier_indexes_;
  WaitQueue batch_finished_;
  std::set<SegmentId> unreadable_segments_;
  std::set<InodeId> skipped_inode_ids_;
  Result<void> read_result_;
  Result<void> batch_result_;
  TaskScope batch_tasks_;
};

}  // namespace quorumfs
