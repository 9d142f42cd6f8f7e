#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "storage/storage_disk.h"

namespace quorumfs {

// Whether a disk that is not working may hold ranges of a fragment. The highest value applies.
enum class UnlistedRanges {
  kNone,
  // The disk was replaced, has been unavailable for the dead timeout, or cannot read some blocks.
  kOnDeadDisk,
  kOnUnavailableDisk,
};

// The disks of one node. An operation waits only for the disks that hold its fragments. It omits a
// disk that is not working, whose fragments are written to another. If that disk returns, such a
// fragment has two copies, and consists of the ranges of both.
//
// One disk may be the *fast disk*, which takes the writes; the others are *data disks*. The
// FragmentMover removes bytes from the fast disk once they are durable on a data disk. So every
// operation finishes on the fast disk before it looks up the fragment's data disks.
class DiskSet {
 public:
  using DiskList = absl::InlinedVector<StorageDisk*, 2>;

  // `options` must outlive the set.
  DiskSet(Runtime& runtime, size_t disk_count, const StorageOptions& options)
      : runtime_(runtime), options_(options), disks_(disk_count) {}

  // Calls FragmentStore::open(). At least one call must succeed before the first operation.
  Result<void> open_disk(Disk& disk, size_t disk_index, NodeId node_id,
                         FragmentStore::DamageHandler damage_handler);
  // By disk index. Null for a disk that could not be opened.
  const std::vector<std::unique_ptr<StorageDisk>>& get_disks() const { return disks_; }

  size_t get_data_disk_count() const { return disks_.size() - (options_.fast_disk_index ? 1 : 0); }
  // Returns null unless the node has a fast disk that is working.
  StorageDisk* find_fast_disk() const;
  // The fast disk takes no writes while this is false, as it is initially.
  void set_fast_disk_enabled(bool is_enabled) { is_fast_disk_enabled_ = is_enabled; }
  void set_fast_entry_handler(FragmentDirectory::EntryHandler handler) {
    directory_.set_entry_handler(options_.fast_disk_index.value(), std::move(handler));
  }
  // Returns the bytes of the fast disk for which the data disks must keep space.
  uint64_t get_unmoved_bytes() const;
  // These count the bytes that the moves in progress have stored on data disks.
  void add_copied_bytes(uint64_t length) { copied_bytes_ += length; }
  void remove_copied_bytes(uint64_t length) { copied_bytes_ -= length; }
  // Sums over the working data disks, less get_unmoved_bytes().
  uint64_t get_available_bytes(SpaceClass space_class) const;
  bool is_reserve_exhausted() const;

  // True for one dead timeout after such a start, because the old disk may only be unmounted.
  bool has_recently_replaced_disk() const;
  // Unless this is kNone, a range that the node does not list may still exist.
  UnlistedRanges find_unlisted_ranges(FragmentKey key) const;
  // Returns the working data disks that hold a copy of the fragment, the stalled ones last.
  DiskList find_data_holders(FragmentKey key) const;

  // Returns the disk that a write to the fragment would use.
  Result<StorageDisk*> choose_write_disk(FragmentKey key, Range range, SpaceClass space_class);
  // Like choose_write_disk(), among the data disks. For a new fragment, or one whose disks are
  // full, it is drawn by available space, from the disks that are not stalled if they have any.
  Result<StorageDisk*> choose_data_disk(FragmentKey key, uint64_t length, SpaceClass space_class);

  // These are the operations of StorageDisk and FragmentStore, over all disks.
  // Errors: kIoError if no disk is working.
  Task<Result<void>> write_bytes(FragmentKey key, DataPiece piece, SpaceClass space_class,
                                 Deadline deadline);
  Task<Result<void>> probe_write_path(SpaceClass space_class, Deadline deadline);
  Task<Result<void>> wait_until_durable(FragmentKey key, RangeSet ranges, Deadline deadline);
  Task<Result<Buffer>> read_ranges(FragmentKey key, RangeSet ranges, CacheMode cache_mode,
                                   Deadline deadline);
  // Includes the bytes that are not durable yet.
  Task<Result<RangeSet>> get_present_ranges(FragmentKey key, Deadline deadline);
  // Has nullopt for a fragment whose disk gave an error, or no answer before `deadline`.
  // Errors: kTooLarge beyond `max_range_count` ranges.
  Task<Result<std::vector<std::optional<RangeSet>>>> get_durable_ranges(
      std::vector<FragmentKey> keys, bool is_index_only, size_t max_range_count, Deadline deadline);
  // Verifies the lengths of a bounded number of files, from those of the segment `first` on.
  // Returns the segment to continue with, or 0 after the last file.
  Task<Result<SegmentId>> verify_next_files(SegmentId first, Deadline deadline);
  bool request_rereads();
  Task<Result<void>> discard_blocks(FragmentKey key, RangeSet blocks, Deadline deadline);
  Task<Result<void>> delete_fragments(std::vector<FragmentKey> keys, Deadline deadline);
  // Drops the blocks that overlap `ranges`, and reports them as damaged.
  Task<Result<void>> drop_blocks(FragmentKey key, RangeSet ranges, Deadline deadline);
  Result<std::vector<FragmentKey>> list_fragments(SegmentId first, SegmentId last,
                                                  size_t limit) const;

 private:
  // Returns the working disks of a fragment one by one, for operations that suspend on each.
  class HolderCursor;
  using BatchOperation = std::function<Task<void>(StorageDisk&, const std::vector<size_t>&)>;

  Result<void> check_health() const;
  StorageDisk* find_working_disk(size_t disk_index) const;
  StorageDisk* find_data_disk(size_t disk_index) const;
  // Returns the fast disk if it is working and holds a copy of the fragment.
  StorageDisk* find_fast_holder(FragmentKey key) const;
  // Runs `operation` with each disk and the indexes of `keys` that it holds.
  Task<void> run_on_holders(const std::vector<FragmentKey>& keys, BatchOperation operation);
  Task<void> run_on_data_holders(const std::vector<FragmentKey>& keys,
                                 const std::vector<size_t>& indexes, BatchOperation operation);
  // Returns kNoGrowth if the write would take space that get_unmoved_bytes() need.
  SpaceClass limit_space_class(uint64_t length, SpaceClass space_class) const;
  // A stall alone can be a long checkpoint, which delays no write.
  bool is_fast_disk_hung() const;
  bool can_write_to_fast_disk(uint64_t length, SpaceClass space_class) const;
  Result<StorageDisk*> choose_new_disk();
  Task<Result<Buffer>> read_from_fast_disk(FragmentKey key, RangeSet ranges, CacheMode cache_mode,
                                           Deadline deadline);
  Task<Result<Buffer>> read_from_copies(FragmentKey key, RangeSet ranges, CacheMode cache_mode,
                                        Deadline deadline);

  Runtime& runtime_;
  const StorageOptions& options_;
  const TimePoint start_time_ = runtime_.get_time();
  FragmentDirectory directory_;
  std::vector<std::unique_ptr<StorageDisk>> disks_;
  bool is_fast_disk_enabled_ = false;
  // Until a later write to it succeeds.
  bool has_fast_write_timed_out_ = false;
  uint64_t copied_bytes_ = 0;
  prometheus::Counter& bypass_bytes_counter_ = runtime_.get_metrics().get_counter(
      "storage_fast_bypass_bytes_total",
      "Bytes of clients' shards that were sent to a data disk although the node has a fast disk.");
};

}  // namespace quorumfs
