#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <string>
#include <tuple>
#include <utility>

#include "common/checksum.h"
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

  // Adds a checksum of the name to `offset`, by which another mount can find the entry. Only a
  // 64-bit program accepts the result.
  static off_t make_portable_offset(off_t offset, std::string_view name) {
    return offset | get_name_bits(name);
  }
  static bool is_portable_offset(uint64_t offset) { return offset > kOffsetMask; }
  static bool has_name_bits(uint64_t offset, std::string_view name) {
    return std::cmp_equal(offset & ~kOffsetMask, get_name_bits(name));
  }

  // Errors: kInvalidArgument.
  Result<std::string> find_name(InodeId directory_id, uint64_t offset) const {
    const uint64_t index =
        ((offset & kOffsetMask) - 1 + kOffsetCount - first_index_) % kOffsetCount;
    if ((offset & kOffsetMask) <= kOffsetCount && index < entries_.size() &&
        entries_[index].first == directory_id &&
        (!is_portable_offset(offset) || has_name_bits(offset, entries_[index].second))) {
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
  static constexpr uint64_t kOffsetMask = INT32_MAX;
  static constexpr size_t kMaxEntryCount = 1 << 18;

  static off_t get_name_bits(std::string_view name) {
    return off_t{std::max(compute_crc32c(name), 1U)} << 31;
  }

  uint64_t first_index_;
  std::deque<std::pair<InodeId, std::string>> entries_;
};

}  // namespace quorumfs
