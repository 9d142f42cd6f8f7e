#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "client/file_types.h"
#include "common/buffer.h"
#include "common/range_set.h"

namespace quorumfs {

// Copies of the cached pages of one file, as the kernel last read or wrote them.
//
// The kernel writes whole pages, but another client can change other bytes of a page. So a page
// write stores only the bytes that differ from the copy. A page without a copy is stored whole.
class SharedPages {
 public:
  // Call it after a lock was granted or released.
  void record_lock(const FileLock& lock);
  // The kernel's pages at `offset` now hold `data`, and zeros in the rest of the last one.
  void record_contents(uint64_t offset, const Buffer& data);
  // Removes the copies of the pages that overlap `range`.
  void remove_copies(Range range);
  // Removes the copies that are older than that result of get_sequence_number().
  void remove_earlier_copies(uint64_t sequence_number);
  uint64_t get_sequence_number() const { return sequence_number_; }
  uint64_t get_memory_bytes() const { return memory_bytes_; }

  // Returns the ranges of the file that a page write of `data` at `offset` must store. If there
  // would be too many, they include short runs of unchanged bytes, but none across a lock's
  // boundary.
  std::vector<Range> list_ranges_to_write(uint64_t offset, const Buffer& data) const;
  // Returns for each byte of `data` at `offset` whether it equals its copy. Empty if none does.
  std::vector<bool> make_unchanged_mask(uint64_t offset, const Buffer& data) const;

 private:
  // Returns the ranges of the file in which `data` at `offset` differs from the copies.
  std::vector<Range> list_changed_ranges(uint64_t offset, const Buffer& data) const;

  struct Page {
    // Without its trailing zeros.
    std::string bytes;
    uint64_t sequence_number = 0;
  };
  // Keyed by the offset of the page.
  using PageMap = std::map<uint64_t, Page>;

  PageMap::iterator erase_page(PageMap::iterator page);

  // Owner, begin and end of each lock, and of each unlock that has shortened or split one.
  std::set<std::tuple<uint64_t, uint64_t, uint64_t>> locks_;
  std::multiset<uint64_t> boundaries_;
  PageMap pages_;
  uint64_t sequence_number_ = 0;
  uint64_t memory_bytes_ = 0;
};

}  // namespace quorumfs
