#include "client/data/shard_pieces.h"

#include <algorithm>
#include <cstring>

namespace quorumfs {

bool ShardPieces::has_ranges(const RangeSet& ranges) const {
  if (pieces_.size() == 1 && pieces_[0].ranges == ranges) return true;
  uint64_t length = 0;
  for (const Piece& piece : pieces_)
    length += piece.ranges.get_intersection(ranges).get_total_length();
  return length == ranges.get_total_length();
}

Buffer ShardPieces::get_bytes(const RangeSet& ranges) const {
  if (pieces_[0].ranges == ranges) return pieces_[0].bytes;
  Buffer output = Buffer::allocate(ranges.get_total_length());
  for (const Piece& piece : pieces_) {
    auto source = piece.ranges.begin();
    const char* source_bytes = piece.bytes.data();
    char* target_bytes = output.get_mutable_data();
    for (auto target = ranges.begin(); target != ranges.end() && source != piece.ranges.end();) {
      const uint64_t begin = std::max(source->begin, target->begin);
      if (const uint64_t end = std::min(source->end, target->end); begin < end) {
        std::memcpy(target_bytes + (begin - target->begin), source_bytes + (begin - source->begin),
                    end - begin);
      }
      if (source->end < target->end) {
        source_bytes += (source++)->get_length();
      } else {
        target_bytes += (target++)->get_length();
      }
    }
  }
  return output;
}

}  // namespace quorumfs
