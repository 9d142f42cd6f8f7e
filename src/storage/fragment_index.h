#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "io/disk/disk.h"
#include "proto/storage_index.pb.h"
#include "protocol/fragment_layout.h"

namespace quorumfs {

inline constexpr uint32_t kStorageFormatVersion = 1;
inline constexpr char kIndexPath[] = "storage/index";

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

  // As in KeyValueStore.
  std::vector<std::string> list_files();
  Result<uint64_t> verify_file(const std::string& name);
  // Closes the store, and continues with the closed one in the directory `path` of `disk`.
  Result<void> replace_store(Disk& disk, const std::string& path);

 private:
  // Returns `function(store)`, or the error of a failed replace_store().
  template <typename Function>
  std::invoke_result_t<Function, KeyValueStore&> access_store(Function function) const;
  // Returns the default message for an absent row.
  template <typename Message>
  Result<Message> read_message(std::string_view key) const;
  Result<std::optional<std::string>> read_row(std::string_view key) const;

  // Held exclusively only by replace_store().
  mutable SharedMutex store_mutex_;
  Result<std::unique_ptr<KeyValueStore>> store_ ABSL_GUARDED_BY(store_mutex_);
};

}  // namespace quorumfs
