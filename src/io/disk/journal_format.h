// The journal file: two copies of the superblock, each in its own block, then a ring of batches.
// A position counts ring bytes since the file was created. Integers are little-endian.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string_view>

#include "common/buffer.h"
#include "common/result.h"
#include "io/disk/disk.h"

namespace quorumfs {

inline constexpr uint32_t kJournalMagic = 0x4e4a4651;  // "QFJN"
inline constexpr uint32_t kJournalVersion = 1;
inline constexpr uint64_t kJournalBlockBytes = kDirectIoAlignment;
inline constexpr uint64_t kJournalSuperblockCount = 2;
inline constexpr uint64_t kJournalRingOffset = kJournalSuperblockCount * kJournalBlockBytes;
inline constexpr uint64_t kMinJournalBytes = 64 << 10;
inline constexpr uint64_t kMaxJournalBytes = uint64_t{4} << 30;

struct JournalSuperblock {
  uint32_t magic = kJournalMagic;
  uint32_t version = kJournalVersion;
  // Random, so that record contents cannot be mistaken for a batch header.
  uint64_t journal_id = 0;
  uint64_t ring_bytes = 0;
  // End of the last batch whose records were all released.
  uint64_t start_position = 0;
  uint64_t released_sequence = 0;
  uint32_t reserved = 0;
  // CRC32C of the preceding fields.
  uint32_t checksum = 0;
};
static_assert(sizeof(JournalSuperblock) == 48);

// Starts at a block boundary and precedes the records, each a 32-bit length and its bytes. A batch
// that does not fit before the end of the ring starts the next lap.
struct JournalBatchHeader {
  // CRC32C of the remaining fields and the records.
  uint32_t checksum = 0;
  // Bytes of the header and the records, without the padding to the next block.
  uint32_t length = 0;
  uint64_t journal_id = 0;
  uint64_t position = 0;
  // End of the preceding batch, which was durable before this one was written.
  uint64_t previous_end_position = 0;
  uint64_t first_sequence = 0;
};
static_assert(sizeof(JournalBatchHeader) == 40);

struct JournalRecord {
  uint64_t sequence = 0;
  // Valid during the call only.
  std::string_view bytes;
  // Durable records just before this one were lost to corruption. A consumer that needs a prefix
  // returns an error, or ignores the remaining records and releases them before it appends.
  // Corruption of the very last write looks like a torn write, and is not reported.
  bool follows_gap = false;
};
using JournalReplayHandler = std::function<Result<void>(const JournalRecord&)>;

struct JournalBatchEnd {
  uint64_t last_sequence = 0;
  uint64_t end_position = 0;
};

struct RecoveredJournal {
  JournalSuperblock superblock;
  std::deque<JournalBatchEnd> batches;
};

constexpr uint64_t round_up_to_journal_block(uint64_t length) {
  return (length + kJournalBlockBytes - 1) / kJournalBlockBytes * kJournalBlockBytes;
}

// Returns one aligned block that holds `superblock` with its checksum.
Buffer encode_journal_superblock(JournalSuperblock superblock);
// `batch` starts with its header and has no padding.
uint32_t compute_journal_batch_checksum(std::string_view batch);

// Creates the prewritten, empty journal `path` atomically. Blocks.
Result<void> create_journal_file(Disk& disk, const std::string& path, uint64_t size_bytes,
                                 uint64_t journal_id);
// Passes the unreleased records of `file` to `handler`. Accepts arbitrary contents. Blocks.
Result<RecoveredJournal> replay_journal_file(File& file, const JournalReplayHandler& handler);

}  // namespace quorumfs
