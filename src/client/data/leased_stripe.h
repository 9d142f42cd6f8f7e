#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>

#include "common/ids.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

// See proto::FenceToken. The incarnation is 0 for a node that has not answered.
struct FenceToken {
  uint64_t incarnation = 0;
  uint64_t fence_count = 0;

  bool operator==(const FenceToken&) const = default;
};

// By shard index.
using FenceTokens = std::array<FenceToken, kShardCount>;

// A stripe whose copies each get a LeaseHeader, with which a partition can commit it.
struct LeasedStripe {
  uint64_t lease_id = 0;
  uint64_t file_offset = 0;
  // The ids of the lease's segments, and their ends when the write started.
  absl::InlinedVector<std::pair<SegmentId, uint64_t>, 4> start_offsets;

  // The data path sets these two. Once a copy was sent, no error of the data path is definite.
  bool was_sent = false;
  // Of the responses for the copy that became durable.
  FenceTokens tokens;

  std::optional<uint64_t> find_start_offset(SegmentId segment_id) const {
    for (const auto& [leased_id, offset] : start_offsets) {
      if (leased_id == segment_id) return offset;
    }
    return std::nullopt;
  }
};

}  // namespace quorumfs
