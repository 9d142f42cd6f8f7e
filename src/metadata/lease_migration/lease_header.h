// The header that precedes a leased stripe in its segment. It is a stripe whose ten data shards are
// equal. Each parity shard is then a multiple of it, so the header can be read from any one
// fragment, and rebuilds preserve it like any other bytes.
#pragma once

#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

struct LeaseHeader {
  uint64_t lease_id = 0;
  uint64_t file_offset = 0;
  // Of the stripe that follows.
  uint32_t stripe_length = 0;
  // The header's own address. Only its checksum stores these two.
  SegmentId segment_id = 0;
  uint64_t fragment_offset = 0;

  bool operator==(const LeaseHeader&) const = default;
};

inline constexpr uint32_t kLeaseHeaderLength = 24;
inline constexpr uint32_t kLeaseHeaderShardLength =
    get_shard_length(kLeaseHeaderLength * kDataShardCount);

// Returns the headers of `lease_id` in `bytes`, which begin at `fragment_offset` of a fragment.
// It needs no stripe boundary.
std::vector<LeaseHeader> find_lease_headers(uint64_t lease_id, SegmentId segment_id,
                                            int shard_index, uint64_t fragment_offset,
                                            std::string_view bytes);

}  // namespace quorumfs
