// Decides how a write is committed, once its call is known. It performs no I/O.
#pragma once

#include <optional>
#include <tuple>

#include "common/range_set.h"
#include "fuse/caller/request_matching.h"

namespace quorumfs {

// The kernel lets one call at a time append to a file. Its next part starts at `end_offset`.
struct LastAppend {
  auto get_state_fields() {
    return std::tie(thread_id, end_offset, call_end_offset, allows_next_part, is_ambiguous);
  }

  pid_t thread_id = 0;
  uint64_t end_offset = 0;
  // Of the whole call. UINT64_MAX if unknown.
  uint64_t call_end_offset = 0;
  bool allows_next_part = false;
  bool is_ambiguous = false;
};

bool is_next_part(const std::optional<LastAppend>& append, pid_t thread_id, uint64_t offset);

// All offsets are the kernel's.
struct MatchedWrite {
  pid_t thread_id = 0;
  bool is_synchronous = false;
  TransferRequest request;
  WriteMatch match;
  // is_next_part() held before the request was matched.
  bool follows_append = false;
  // The data to commit. It can include later requests, and omit bytes that are already committed.
  Range range;
  // Present if the data was read from the caller's memory.
  std::optional<uint64_t> call_end_offset;
};

struct WritePlan {
  // For Client::write_file().
  uint64_t offset = 0;
  bool may_be_buffered = true;
  // The write must be refused, because it would leave a gap in its call's data.
  bool follows_failed_part = false;
  // The file's next value, also after a refusal.
  std::optional<LastAppend> last_append;
};

WritePlan plan_write(const MatchedWrite& write, const std::optional<LastAppend>& last_append);

}  // namespace quorumfs
