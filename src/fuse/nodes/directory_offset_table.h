#pragma once

#include <sys/types.h>

#include <cstdint>
#include <deque>
#include <string>
#include <tuple>
#include <utility>

#include "common/ids.h"
#include "common/result.h"

namespace quorumfs {

// The offsets of the entries that the mount has listed last. A file server continues a listing at
// such an offset with another descriptor.
class DirectoryOffsetTable {
 public:
  // `random_value` makes it unlikely that the offset of an earlier mount is accepted.
  explicit DirectoryOffsetTable(uint64_t random_value)
      : first_index_(random_value % kOffsetCount) {}

  // Returns a new offset, at which a listing continues after `name`.
  off_t add_entry(InodeId directory_id, std::string name) {
    if (entries_.size() == kMaxEntryCount) {
      entries_.pop_front();
      first_index_ = (first_index_ + 1) % kOffsetCount;
    }
    entries_.emplace_back(directory_id, std::move(name));
    return (first_index_ + entries_.size() - 1) % kOffsetCount + 1;
  }

  // Errors: kInvalidArgument.
  Result<std::string> find_name(InodeId directory_id, uint64_t offset) const {
    const uint64_t index = (offset - 1 + kOffsetCount - first_index_) % kOffsetCount;
    if (offset <= kOffsetCount && index < entries_.size() &&
        entries_[index].first == directory_id) {
      return entries_[index].second;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "offset={} of directory_id={} is unknown or has expired", offset,
                      directory_id);
  }
  auto get_state_fields() { return std::tie(first_index_, entries_); }

 private:
  // A 32-bit program gets EOVERFLOW for a higher offset.
  static constexpr uint64_t kOffsetCount = INT32_MAX - 1;
  static constexpr size_t kMaxEntryCount = 1 << 18;

  uint64_t first_index_;
  std::deque<std::pair<InodeId, std::string>> entries_;
};

}  // namespace quorumfs
