#include "raft/log_entry.h"

#include "common/key_encoding.h"
#include "raft/membership.h"

namespace quorumfs::raft {

void encode_entry(const LogEntry& entry, std::string& output) {
  append_key_part(output, entry.term);
  append_key_part(output, static_cast<uint8_t>(entry.kind));
  append_key_part(output, static_cast<uint32_t>(entry.data.size()));
  output += entry.data.get_view();
}

Result<std::vector<LogEntry>> decode_entries(std::string_view encoded) {
  std::vector<LogEntry> entries;
  if (encoded.empty()) return entries;
  const Buffer copy = Buffer::copy_from(encoded);
  for (size_t offset = 0; offset < encoded.size();) {
    if (encoded.size() - offset < kEntryHeaderBytes) {
      return make_error(ErrorCode::kCorruption, "truncated log entry header at offset={}", offset);
    }
    const auto term = decode_key_integer<uint64_t>(encoded, offset);
    const auto kind = static_cast<EntryKind>(encoded[offset + 8]);
    const auto length = decode_key_integer<uint32_t>(encoded, offset + 9);
    offset += kEntryHeaderBytes;
    if (kind > EntryKind::kMembership || length > encoded.size() - offset ||
        (kind == EntryKind::kMembership &&
         !Membership().ParseFromArray(encoded.data() + offset, static_cast<int>(length)))) {
      return make_error(ErrorCode::kCorruption, "invalid log entry at offset={}: kind={} length={}",
                        offset, static_cast<int>(kind), length);
    }
    entries.push_back({term, kind, copy.get_slice(offset, length)});
    offset += length;
  }
  return entries;
}

}  // namespace quorumfs::raft
