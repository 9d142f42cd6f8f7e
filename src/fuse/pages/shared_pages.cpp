#include "fuse/pages/shared_pages.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace quorumfs {
namespace {

uint64_t get_page_begin(uint64_t offset) { return offset - offset % getpagesize(); }

// Returns the first boundary after `offset`, or the end of its page.
uint64_t find_piece_end(const std::multiset<uint64_t>& boundaries, uint64_t offset) {
  const uint64_t page_end = get_page_begin(offset) + getpagesize();
  const auto next = boundaries.upper_bound(offset);
  return next == boundaries.end() ? page_end : std::min(*next, page_end);
}

bool is_divided(const std::multiset<uint64_t>& boundaries, uint64_t page_begin) {
  return find_piece_end(boundaries, page_begin) < page_begin + getpagesize();
}

bool is_partial(std::string_view page) { return std::cmp_less(page.size(), getpagesize()); }

bool has_only_zeros(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

}  // namespace

void SharedPages::record_lock(const FileLock& lock) {
  if (lock.is_flock) return;
  bool adds_boundaries = lock.type != LockType::kUnlocked;
  if (!adds_boundaries) {
    std::erase_if(locks_, [&](const auto& entry) {
      const auto [owner, begin, end] = entry;
      if (owner != lock.owner || end <= lock.begin || begin >= lock.end) return false;
      if (begin < lock.begin || end > lock.end) {
        adds_boundaries = true;
        return false;
      }
      boundaries_.extract(begin);
      boundaries_.extract(end);
      return true;
    });
  }
  if (adds_boundaries && locks_.emplace(lock.owner, lock.begin, lock.end).second) {
    boundaries_.insert({lock.begin, lock.end});
  }
  std::erase_if(pages_, [&](const auto& page) {
    return !is_divided(boundaries_, page.first) && !is_partial(page.second.get_view());
  });
}

void SharedPages::record_contents(uint64_t offset, uint64_t length, const Buffer& data) {
  pages_.erase(pages_.lower_bound(get_page_begin(offset)), pages_.lower_bound(offset + length));
  for (size_t position = 0; position < data.size(); position += getpagesize()) {
    const std::string_view page = data.get_view().substr(position, getpagesize());
    if (offset == get_page_begin(offset) &&
        (is_divided(boundaries_, offset + position) || is_partial(page))) {
      pages_[offset + position] = Buffer::copy_from(page);
    }
  }
}

void SharedPages::record_page_write(uint64_t offset, const Buffer& data) {
  for (size_t position = 0; position < data.size(); position += getpagesize()) {
    std::string_view bytes = data.get_view().substr(position, getpagesize());
    // The zeros after the old end of the file were not written, and stay a separate piece.
    if (const auto page = pages_.find(offset + position);
        page != pages_.end() && page->second.size() < bytes.size() &&
        has_only_zeros(bytes.substr(page->second.size()))) {
      bytes = bytes.substr(0, page->second.size());
    }
    record_contents(offset + position, bytes.size(), data.get_slice(position, bytes.size()));
  }
}

std::vector<Range> SharedPages::list_ranges_to_write(uint64_t offset, const Buffer& data) const {
  std::vector<Range> ranges;
  for (uint64_t begin = offset, end = 0; begin < offset + data.size(); begin = end) {
    end = std::min(find_piece_end(boundaries_, begin), offset + data.size());
    const auto page = pages_.find(get_page_begin(begin));
    if (page != pages_.end()) {
      const uint64_t copy_end = page->first + page->second.size();
      if (begin < copy_end) end = std::min(end, copy_end);
      const std::string_view piece = data.get_view().substr(begin - offset, end - begin);
      const bool is_unchanged =
          begin < copy_end ? page->second.get_view().substr(begin - page->first).starts_with(piece)
                           : has_only_zeros(piece);
      // Without a lock's boundary, a store of the same values must replace other clients' writes.
      if (is_unchanged && (begin >= copy_end || is_divided(boundaries_, page->first))) continue;
    }
    if (ranges.empty() || ranges.back().end != begin) ranges.push_back({begin, end});
    ranges.back().end = end;
  }
  return ranges;
}

}  // namespace quorumfs
