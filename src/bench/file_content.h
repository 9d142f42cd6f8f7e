// The contents of benchmark files. A file is a sequence of records, one per write. The length and
// the bytes of a record are functions of the file's seed and the record's sequence number, which
// its first 8 bytes encode. So a file can be verified without a copy, in any order of its records.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/buffer.h"

namespace quorumfs::bench {

inline constexpr uint32_t kRecordHeaderBytes = 8;

struct FileContent {
  uint64_t seed = 0;
  // Record lengths are uniform in this closed range. The minimum is at least kRecordHeaderBytes.
  uint32_t min_record_bytes = kRecordHeaderBytes;
  uint32_t max_record_bytes = kRecordHeaderBytes;

  uint32_t get_record_length(uint32_t sequence) const;
  // The bytes are incompressible, and differ for every seed and sequence.
  Buffer generate_record(uint32_t sequence) const;
  // Returns the sequence number of the record at the start of `bytes`, which must have at least
  // kRecordHeaderBytes. Other data almost certainly gives a value above 2^32.
  uint64_t decode_sequence(std::string_view bytes) const;
  bool is_record_equal(uint32_t sequence, std::string_view bytes) const;
};

}  // namespace quorumfs::bench
