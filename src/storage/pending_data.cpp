#include "storage/pending_data.h"

#include <algorithm>
#include <cstring>

namespace quorumfs {
namespace {

// Longer shards are referenced instead of copied.
constexpr size_t kMaxCopiedBytes = 16 << 10;
constexpr size_t kMaxSharedRunBytes = 64 << 10;

// Copies a short remainder, which would otherwise keep a large allocation alive.
Buffer get_remainder(const Buffer& storage, size_t offset, size_t length) {
  Buffer slice = storage.get_slice(offset, length);
  return length <= kMaxCopiedBytes ? Buffer::copy_from(slice.get_view()) : slice;
}

}  // namespace

RangeSet get_piece_ranges(std::span<const DataPiece> pieces) {
  RangeSet ranges;
  for (const DataPiece& piece : pieces) ranges.add(piece.get_range());
  return ranges;
}

void sort_pieces(std::vector<DataPiece>& pieces) {
  std::ranges::sort(pieces, {}, &DataPiece::offset);
}

void copy_from_pieces(std::span<const DataPiece> pieces, Range range, char* output) {
  auto piece = std::ranges::upper_bound(
      pieces, range.begin, {}, [](const DataPiece& element) { return element.get_range().end; });
  for (; piece != pieces.end() && piece->offset < range.end; ++piece) {
    const uint64_t begin = std::max(range.begin, piece->offset);
    const uint64_t end = std::min(range.end, piece->get_range().end);
    std::memcpy(output + (begin - range.begin), piece->bytes.data() + (begin - piece->offset),
                end - begin);
  }
}

void PendingData::add_bytes(uint64_t offset, const Buffer& bytes) {
  const uint64_t end = offset + bytes.size();
  if (bytes.size() > kMaxCopiedBytes) {
    runs_.emplace(end, Run{bytes, bytes.size()});
    return;
  }
  Run run;
  size_t capacity = bytes.size();
  if (const auto previous = runs_.find(offset); previous != runs_.end()) {
    const size_t previous_capacity = previous->second.storage.size();
    if (previous->second.length + bytes.size() <= previous_capacity) {
      run = std::move(previous->second);
      runs_.erase(previous);
    }
    capacity = std::clamp(2 * previous_capacity, capacity, kMaxSharedRunBytes);
  }
  if (run.storage.empty()) run.storage = Buffer::allocate(capacity);
  std::memcpy(run.storage.get_mutable_data() + run.length, bytes.data(), bytes.size());
  run.length += bytes.size();
  runs_.emplace(end, std::move(run));
}

void PendingData::remove_range(Range range) {
  while (true) {
    const auto entry = runs_.upper_bound(range.begin);
    if (entry == runs_.end() || entry->first - entry->second.length >= range.end) return;
    const Range run_range{entry->first - entry->second.length, entry->first};
    const Buffer storage = std::move(entry->second.storage);
    runs_.erase(entry);
    if (run_range.begin < range.begin) {
      const size_t length = range.begin - run_range.begin;
      runs_.emplace(range.begin, Run{get_remainder(storage, 0, length), length});
    }
    if (run_range.end > range.end) {
      const size_t length = run_range.end - range.end;
      runs_.emplace(run_range.end,
                    Run{get_remainder(storage, range.end - run_range.begin, length), length});
    }
  }
}

std::vector<DataPiece> PendingData::get_pieces(Range range) const {
  std::vector<DataPiece> pieces;
  for (auto entry = runs_.upper_bound(range.begin); entry != runs_.end(); ++entry) {
    const uint64_t run_begin = entry->first - entry->second.length;
    if (run_begin >= range.end) break;
    const uint64_t begin = std::max(range.begin, run_begin);
    const uint64_t end = std::min(range.end, entry->first);
    pieces.push_back({begin, entry->second.storage.get_slice(begin - run_begin, end - begin)});
  }
  return pieces;
}

}  // namespace quorumfs
