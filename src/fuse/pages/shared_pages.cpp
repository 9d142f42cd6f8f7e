#include "fuse/pages/shared_pages.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace quorumfs {
namespace {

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

std::string pad_page(std::string_view page) {
  std::string padded_page(page);
  padded_page.resize(getpagesize());
  return padded_page;
}

size_t compute_checksum(std::string_view page) {
  // Unlike absl::Hash, it is the same in a process that takes the mount over.
  const std::hash<std::string_view> compute_hash;
  return is_partial(page) ? compute_hash(pad_page(page)) : compute_hash(page);
}

}  // namespace

uint64_t get_page_begin(uint64_t offset) { return offset - offset % getpagesize(); }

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
  std::erase_if(copies_, [&](const auto& copy) {
    const auto has_page = [&](Range range) {
      return range.begin <= copy.first && copy.first < range.end;
    };
    return !is_divided(boundaries_, copy.first) && !is_partial(copy.second) &&
           std::ranges::none_of(pinned_ranges_, has_page);
  });
}

void SharedPages::record_contents(uint64_t offset, uint64_t length, std::string_view data) {
  for (size_t position = 0; position < length; position += getpagesize()) {
    const std::string_view page = data.substr(std::min(position, data.size()), getpagesize());
    checksums_[offset + position] = compute_checksum(page);
    if (is_divided(boundaries_, offset + position) || is_partial(page)) {
      copies_[offset + position] = page;
    } else {
      copies_.erase(offset + position);
    }
  }
}

void SharedPages::record_page_read(uint64_t offset, uint64_t length, std::string_view data,
                                   uint64_t min_size) {
  record_contents(offset, length, data);
  zeroable_bytes_.remove({offset, offset + length});
  zeroable_bytes_.add(
      RangeSet({offset, offset + data.size()}).get_intersection({min_size, UINT64_MAX}));
}

void SharedPages::record_extents(Range range, const std::vector<FileExtent>& extents) {
  const Range pages{get_page_begin(range.begin + getpagesize() - 1), get_page_begin(range.end)};
  if (pages.begin >= pages.end) return;
  extents_.erase(extents_.lower_bound(pages.begin), extents_.lower_bound(pages.end));
  for (const FileExtent& extent : extents) {
    const Range covered = extent.get_slice(pages).get_range();
    for (uint64_t page = get_page_begin(covered.begin); page < covered.end; page += getpagesize())
      extents_[page].push_back({extent.get_slice({page, page + getpagesize()})});
  }
}

std::vector<FileExtent> SharedPages::list_extents(Range range) const {
  std::vector<FileExtent> extents;
  for (auto page = extents_.lower_bound(range.begin); page != extents_.lower_bound(range.end);
       ++page)
    extents.insert(extents.end(), page->second.begin(), page->second.end());
  return extents;
}

bool SharedPages::record_kernel_size(uint64_t size) {
  const uint64_t page_begin = get_page_begin(size);
  if (size == page_begin || !checksums_.contains(page_begin)) return false;
  const auto copy = copies_.find(page_begin);
  const Range range{size,
                    page_begin + (copy == copies_.end() ? getpagesize() : copy->second.size())};
  if (range.begin >= range.end || zeroable_bytes_.contains(range)) return false;
  zeroable_bytes_.add(range);
  return true;
}

void SharedPages::record_truncation(uint64_t size) {
  zeroable_bytes_.remove({size, UINT64_MAX});
  const auto found = copies_.find(get_page_begin(size));
  if (found == copies_.end()) return;
  auto& [page_begin, copy] = *found;
  copy.resize(std::min(copy.size(), size - page_begin));
  checksums_[page_begin] = compute_checksum(copy);
}

void SharedPages::remove_contents(Range range) {
  const uint64_t begin = get_page_begin(range.begin);
  copies_.erase(copies_.lower_bound(begin), copies_.lower_bound(range.end));
  checksums_.erase(checksums_.lower_bound(begin), checksums_.lower_bound(range.end));
}

void SharedPages::clear_contents() {
  copies_.clear();
  checksums_.clear();
  extents_.clear();
  zeroable_bytes_ = {};
}

std::vector<Range> SharedPages::list_ranges_to_write(uint64_t offset, std::string_view data) const {
  std::vector<Range> ranges;
  for (uint64_t begin = offset, end = 0; begin < offset + data.size(); begin = end) {
    end = std::min(get_page_begin(begin) + getpagesize(), offset + data.size());
    if (const auto found = copies_.find(get_page_begin(begin)); found != copies_.end()) {
      const auto& [page_begin, copy] = *found;
      const uint64_t copy_end = page_begin + copy.size();
      end = std::min({end, find_piece_end(boundaries_, begin), begin < copy_end ? copy_end : end});
      const std::string_view piece = data.substr(begin - offset, end - begin);
      const bool is_clean = begin < copy_end
                                ? copy.compare(begin - page_begin, piece.size(), piece) == 0
                                : has_only_zeros(piece);
      // Without a lock's boundary, a store of the same values must conflict with other writes too.
      if (is_clean && (begin >= copy_end || is_divided(boundaries_, page_begin))) continue;
    }
    if (ranges.empty() || ranges.back().end != begin) ranges.push_back({begin, end});
    ranges.back().end = end;
  }
  return ranges;
}

bool SharedPages::is_unchanged(Range range, std::string_view stored_page) const {
  const uint64_t page_begin = get_page_begin(range.begin);
  if (page_begin + stored_page.size() < range.end) return false;
  if (const auto copy = copies_.find(page_begin); copy != copies_.end()) {
    const size_t position = range.begin - page_begin;
    return pad_page(copy->second).substr(position, range.get_length()) ==
           stored_page.substr(position, range.get_length());
  }
  const auto checksum = checksums_.find(page_begin);
  return checksum != checksums_.end() && checksum->second == compute_checksum(stored_page);
}

std::optional<std::string> SharedPages::find_contents(uint64_t offset,
                                                      std::string_view candidate) const {
  if (const auto copy = copies_.find(offset); copy != copies_.end()) return pad_page(copy->second);
  const auto checksum = checksums_.find(offset);
  if (checksum == checksums_.end() || checksum->second != compute_checksum(candidate)) return {};
  return pad_page(candidate);
}

void SharedPages::record_page_write(uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const uint64_t page_begin = get_page_begin(offset);
    const size_t position = offset - page_begin;
    const std::string_view piece = data.substr(0, getpagesize() - position);
    if (const auto found = copies_.find(page_begin); found != copies_.end()) {
      std::string& copy = found->second;
      copy.resize(std::max(copy.size(), position + piece.size()));
      checksums_[page_begin] = compute_checksum(copy.replace(position, piece.size(), piece));
    } else if (position == 0 && checksums_.contains(page_begin)) {
      record_contents(page_begin, piece.size(), piece);
    }
    offset += piece.size();
    data.remove_prefix(piece.size());
  }
}

bool SharedPages::has_only_checksum(uint64_t offset) const {
  return checksums_.contains(get_page_begin(offset)) && !copies_.contains(get_page_begin(offset));
}

}  // namespace quorumfs
