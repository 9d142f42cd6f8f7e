#include "fuse/shared_pages.h"

#include <unistd.h>

#include <algorithm>

namespace quorumfs {
namespace {

// Each range is one commit.
constexpr size_t kMaxRangeCount = 64;
constexpr uint64_t kGapGrowthFactor = 8;
// Of a page's node in the map.
constexpr uint64_t kPageOverheadBytes = 96;

uint64_t get_page_begin(uint64_t offset) { return offset - offset % getpagesize(); }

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
}

void SharedPages::record_contents(uint64_t offset, const Buffer& data) {
  remove_copies({offset, offset + data.size()});
  if (offset != get_page_begin(offset)) return;
  ++sequence_number_;
  for (size_t position = 0; position < data.size(); position += getpagesize()) {
    std::string_view bytes = data.get_view().substr(position, getpagesize());
    bytes = bytes.substr(0, bytes.find_last_not_of('\0') + 1);
    pages_[offset + position] = {std::string(bytes), sequence_number_};
    memory_bytes_ += kPageOverheadBytes + bytes.size();
  }
}

SharedPages::PageMap::iterator SharedPages::erase_page(PageMap::iterator page) {
  memory_bytes_ -= kPageOverheadBytes + page->second.bytes.size();
  return pages_.erase(page);
}

void SharedPages::remove_copies(Range range) {
  auto page = pages_.lower_bound(get_page_begin(range.begin));
  while (page != pages_.end() && page->first < range.end) page = erase_page(page);
}

void SharedPages::remove_earlier_copies(uint64_t sequence_number) {
  for (auto page = pages_.begin(); page != pages_.end();) {
    page = page->second.sequence_number <= sequence_number ? erase_page(page) : std::next(page);
  }
}

std::vector<Range> SharedPages::list_changed_ranges(uint64_t offset, const Buffer& data) const {
  std::vector<Range> ranges;
  const auto add_range = [&](uint64_t begin, uint64_t end) {
    if (ranges.empty() || ranges.back().end != begin) ranges.push_back({begin, end});
    ranges.back().end = end;
  };
  for (uint64_t begin = offset, end = 0; begin < offset + data.size(); begin = end) {
    end = std::min(get_page_begin(begin) + getpagesize(), offset + data.size());
    const auto page = pages_.find(get_page_begin(begin));
    if (page == pages_.end()) {
      add_range(begin, end);
      continue;
    }
    const std::string& old_bytes = page->second.bytes;
    for (uint64_t i = begin; i < end; ++i) {
      const char old_byte = i - page->first < old_bytes.size() ? old_bytes[i - page->first] : '\0';
      if (data.data()[i - offset] != old_byte) add_range(i, i + 1);
    }
  }
  return ranges;
}

std::vector<Range> SharedPages::list_ranges_to_write(uint64_t offset, const Buffer& data) const {
  std::vector<Range> ranges = list_changed_ranges(offset, data);
  for (uint64_t gap_limit = 1; ranges.size() > kMaxRangeCount && gap_limit < data.size();) {
    gap_limit *= kGapGrowthFactor;
    const auto can_join = [&](uint64_t gap_begin, uint64_t gap_end) {
      return gap_end - gap_begin < gap_limit &&
             boundaries_.lower_bound(gap_begin) == boundaries_.upper_bound(gap_end);
    };
    for (const Range& range : std::exchange(ranges, {})) {
      if (ranges.empty() || !can_join(ranges.back().end, range.begin)) ranges.push_back(range);
      ranges.back().end = range.end;
    }
  }
  return ranges;
}

std::vector<bool> SharedPages::make_unchanged_mask(uint64_t offset, const Buffer& data) const {
  const std::vector<Range> ranges = list_changed_ranges(offset, data);
  if (ranges.size() == 1 && ranges[0].end - ranges[0].begin == data.size()) return {};
  std::vector<bool> mask(data.size(), true);
  for (const Range& range : ranges) {
    std::fill_n(mask.begin() + (range.begin - offset), range.end - range.begin, false);
  }
  return mask;
}

}  // namespace quorumfs
