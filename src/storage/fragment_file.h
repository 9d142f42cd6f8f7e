// A fragment's file holds its complete blocks. A page is only ever written whole and with one
// value, so a crash or a concurrent write cannot damage stored bytes. Everything here blocks.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "io/disk/disk.h"
#include "protocol/fragment_layout.h"
#include "storage/pending_data.h"

namespace quorumfs {

Result<void> create_storage_directories(Disk& disk);

// Writes blocks to any number of files, bypassing the page cache. Because all writes precede the
// syncs, the files share one commit of the file system's journal.
class FragmentFileWriter {
 public:
  explicit FragmentFileWriter(Disk& disk) : disk_(disk) {}

  // Writes `blocks`, which the sorted `pieces` cover. One free descriptor suffices.
  // `is_new_file` is true unless an earlier sync_files() has made the file's name durable.
  // Stops before a piece that fails its checksum, and returns the blocks of that piece. Returns
  // all of `blocks` if the file cannot be opened, although space and descriptors suffice.
  Result<RangeSet> write_blocks(FragmentKey key, const RangeSet& blocks,
                                std::span<const DataPiece> pieces, bool is_new_file);
  // Makes all written blocks durable. Errors: kUnavailable (no free descriptor), kIoError.
  Result<void> sync_files();

 private:
  // Returns null if the file is damaged.
  Result<std::shared_ptr<File>> open_file(FragmentKey key, bool is_new_file);
  Result<void> sync_and_close_files();

  Disk& disk_;
  std::vector<std::shared_ptr<File>> files_;
  std::set<std::string> changed_directories_;
  Buffer pages_;
};

// Any other error of a write is a failure of the disk.
inline bool is_retryable_write_error(const Error& error) {
  return error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kUnavailable;
}

// Returns the end of the last block that the file has a page for, or 0 if there is no file.
Result<uint64_t> get_fragment_file_end(Disk& disk, FragmentKey key);

// Returns those of `blocks` whose page does not end within the file, or all if there is no file.
// A write to a later page hides the loss, so writers call this first.
Result<RangeSet> find_absent_blocks(Disk& disk, FragmentKey key, const RangeSet& blocks);

// Makes whatever an earlier process wrote to the file durable. Succeeds if there is no file.
Result<void> sync_fragment_file(Disk& disk, FragmentKey key);

// Durably removes the files that exist. One that cannot be removed is logged and skipped.
Result<void> remove_fragment_files(Disk& disk, std::span<const FragmentKey> keys);

// Frees the pages of `blocks`. Succeeds if there is no file.
Result<void> punch_fragment_file(Disk& disk, FragmentKey key, const RangeSet& blocks);

// Returns the owner partitions that have a directory, and the fragments that have a file in one.
Result<std::vector<PartitionId>> list_fragment_directories(Disk& disk);
Result<std::vector<FragmentKey>> list_fragment_files(Disk& disk, PartitionId owner);

// The last two are scheduled as DiskJobClass::kBackgroundRead. Rebuilds need the kernel's
// read-ahead, and verifications the device's own bytes.
enum class CacheMode { kUsePageCache, kUsePageCacheInBackground, kBypassPageCache };

// Reads and verifies blocks. Opens the file on first use.
class FragmentFileReader {
 public:
  // `bytes` is valid during the call only.
  using BlockVisitor = std::function<void(Range block, const char* bytes)>;

  FragmentFileReader(Disk& disk, FragmentKey key, CacheMode cache_mode)
      : disk_(disk), key_(key), cache_mode_(cache_mode) {}

  // Calls `visitor` for each intact block of `blocks`. A block that is absent or fails its
  // checksum is added to `damaged_blocks`. An I/O error proves neither, and is returned.
  // Blocks that lie close together share one read.
  Result<void> read_blocks(const RangeSet& blocks, const BlockVisitor& visitor,
                           RangeSet& damaged_blocks);

 private:
  // Returns the number of bytes of `blocks` whose pages were read into `pages_`.
  Result<uint64_t> read_pages(Range blocks, CacheMode cache_mode, size_t first_page_index);
  bool is_page_intact(uint64_t block_offset, size_t page_index) const;

  Disk& disk_;
  FragmentKey key_;
  CacheMode cache_mode_;
  std::shared_ptr<File> cached_file_;
  std::shared_ptr<File> direct_file_;
  Buffer pages_;
};

}  // namespace quorumfs
