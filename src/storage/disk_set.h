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

  // True for one dead timeout after such a start, because the old disk may only be unmounted.
  bool has_recently_replaced_disk() const;
  // Unless this is kNone, a range that the node does not list may still exist.
  UnlistedRanges find_unlisted_ranges(FragmentKey key) const;
  // Returns the working disks that hold a copy of the fragment, the stalled ones last.
  DiskList find_holders(FragmentKey key) const;

  // Returns the disk that a write to the fragment would use. For a new fragment, or one whose
  // disks are full, it is drawn by available space, from the disks that are not stalled if they
  // have any.
  Result<StorageDisk*> choose_write_disk(FragmentKey key, uint64_t length, SpaceClass space_class);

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
  Result<void> check_health() const;
  StorageDisk* find_working_disk(size_t disk_index) const;
  // Returns, for each disk index, the indexes of the `keys` that the disk holds.
  std::vector<std::vector<size_t>> group_by_disk(const std::vector<FragmentKey>& keys) const;
  Result<StorageDisk*> choose_new_disk();
  Task<Result<Buffer>> read_from_copies(FragmentKey key, RangeSet ranges, CacheMode cache_mode,
                                        Deadline deadline);

  Runtime& runtime_;
  const StorageOptions& options_;
  const TimePoint start_time_ = runtime_.get_time();
  FragmentDirectory directory_;
  std::vector<std::unique_ptr<StorageDisk>> disks_;
};

}  // namespace quorumfs
