#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"

namespace quorumfs::raft {

// Ordered as Raft compares logs in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

enum class EntryKind : uint8_t { kCommand = 0, kNoOperation = 1, kMembership = 2 };

struct LogEntry {
  uint64_t term = 0;
  EntryKind kind = EntryKind::kCommand;
  Buffer data;
};

// An encoded entry is its term (8 bytes), kind (1) and data length (4), big-endian, then the data.
// Messages and stored records hold a concatenation of these.
inline constexpr size_t kEntryHeaderBytes = 13;

inline size_t get_encoded_size(const LogEntry& entry) {
  return kEntryHeaderBytes + entry.data.size();
}

void encode_entry(const LogEntry& entry, std::string& output);

// The entries share one copy of `encoded`.
// Errors: kCorruption.
Result<std::vector<LogEntry>> decode_entries(std::string_view encoded);

}  // namespace quorumfs::raft
