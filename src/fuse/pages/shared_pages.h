#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "client/file_types.h"
#include "common/buffer.h"
#include "common/range_set.h"

namespace quorumfs {

// The cached pages of one file in which a byte-range lock of this mount begins or ends, or in which
// the file ended.
//
// The kernel writes whole pages, but another client can change or append the rest of such a page.
// So the page is divided at those boundaries, and a piece that the kernel has not changed is
// not written.
class SharedPages {
 public:
  // Call it after a lock was granted or released.
  void record_lock(const FileLock& lock);
  // The kernel's pages in the `length` bytes at `offset` now hold `data`. If it is shorter, the
  // rest of its last page has zeros, and later pages are unknown.
  void record_contents(uint64_t offset, uint64_t length, const Buffer& data = {});
  void record_page_write(uint64_t offset, const Buffer& data);
  // Returns the ranges of the file that a page write of `data` at `offset` must store.
  std::vector<Range> list_ranges_to_write(uint64_t offset, const Buffer& data) const;

 private:
  // Owner, begin and end of each lock, and of each unlock that has shortened or split one.
  std::set<std::tuple<uint64_t, uint64_t, uint64_t>> locks_;
  std::multiset<uint64_t> boundaries_;
  // Keyed by the offset of the page. A short copy is followed by zeros.
  std::map<uint64_t, Buffer> pages_;
};

}  // namespace quorumfs
