#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/disk.h"
#include "proto/storage_index.pb.h"
#include "storage/fragment_layout.h"

namespace quorumfs {

inline constexpr uint32_t kStorageFormatVersion = 1;

// One disk's key-value store. Thread-safe; every method blocks.
//   'd'                             StorageDiskState
//   'f' segment shard               RangeList of the stored bytes
//   'p' segment shard block_offset  a partial block up to its last stored byte, and its checksum
//   's'                             ScrubProgress
class FragmentIndex {
 public:
  // Changes that are applied atomically.
  class Batch {
   public:
    // Erases the fragment's row if `ranges` is empty.
    void put_ranges(FragmentKey key, const RangeSet& ranges);
    void put_partial_block(FragmentKey key, uint64_t block_offset, std::string bytes);
    void erase_partial_block(FragmentKey key, uint64_t block_offset);
    void put_disk_state(const proto::StorageDiskState& state);
    void put_scrub_progress(const proto::ScrubProgress& progress);

   private:
    friend class FragmentIndex;
    // An absent value erases the key.
    std::vector<std::pair<std::string, std::optional<std::string>>> changes_;
  };

  explicit FragmentIndex(std::unique_ptr<KeyValueStore> store) : store_(std::move(store)) {}

  // Returns the disk's state, and formats an empty index for `node_id`.
  // Errors: kUnsupportedVersion; kInvalidArgument if the disk belongs to another node.
  Result<proto::StorageDiskState> load_or_format(NodeId node_id);

  // Returns an empty set for an unknown fragment.
  Result<RangeSet> get_ranges(FragmentKey key) const;
  // Returns kBlockLength bytes, of which only the stored ranges are meaningful, or nullopt if the
  // row is absent or corrupt.
  Result<std::optional<Buffer>> get_partial_block(FragmentKey key, uint64_t block_offset) const;
  Result<proto::ScrubProgress> get_scrub_progress() const;
  // Visits the fragments of the segments `first` to `last` in order, until `visitor` returns false.
  Result<void> visit_fragments(SegmentId first, SegmentId last,
                               const std::function<bool(FragmentKey)>& visitor) const;

  // Applies `batch` and makes it durable.
  Result<void> commit_batch(const Batch& batch);

 private:
  std::unique_ptr<KeyValueStore> store_;
};

}  // namespace quorumfs
