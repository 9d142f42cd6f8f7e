#pragma once

#include <set>
#include <span>
#include <vector>

#include "client/data/data_path.h"
#include "maintenance/leader_context.h"
#include "metadata/file_extent.h"

namespace quorumfs {

// Moves extents of any files into large stripes of a new segment, as an ordinary client: it reads,
// writes with all 14 shards durable, and swaps the bytes that have not changed meanwhile.
// It may be destroyed at any point; what it has written and not swapped is garbage.
class ExtentRewriter {
 public:
  // Awaited after each batch with the batch's cost in bytes.
  using Throttle = std::function<Task<void>(uint64_t cost_bytes)>;

  // A batch becomes one stripe. Coding and sending it blocks the event loop of a partition's
  // leader, so it grows beyond `mixed_batch_bytes` only with consecutive bytes of one file, which
  // read faster from a larger stripe.
  ExtentRewriter(const LeaderContext& context, DataPath& data_path, uint64_t mixed_batch_bytes,
                 Throttle throttle);

  // Adds `extent` to the batch, and first rewrites the batch if it has no room. Add extents in
  // fragment order where possible. Errors: those of writing and swapping.
  Task<Result<void>> add_extent(InodeId inode_id, FileExtent extent);
  Task<Result<void>> flush_batch();

  // Of the batches whose swaps all succeeded.
  uint64_t get_rewritten_bytes() const { return rewritten_bytes_; }
  // A segment that cannot be read is skipped from then on, and its first error is kept here.
  const Result<void>& get_read_result() const { return read_result_; }

 private:
  struct Item {
    InodeId inode_id = 0;
    FileExtent extent;
    Buffer data;
  };

  Task<Result<void>> read_items(std::span<Item> items);
  Task<void> read_batch(std::vector<Item>& items);
  // `items` are sorted by file and offset, and `data` is their bytes.
  Task<Result<void>> write_and_swap(std::vector<Item>& items, Buffer data);
  // `items` belong to one file, and `replacement` maps the first of them.
  Task<Result<void>> swap_file(std::span<const Item> items, FileExtent replacement);

  const LeaderContext& context_;
  DataPath& data_path_;
  uint64_t mixed_batch_bytes_;
  Throttle throttle_;
  prometheus::Counter& written_bytes_counter_;
  std::vector<Item> batch_;
  uint64_t batch_bytes_ = 0;
  uint64_t rewritten_bytes_ = 0;
  std::set<SegmentId> unreadable_segments_;
  Result<void> read_result_;
};

}  // namespace quorumfs
