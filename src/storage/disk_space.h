#pragma once

#include <cstdint>
#include <optional>

#include "io/disk/disk.h"
#include "storage/storage_options.h"

namespace quorumfs {

// How much of the reserve a write may use: none, a fifth, or all. Backfill has a deadline, and
// compaction frees space, so they may use all. With kNoGrowth, only a repeated write succeeds.
// kHeadroom also has a part of the headroom, for a copy whose source is discarded next.
enum class SpaceClass { kNoGrowth, kClient, kRepair, kReserve, kHeadroom };

// Accounts for the space of one disk between measurements of its file system.
class DiskSpace {
 public:
  explicit DiskSpace(const StorageOptions& options) : options_(options) {}

  void set_totals(uint64_t used_bytes, uint64_t fragment_count);
  void record_growth(uint64_t length, bool is_new_fragment);
  void record_removal(uint64_t length, bool is_whole_fragment);
  // Returns a counter of all bytes that were ever added.
  uint64_t get_added_bytes() const { return added_bytes_; }
  // Sets the free space of the file system, in which the first `written_bytes` of
  // get_added_bytes() are already allocated.
  void set_file_system_free_bytes(uint64_t free_bytes, uint64_t written_bytes);
  // `pending_file_count` fragments have no file yet. Each new fragment counts as one inode.
  void set_file_system_inodes(const DiskUsage& usage, uint64_t pending_file_count);

  uint64_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_fragment_count() const { return fragment_count_; }
  // Space that other programs use on the same file system does not count.
  uint64_t get_capacity_bytes() const { return used_bytes_ + get_free_bytes(); }
  uint64_t get_usable_bytes() const { return get_capacity_bytes() - get_reserve_bytes(); }
  uint64_t get_available_bytes(SpaceClass space_class) const;
  // A client write may end inside the reserve, so that a disk is full for all lengths at once.
  // With kHeadroom, the `length` 0 of a probe stands for the largest shard.
  bool has_space(uint64_t length, SpaceClass space_class) const;
  // True if the free space is below the largest shard, and at most a quarter of the reserve,
  // once `pending_bytes` more are stored.
  bool is_reserve_exhausted(uint64_t pending_bytes) const;

 private:
  uint64_t get_reserve_bytes() const;
  // Includes `headroom_percent` of the headroom, which `capacity_bytes` limits to `journal_bytes`.
  uint64_t get_free_bytes(uint64_t headroom_percent = 0) const;

  const StorageOptions& options_;
  uint64_t used_bytes_ = 0;
  uint64_t fragment_count_ = 0;
  uint64_t added_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  // Includes `headroom_bytes_`.
  uint64_t file_system_free_bytes_ = 0;
  uint64_t headroom_bytes_ = 0;
  // Without the `inode_headroom_` that no fragment may use. Absent if inodes are unlimited.
  std::optional<uint64_t> free_inode_count_;
  uint64_t inode_headroom_ = 0;
  uint64_t bytes_per_inode_ = 0;
};

}  // namespace quorumfs
