#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>
#include <vector>

#include "client/file_types.h"
#include "common/range_set.h"
#include "protocol/file_extent.h"

namespace quorumfs {

uint64_t get_page_begin(uint64_t offset);

// What the kernel's pages of one file held when they were last read or written, so that a page
// write replaces no bytes of another client.
//
// Each page has a checksum. A page in which a byte-range lock of this mount begins or ends, or in
// which the file ended, also has a copy: another client may change the rest of it. Such a page is
// divided at those boundaries, and a piece that the kernel has not changed is not written.
class SharedPages {
 public:
  // Retains the copies of the pages in `range` after an unlock. A truncation, or the write of a
  // piece, needs the copy to compute the page's new checksum.
  class CopyPin {
   public:
    CopyPin(SharedPages& pages, Range range)
        : ranges_(pages.pinned_ranges_), position_(ranges_.insert(ranges_.end(), range)) {}
    CopyPin(const CopyPin&) = delete;
    ~CopyPin() { ranges_.erase(position_); }

   private:
    std::list<Range>& ranges_;
    const std::list<Range>::iterator position_;
  };

  // Call it after a lock was granted or released.
  void record_lock(const FileLock& lock);
  // The kernel's pages in the `length` bytes at the page boundary `offset` now hold `data`,
  // followed by zeros.
  void record_contents(uint64_t offset, uint64_t length, std::string_view data);
  // The same for a read of those pages. The kernel's size is at least `min_size`.
  void record_page_read(uint64_t offset, uint64_t length, std::string_view data, uint64_t min_size);
  // Records where the cluster stores the data of the whole pages in `range`. That data is
  // immutable, and so outlasts an overwrite until its reclamation.
  void record_extents(Range range, const std::vector<FileExtent>& extents);
  // Returns those of the pages in `range`. Only a page's checksum shows whether they are current.
  std::vector<FileExtent> list_extents(Range range) const;
  // The kernel zeroes the rest of the page in which its file ends. Returns whether a size of `size`
  // affects recorded bytes that were not known to be affected.
  bool record_kernel_size(uint64_t size);
  // Shortens the copy, if any, of the page in which the file now ends.
  void record_truncation(uint64_t size);
  // No later write of the pages that overlap `range` is accepted until the kernel reads them again.
  void remove_contents(Range range);
  void clear_contents();

  // Returns the ranges of the file that a page write of `data` at `offset` must store.
  std::vector<Range> list_ranges_to_write(uint64_t offset, std::string_view data) const;
  // Returns whether nobody else has changed `range`, which is within one page. `stored_page` is
  // that page in the cluster, and is short at the end of the file.
  bool is_unchanged(Range range, std::string_view stored_page) const;
  // Returns the recorded contents of the page at `offset`, from its copy or from a `candidate`
  // that has its checksum.
  std::optional<std::string> find_contents(uint64_t offset, std::string_view candidate) const;
  // Returns the bytes of `range` in which a zero need not come from a store.
  RangeSet find_zeroable_bytes(Range range) const {
    return zeroable_bytes_.get_intersection(range);
  }
  // Records the commit of a part of list_ranges_to_write(), under a CopyPin.
  void record_page_write(uint64_t offset, std::string_view data);
  // Returns whether the page at `offset` has a checksum, but no copy.
  bool has_only_checksum(uint64_t offset) const;
  auto get_state_fields() {
    return std::tie(locks_, boundaries_, copies_, checksums_, zeroable_bytes_, extents_);
  }

 private:
  struct PageExtent : FileExtent {
    auto get_state_fields() {
      return std::tie(file_offset, length, segment_id, fragment_offset, stripe_length,
                      stripe_data_offset);
    }
  };

  // Owner, begin and end of each lock, and of each unlock that has shortened or split one.
  std::set<std::tuple<uint64_t, uint64_t, uint64_t>> locks_;
  std::multiset<uint64_t> boundaries_;
  // These are keyed by the offset of the page. A short copy is followed by zeros.
  std::map<uint64_t, std::string> copies_;
  absl::btree_map<uint64_t, size_t> checksums_;
  absl::btree_map<uint64_t, absl::InlinedVector<PageExtent, 1>> extents_;
  // The recorded bytes that the kernel may have zeroed, because they were beyond its size.
  RangeSet zeroable_bytes_;
  std::list<Range> pinned_ranges_;
};

}  // namespace quorumfs
