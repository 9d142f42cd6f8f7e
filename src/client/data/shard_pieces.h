#pragma once

#include <absl/container/inlined_vector.h>

#include "common/buffer.h"
#include "common/range_set.h"

namespace quorumfs {

// The ranges of one fragment that a read has received, so that decoding fetches none of them again.
class ShardPieces {
 public:
  // `bytes` is the concatenation of `ranges`, which overlap no earlier piece within
  // the ranges that are asked for.
  void add_piece(RangeSet ranges, Buffer bytes) {
    pieces_.push_back({std::move(ranges), std::move(bytes)});
  }
  bool has_ranges(const RangeSet& ranges) const;
  // Returns the concatenation of `ranges`. Requires has_ranges().
  Buffer get_bytes(const RangeSet& ranges) const;

 private:
  struct Piece {
    RangeSet ranges;
    Buffer bytes;
  };

  absl::InlinedVector<Piece, 1> pieces_;
};

}  // namespace quorumfs
