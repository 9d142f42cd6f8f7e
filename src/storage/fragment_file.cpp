#include "storage/fragment_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr char kFragmentsDirectory[] = "storage/fragments";
// One write delays a journal write on the same device by at most this many pages.
constexpr uint64_t kMaxWritePageCount = 256;
constexpr uint64_t kMaxReadPageCount = 128;
// Reading this many unneeded pages costs less than another request to the disk.
constexpr uint64_t kMaxReadGapPageCount = 8;

std::string get_directory_path(PartitionId owner) {
  return fmt::format("{}/{}", kFragmentsDirectory, owner);
}

std::string get_directory_path(FragmentKey key) {
  return get_directory_path(get_segment_owner(key.segment_id));
}

std::string get_file_path(FragmentKey key) {
  return get_directory_path(key) + "/" + format_fragment_key(key);
}

uint64_t get_page_offset(uint64_t block_offset) {
  return block_offset / kBlockLength * kPageLength;
}

// Returns 0 if there is no file.
Result<uint64_t> get_file_size(Disk& disk, FragmentKey key) {
  Result<std::shared_ptr<File>> file = disk.open_file(get_file_path(key), {});
  if (has_error(file, ErrorCode::kNotFound)) return 0;
  QFS_RETURN_IF_ERROR(file);
  return (*file)->get_size();
}

// A sync that was attempted and failed must not be retried, even after kNoSpace.
Result<void> classify_sync_result(Result<void> result) {
  if (!result && result.error().code != ErrorCode::kUnavailable) {
    result.error().code = ErrorCode::kIoError;
  }
  return result;
}

void encode_pages(FragmentKey key, Range blocks, std::span<const DataPiece> pieces, char* page) {
  for (uint64_t offset = blocks.begin; offset < blocks.end; offset += kBlockLength) {
    copy_from_pieces(pieces, get_block_at(offset), page);
    const uint32_t checksum = compute_block_checksum(key, offset, {page, kBlockLength});
    std::memcpy(page + kBlockLength, &checksum, sizeof checksum);
    page += kPageLength;
  }
}

}  // namespace

Result<void> create_storage_directories(Disk& disk) {
  QFS_RETURN_IF_ERROR(disk.create_directory("storage"));
  return disk.create_directory(kFragmentsDirectory);
}

Result<std::shared_ptr<File>> FragmentFileWriter::open_file(FragmentKey key, bool is_new_file) {
  Result<void> result;
  if (is_new_file && !changed_directories_.contains(get_directory_path(key))) {
    result = disk_.create_directory(get_directory_path(key));
    if (has_error(result, ErrorCode::kIoError)) return Failure(std::move(result.error()));
    if (result) changed_directories_.insert(get_directory_path(key));
  }
  Result<std::shared_ptr<File>> file = result.and_then(
      [&] { return disk_.open_file(get_file_path(key), {.create = true, .is_direct = true}); });
  if (has_error(file, ErrorCode::kNotFound) && !is_new_file) return open_file(key, true);
  if (!has_error(file, ErrorCode::kUnavailable) || files_.empty()) {
    if (file || is_retryable_write_error(file.error())) return file;
    QFS_LOG_WARNING("{}", format_error(file.error()));
    return nullptr;
  }
  QFS_RETURN_IF_ERROR(sync_and_close_files());
  return open_file(key, is_new_file);
}

Result<RangeSet> FragmentFileWriter::write_blocks(FragmentKey key, const RangeSet& blocks,
                                                  std::span<const DataPiece> pieces,
                                                  bool is_new_file) {
  if (blocks.empty()) return {};
  QFS_CHECK(blocks.get_difference(get_piece_ranges(pieces)).empty());
  QFS_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_file(key, is_new_file));
  // If the whole disk has failed, the journal record that drops the blocks fails too.
  if (file == nullptr) return blocks;
  files_.push_back(file);
  constexpr uint64_t kMaxLength = kMaxWritePageCount * kBlockLength;
  const size_t buffer_size = get_page_offset(std::min(blocks.get_total_length(), kMaxLength));
  if (pages_.size() < buffer_size) pages_ = Buffer::allocate_aligned(buffer_size);
  for (const Range& range : blocks) {
    for (uint64_t begin = range.begin; begin < range.end; begin += kMaxLength) {
      const Range part{begin, std::min(range.end, begin + kMaxLength)};
      encode_pages(key, part, pieces, pages_.get_mutable_data());
      if (RangeSet damaged_blocks = find_damaged_blocks(pieces, part); !damaged_blocks.empty()) {
        return damaged_blocks;
      }
      QFS_RETURN_IF_ERROR(
          file->write(get_page_offset(begin), {pages_.data(), get_page_offset(part.get_length())}));
    }
  }
  return {};
}

Result<void> FragmentFileWriter::sync_and_close_files() {
  for (const std::shared_ptr<File>& file : std::exchange(files_, {})) {
    QFS_RETURN_IF_ERROR(classify_sync_result(file->sync()));
  }
  return {};
}

Result<void> FragmentFileWriter::sync_files() {
  QFS_RETURN_IF_ERROR(sync_and_close_files());
  for (const std::string& directory : changed_directories_) {
    QFS_RETURN_IF_ERROR(classify_sync_result(disk_.sync_directory(directory)));
  }
  return {};
}

Result<uint64_t> get_fragment_file_end(Disk& disk, FragmentKey key) {
  QFS_ASSIGN_OR_RETURN(const uint64_t size, get_file_size(disk, key));
  return (size + kPageLength - 1) / kPageLength * kBlockLength;
}

Result<RangeSet> find_absent_blocks(Disk& disk, FragmentKey key, const RangeSet& blocks) {
  if (blocks.empty()) return RangeSet();
  QFS_ASSIGN_OR_RETURN(const uint64_t size, get_file_size(disk, key));
  return blocks.get_difference(RangeSet({0, size / kPageLength * kBlockLength}));
}

Result<void> sync_fragment_file(Disk& disk, FragmentKey key) {
  Result<std::shared_ptr<File>> file = disk.open_file(get_file_path(key), {});
  if (has_error(file, ErrorCode::kNotFound)) return {};
  QFS_RETURN_IF_ERROR(file);
  QFS_RETURN_IF_ERROR((*file)->sync());
  QFS_RETURN_IF_ERROR(disk.sync_directory(kFragmentsDirectory));
  return disk.sync_directory(get_directory_path(key));
}

Result<void> remove_fragment_files(Disk& disk, std::span<const FragmentKey> keys) {
  std::set<std::string> directories;
  for (const FragmentKey key : keys) {
    if (has_error(disk.open_file(get_file_path(key), {}), ErrorCode::kNotFound)) continue;
    if (const Result<void> result = disk.remove_file(get_file_path(key)); !result) {
      QFS_LOG_WARNING("the next scrub pass repeats a removal: {}", format_error(result.error()));
      continue;
    }
    directories.insert(get_directory_path(key));
  }
  for (const std::string& directory : directories) {
    QFS_RETURN_IF_ERROR(disk.sync_directory(directory));
  }
  return {};
}

Result<void> punch_fragment_file(Disk& disk, FragmentKey key, const RangeSet& blocks) {
  Result<std::shared_ptr<File>> file = disk.open_file(get_file_path(key), {});
  if (has_error(file, ErrorCode::kNotFound)) return {};
  QFS_RETURN_IF_ERROR(file);
  for (const Range& range : blocks) {
    QFS_RETURN_IF_ERROR(
        (*file)->punch_hole(get_page_offset(range.begin), get_page_offset(range.get_length())));
  }
  // XFS and ext4 reuse the space only after their journal has the change.
  return (*file)->sync();
}

Result<std::vector<PartitionId>> list_fragment_directories(Disk& disk) {
  QFS_ASSIGN_OR_RETURN(const auto names, disk.list_directory(kFragmentsDirectory));
  std::vector<PartitionId> owners;
  for (const std::string& name : names) {
    if (PartitionId owner = 0; absl::SimpleAtoi(name, &owner)) owners.push_back(owner);
  }
  return owners;
}

Result<std::vector<FragmentKey>> list_fragment_files(Disk& disk, PartitionId owner) {
  QFS_ASSIGN_OR_RETURN(const auto names, disk.list_directory(get_directory_path(owner)));
  std::vector<FragmentKey> keys;
  for (const std::string& name : names) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(name, '.');
    SegmentId segment_id = 0;
    uint32_t shard_index = 0;
    if (absl::SimpleHexAtoi(parts.first, &segment_id) &&
        absl::SimpleAtoi(parts.second, &shard_index) && shard_index < kShardCount) {
      keys.push_back({segment_id, static_cast<uint8_t>(shard_index)});
    }
  }
  return keys;
}

Result<void> FragmentFileReader::read_blocks(const RangeSet& blocks, const BlockVisitor& visitor,
                                             RangeSet& damaged_blocks) {
  const std::vector<Range> block_list = list_blocks(blocks);
  for (auto next = block_list.begin(); next != block_list.end();) {
    const auto first = next;
    const uint64_t begin = first->begin;
    uint64_t end = begin;
    while (next != block_list.end() && next->begin - end <= kMaxReadGapPageCount * kBlockLength &&
           next->end - begin <= kMaxReadPageCount * kBlockLength) {
      end = next++->end;
    }
    const size_t buffer_size = get_page_offset(end - begin);
    if (pages_.size() < buffer_size) pages_ = Buffer::allocate_aligned(buffer_size);
    const uint64_t read_length = read_pages({begin, end}, cache_mode_, 0).value_or(0);
    for (const Range& block : std::span(first, next)) {
      const size_t index = (block.begin - begin) / kBlockLength;
      if (block.end > begin + read_length || !is_page_intact(block.begin, index)) {
        // The second read rules out a corrupt cached page, and a bad sector in the read-ahead.
        QFS_ASSIGN_OR_RETURN(const uint64_t block_length,
                             read_pages(block, CacheMode::kBypassPageCache, index));
        if (block_length == 0 || !is_page_intact(block.begin, index)) {
          damaged_blocks.add(block);
          continue;
        }
      }
      visitor(block, pages_.data() + index * kPageLength);
    }
  }
  return {};
}

Result<uint64_t> FragmentFileReader::read_pages(Range blocks, CacheMode cache_mode,
                                                size_t first_page_index) {
  const bool is_direct = cache_mode == CacheMode::kBypassPageCache;
  std::shared_ptr<File>& file = is_direct ? direct_file_ : cached_file_;
  if (!file) {
    auto opened = disk_.open_file(get_file_path(key_), {.is_direct = is_direct});
    if (has_error(opened, ErrorCode::kNotFound)) return 0;
    QFS_ASSIGN_OR_RETURN(file, std::move(opened));
  }
  const std::span<char> pages(pages_.get_mutable_data() + first_page_index * kPageLength,
                              get_page_offset(blocks.get_length()));
  QFS_ASSIGN_OR_RETURN(const size_t read_bytes, file->read(get_page_offset(blocks.begin), pages));
  return read_bytes / kPageLength * kBlockLength;
}

bool FragmentFileReader::is_page_intact(uint64_t block_offset, size_t page_index) const {
  const char* page = pages_.data() + page_index * kPageLength;
  uint32_t stored_checksum = 0;
  std::memcpy(&stored_checksum, page + kBlockLength, sizeof stored_checksum);
  return stored_checksum == compute_block_checksum(key_, block_offset, {page, kBlockLength});
}

}  // namespace quorumfs
