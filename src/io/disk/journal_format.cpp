#include "io/disk/journal_format.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>
#include <optional>
#include <vector>

#include "common/checksum.h"
#include "common/log.h"

namespace quorumfs {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kTransferBytes = 1 << 20;
// More indicate a failure of the whole disk.
constexpr size_t kMaxUnreadableBlockCount = 16;
// Positions and sequence numbers below this limit cannot overflow.
constexpr uint64_t kMaxCounter = uint64_t{1} << 62;

template <typename Value>
Value load_value(std::string_view bytes, size_t offset = 0) {
  Value value;
  QFS_CHECK(bytes.copy(reinterpret_cast<char*>(&value), sizeof value, offset) == sizeof value);
  return value;
}

Buffer allocate_zeroed(size_t size) {
  Buffer buffer = Buffer::allocate_aligned(size);
  std::memset(buffer.get_mutable_data(), 0, size);
  return buffer;
}

// Bytes beyond the end of the file read as zeros, which fail every checksum.
Result<Buffer> read_blocks(File& file, uint64_t offset, size_t length) {
  Buffer buffer = Buffer::allocate_aligned(length);
  QFS_ASSIGN_OR_RETURN(const size_t read_bytes,
                       file.read(offset, {buffer.get_mutable_data(), length}));
  std::memset(buffer.get_mutable_data() + read_bytes, 0, length - read_bytes);
  return buffer;
}

// Unreadable blocks read as zeros, and their ring offsets are added to `unreadable_offsets`.
Result<Buffer> read_ring_blocks(File& file, uint64_t begin, uint64_t end,
                                std::vector<uint64_t>& unreadable_offsets) {
  Result<Buffer> result = read_blocks(file, kJournalRingOffset + begin, end - begin);
  if (!has_error(result, ErrorCode::kIoError)) return result;
  Buffer blocks = allocate_zeroed(end - begin);
  for (uint64_t offset = begin; offset < end; offset += kJournalBlockBytes) {
    result = read_blocks(file, kJournalRingOffset + offset, kJournalBlockBytes);
    if (result) {
      std::memcpy(blocks.get_mutable_data() + (offset - begin), result->data(), result->size());
    } else if (unreadable_offsets.size() == kMaxUnreadableBlockCount) {
      return result;
    } else {
      unreadable_offsets.push_back(offset);
    }
  }
  return blocks;
}

uint32_t compute_superblock_checksum(const JournalSuperblock& superblock) {
  return compute_crc32c(
      {reinterpret_cast<const char*>(&superblock), offsetof(JournalSuperblock, checksum)});
}

bool is_superblock_valid(const JournalSuperblock& superblock) {
  return superblock.checksum == compute_superblock_checksum(superblock) &&
         superblock.ring_bytes >= kMinJournalBytes - kJournalRingOffset &&
         superblock.ring_bytes <= kMaxJournalBytes &&
         superblock.ring_bytes % kJournalBlockBytes == 0 &&
         superblock.start_position % kJournalBlockBytes == 0 &&
         superblock.start_position < kMaxCounter && superblock.released_sequence < kMaxCounter;
}

// The copies are written in order, so the first valid one is the newest.
Result<JournalSuperblock> read_superblock(File& file) {
  std::optional<uint32_t> unknown_version;
  std::optional<Error> read_error;
  for (uint64_t offset = 0; offset < kJournalRingOffset; offset += kJournalBlockBytes) {
    const Result<Buffer> block = read_blocks(file, offset, kJournalBlockBytes);
    if (!block) {
      read_error = block.error();
      continue;
    }
    const auto superblock = load_value<JournalSuperblock>(block->get_view());
    if (superblock.magic != kJournalMagic) continue;
    if (superblock.version != kJournalVersion) {
      unknown_version = superblock.version;
    } else if (is_superblock_valid(superblock)) {
      return superblock;
    }
  }
  if (unknown_version) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "journal format version is {}, this release supports {}", *unknown_version,
                      kJournalVersion);
  }
  if (read_error) return Failure(*read_error);
  return make_error(ErrorCode::kCorruption, "both journal superblocks are damaged");
}

// Returns the headers that may belong to unreleased batches, in position order. It examines every
// block, because a valid batch after a damaged one distinguishes corruption from a torn write.
Result<std::vector<JournalBatchHeader>> find_batch_headers(
    File& file, const JournalSuperblock& superblock, std::vector<uint64_t>& unreadable_offsets) {
  QFS_ASSIGN_OR_RETURN(const uint64_t file_size, file.get_size());
  if (file_size < kJournalRingOffset + superblock.ring_bytes) {
    return make_error(ErrorCode::kCorruption, "journal has {} bytes, expected {}", file_size,
                      kJournalRingOffset + superblock.ring_bytes);
  }
  std::vector<JournalBatchHeader> headers;
  for (uint64_t begin = 0; begin < superblock.ring_bytes; begin += kTransferBytes) {
    const uint64_t end = std::min(begin + kTransferBytes, superblock.ring_bytes);
    QFS_ASSIGN_OR_RETURN(const Buffer blocks,
                         read_ring_blocks(file, begin, end, unreadable_offsets));
    for (uint64_t offset = begin; offset < end; offset += kJournalBlockBytes) {
      const auto header = load_value<JournalBatchHeader>(blocks.get_view(), offset - begin);
      if (header.journal_id == superblock.journal_id &&
          header.position % superblock.ring_bytes == offset &&
          header.position >= header.previous_end_position &&
          header.previous_end_position >= superblock.start_position &&
          header.position - superblock.start_position < superblock.ring_bytes &&
          header.length >= sizeof header && header.length <= superblock.ring_bytes - offset) {
        headers.push_back(header);
      }
    }
  }
  std::ranges::sort(headers, {}, &JournalBatchHeader::position);
  return headers;
}

// Returns the sequence number of the last record.
Result<uint64_t> replay_records(std::string_view records, uint64_t sequence,
                                uint64_t released_sequence, bool follows_gap,
                                const JournalReplayHandler& handler) {
  for (; !records.empty(); ++sequence) {
    if (records.size() < sizeof(uint32_t) ||
        load_value<uint32_t>(records) > records.size() - sizeof(uint32_t)) {
      return make_error(ErrorCode::kCorruption, "journal record {} exceeds its batch", sequence);
    }
    const std::string_view bytes = records.substr(sizeof(uint32_t), load_value<uint32_t>(records));
    records.remove_prefix(sizeof(uint32_t) + bytes.size());
    if (sequence > released_sequence) {
      QFS_RETURN_IF_ERROR(
          handler({sequence, bytes, follows_gap && sequence > released_sequence + 1}));
    }
    follows_gap = false;
  }
  return sequence - 1;
}

}  // namespace

Buffer encode_journal_superblock(JournalSuperblock superblock) {
  superblock.checksum = compute_superblock_checksum(superblock);
  Buffer block = allocate_zeroed(kJournalBlockBytes);
  std::memcpy(block.get_mutable_data(), &superblock, sizeof superblock);
  return block;
}

uint32_t compute_journal_batch_checksum(std::string_view batch) {
  return compute_crc32c(batch.substr(sizeof JournalBatchHeader::checksum));
}

Result<void> create_journal_file(Disk& disk, const std::string& path, uint64_t size_bytes,
                                 uint64_t journal_id) {
  if (size_bytes < kMinJournalBytes || size_bytes > kMaxJournalBytes) {
    return make_error(ErrorCode::kInvalidArgument, "journal size is {} bytes, expected {} to {}",
                      size_bytes, kMinJournalBytes, kMaxJournalBytes);
  }
  size_bytes = round_up_to_journal_block(size_bytes);
  const std::string temporary_path = path + ".new";
  QFS_RETURN_IF_ERROR(disk.remove_file(temporary_path));
  QFS_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                       disk.open_file(temporary_path, {.create = true, .is_direct = true}));
  const Buffer zeros = allocate_zeroed(std::min(size_bytes, 8 * kTransferBytes));
  for (uint64_t offset = 0; offset < size_bytes; offset += zeros.size()) {
    QFS_RETURN_IF_ERROR(file->write(offset, zeros.get_view().substr(0, size_bytes - offset)));
  }
  const Buffer superblock = encode_journal_superblock(
      {.journal_id = journal_id, .ring_bytes = size_bytes - kJournalRingOffset});
  for (uint64_t offset = 0; offset < kJournalRingOffset; offset += kJournalBlockBytes) {
    QFS_RETURN_IF_ERROR(file->write(offset, superblock.get_view()));
  }
  QFS_RETURN_IF_ERROR(file->sync());
  return disk.rename_file(temporary_path, path);
}

Result<RecoveredJournal> replay_journal_file(File& file, const JournalReplayHandler& handler) {
  RecoveredJournal recovered;
  QFS_ASSIGN_OR_RETURN(recovered.superblock, read_superblock(file));
  const JournalSuperblock& superblock = recovered.superblock;
  std::vector<uint64_t> unreadable_offsets;
  QFS_ASSIGN_OR_RETURN(const auto headers,
                       find_batch_headers(file, superblock, unreadable_offsets));

  uint64_t end_position = superblock.start_position;
  uint64_t last_sequence = 0;
  for (const JournalBatchHeader& header : headers) {
    // A write that was torn in an earlier run, and superseded at another position.
    if (header.previous_end_position < end_position) continue;
    QFS_ASSIGN_OR_RETURN(
        const Buffer blocks,
        read_blocks(file, kJournalRingOffset + header.position % superblock.ring_bytes,
                    round_up_to_journal_block(header.length)));
    const std::string_view batch = blocks.get_view().substr(0, header.length);
    if (compute_journal_batch_checksum(batch) != header.checksum) continue;

    if (header.first_sequence <= last_sequence || header.first_sequence >= kMaxCounter) {
      return make_error(ErrorCode::kCorruption, "journal record {} follows record {}",
                        header.first_sequence, last_sequence);
    }
    const bool follows_gap = header.previous_end_position > end_position;
    QFS_ASSIGN_OR_RETURN(last_sequence,
                         replay_records(batch.substr(sizeof header), header.first_sequence,
                                        superblock.released_sequence, follows_gap, handler));
    end_position = header.position + blocks.size();
    recovered.batches.push_back({last_sequence, end_position});
  }
  // A read error may be transient, so it must not discard a batch. A further batch would start at
  // `end_position` or with the next lap.
  const uint64_t ring_bytes = superblock.ring_bytes;
  for (const uint64_t offset : unreadable_offsets) {
    const uint64_t distance =
        (offset + ring_bytes - superblock.start_position % ring_bytes) % ring_bytes;
    if (offset == 0 || superblock.start_position + distance <= end_position) {
      return make_error(ErrorCode::kIoError,
                        "the journal block at offset {} is unreadable and may hold records",
                        kJournalRingOffset + offset);
    }
    QFS_LOG_WARNING("the unused journal block at offset {} is unreadable",
                    kJournalRingOffset + offset);
  }
  return recovered;
}

}  // namespace quorumfs
