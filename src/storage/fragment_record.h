#pragma once

#include <cstdint>
#include <string_view>

#include "protocol/fragment_layout.h"

namespace quorumfs {

// The start of each record in a storage journal, little-endian. An empty record is a probe.
// Replay is idempotent.
struct FragmentRecordHeader {
  enum class Kind : uint8_t {
    // The bytes of the range follow. Only releases up to 0.3.0 write it.
    kUncheckedData = 1,
    // The blocks may be written to the file. Replay adds those whose checksums match.
    kDirectWrite = 2,
    // The blocks are corrupt or deleted.
    kDrop = 3,
    // The bytes of the range follow, and then their CRC32C. It covers the record's time in memory,
    // before its batch has a checksum.
    kData = 4,
  };

  SegmentId segment_id = 0;
  uint32_t begin = 0;
  uint32_t end = 0;
  uint8_t shard_index = 0;
  Kind kind = Kind::kData;
} __attribute__((packed));
static_assert(sizeof(FragmentRecordHeader) == 18);
static_assert(kWholeFragment.end <= UINT32_MAX);

}  // namespace quorumfs
