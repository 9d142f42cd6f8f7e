#include "storage/pending_data.h"

#include <algorithm>
#include <cstring>

#include "common/checksum.h"
#include "protocol/fragment_layout.h"

namespace quorumfs {
namespace {

// Longer shards are referenced instead of copied.
constexpr size_t kMaxCopiedBytes = 16 << 10;
constexpr size_t kMaxSharedRunBytes = 64 << 10;

std::span<const DataPiece> get_overlapping_pieces(std::span<const DataPiece> pieces, Range range) {
  const auto first = std::ranges::upper_bound(
      pieces, range.begin, {}, [](const DataPiece& piece) { return piece.get_range().end; });
  return {first, std::ranges::lower_bound(first, pieces.end(), range.end, {}, &DataPiece::offset)};
}

// Returns 0 for an intact piece. Added to the checksum of a copy, it keeps a mismatch detectable.
uint32_t compute_checksum_difference(const DataPiece& piece) {
  return compute_crc32c(piece.covered_bytes.get_view()) ^ piece.checksum;
}

}  // namespace

DataPiece::DataPiece(uint64_t piece_offset, const Buffer& piece_bytes)
    : DataPiece(piece_offset, piece_bytes, compute_crc32c(piece_bytes.get_view())) {}

DataPiece DataPiece::get_slice(Range range) const {
  DataPiece slice = *this;
  slice.offset = range.begin;
  slice.bytes = bytes.get_slice(range.begin - offset, range.get_length());
  return slice;
}

bool DataPiece::is_intact() const { return compute_checksum_difference(*this) == 0; }

std::vector<DataPiece> split_into_pieces(const RangeSet& ranges, const Buffer& bytes) {
  std::vector<DataPiece> pieces;
  size_t offset = 0;
  for (const Range& range : ranges) {
    pieces.emplace_back(range.begin, bytes.get_slice(offset, range.get_length()));
    offset += range.get_length();
  }
  return pieces;
}

RangeSet get_piece_ranges(std::span<const DataPiece> pieces) {
  RangeSet ranges;
  for (const DataPiece& piece : pieces) ranges.add(piece.get_range());
  return ranges;
}

void sort_pieces(std::vector<DataPiece>& pieces) {
  std::ranges::sort(pieces, {}, &DataPiece::offset);
}

void copy_from_pieces(std::span<const DataPiece> pieces, Range range, char* output) {
  for (const DataPiece& piece : get_overlapping_pieces(pieces, range)) {
    const uint64_t begin = std::max(range.begin, piece.offset);
    const uint64_t end = std::min(range.end, piece.get_range().end);
    std::memcpy(output + (begin - range.begin), piece.bytes.data() + (begin - piece.offset),
                end - begin);
  }
}

RangeSet find_damaged_blocks(std::span<const DataPiece> pieces, Range range) {
  RangeSet blocks;
  for (const DataPiece& piece : get_overlapping_pieces(pieces, range)) {
    if (!piece.is_intact()) blocks.add(get_overlapping_blocks(piece.get_range()));
  }
  return blocks;
}

void PendingData::add_piece(const DataPiece& piece) {
  const Buffer& bytes = piece.bytes;
  QFS_CHECK(bytes.size() == piece.covered_bytes.size());
  if (bytes.size() > kMaxCopiedBytes) {
    runs_.emplace(piece.offset, Run{bytes, bytes.size(), piece.checksum});
    return;
  }
  Run& run = reserve_run_space(piece.offset, bytes.size());
  std::memcpy(run.storage.get_mutable_data() + run.length, bytes.data(), bytes.size());
  run.length += bytes.size();
  run.checksum = compute_crc32c(bytes.get_view(), run.checksum);
  run.checksum ^= compute_checksum_difference(piece);
}

PendingData::Run& PendingData::reserve_run_space(uint64_t offset, size_t length) {
  const auto next = runs_.lower_bound(offset);
  size_t capacity = length;
  if (next != runs_.begin()) {
    auto& [previous_offset, previous] = *std::prev(next);
    if (previous_offset + previous.length == offset) {
      if (previous.length + length <= previous.storage.size()) return previous;
      capacity = std::clamp(2 * previous.storage.size(), length, kMaxSharedRunBytes);
    }
  }
  return runs_.emplace_hint(next, offset, Run{Buffer::allocate(capacity)})->second;
}

PendingData::Runs::const_iterator PendingData::find_run(uint64_t offset) const {
  const auto next = runs_.upper_bound(offset);
  if (next == runs_.begin()) return next;
  const auto previous = std::prev(next);
  return previous->first + previous->second.length > offset ? previous : next;
}

void PendingData::remove_range(Range range) {
  while (true) {
    const auto entry = find_run(range.begin);
    if (entry == runs_.end() || entry->first >= range.end) return;
    const DataPiece piece = entry->second.get_piece(entry->first);
    const auto [begin, end] = piece.get_range();
    runs_.erase(entry);
    if (begin < range.begin) add_remainder(piece, {begin, range.begin});
    if (end > range.end) add_remainder(piece, {range.end, end});
  }
}

void PendingData::add_remainder(const DataPiece& piece, Range range) {
  Buffer bytes = piece.get_slice(range).bytes;
  uint32_t checksum = compute_crc32c(bytes.get_view());
  // A short slice would keep a large allocation alive.
  if (bytes.size() <= kMaxCopiedBytes) bytes = Buffer::copy_from(bytes.get_view());
  checksum ^= compute_checksum_difference(piece);
  runs_.emplace(range.begin, Run{std::move(bytes), range.get_length(), checksum});
}

std::vector<DataPiece> PendingData::get_pieces(Range range) const {
  std::vector<DataPiece> pieces;
  for (auto entry = find_run(range.begin); entry != runs_.end(); ++entry) {
    const auto& [begin, run] = *entry;
    const uint64_t end = begin + run.length;
    if (begin >= range.end) break;
    pieces.push_back(
        run.get_piece(begin).get_slice({std::max(range.begin, begin), std::min(range.end, end)}));
  }
  return pieces;
}

}  // namespace quorumfs
