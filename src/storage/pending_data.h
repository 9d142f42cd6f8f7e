#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "common/buffer.h"
#include "common/range_set.h"

namespace quorumfs {

// Immutable bytes of a fragment. Any thread may read them.
struct DataPiece {
  uint64_t offset = 0;
  Buffer bytes;

  Range get_range() const { return {offset, offset + bytes.size()}; }
};

RangeSet get_piece_ranges(std::span<const DataPiece> pieces);
void sort_pieces(std::vector<DataPiece>& pieces);
// Copies the bytes of `range` that the sorted `pieces` hold to `output`, which represents `range`.
void copy_from_pieces(std::span<const DataPiece> pieces, Range range, char* output);

// The bytes of one fragment that are neither in its file nor in the index yet. Consecutive small
// shards share an allocation.
class PendingData {
 public:
  // The range must not overlap the present bytes.
  void add_bytes(uint64_t offset, const Buffer& bytes);
  void remove_range(Range range);
  // Returns the present bytes of `range`, sorted, without copying them.
  std::vector<DataPiece> get_pieces(Range range) const;

 private:
  // Uses the first `length` bytes of `storage`. The remainder is not shared.
  struct Run {
    Buffer storage;
    size_t length = 0;
  };

  // Keyed by end offset.
  absl::btree_map<uint64_t, Run> runs_;
};

}  // namespace quorumfs
