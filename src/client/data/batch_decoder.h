#pragma once

#include <array>
#include <bitset>
#include <span>
#include <vector>

#include "client/data/read_plan.h"
#include "erasure/reed_solomon.h"
#include "erasure/stripe_codec.h"
#include "io/runtime/compute_pool.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Assembles slices of one segment from fragment bytes, without I/O. No byte counts as read before
// its cell's checksum has been verified. Calls may be concurrent.
class BatchDecoder {
 public:
  // `slices` is not empty, and is sorted by fragment offset. `output` must outlive the decoder.
  BatchDecoder(ComputePool& compute_pool, std::span<const StripeSlice> slices, char* output);

  // The ranges of a shard's fragment that hold the slices; empty for a parity shard.
  const RangeSet& get_direct_ranges(int shard_index) const { return direct_ranges_[shard_index]; }
  // The union of the direct ranges.
  const RangeSet& get_all_ranges() const { return all_ranges_; }
  // Of all slices.
  uint64_t get_data_length() const { return data_length_; }

  bool is_shard_pending(int shard_index) const { return !pending_parts_[shard_index].empty(); }
  bool is_complete() const;

  // `bytes` is the concatenation of `ranges` of the shard's fragment, a superset of its direct
  // ranges. Returns false if a checksum does not match.
  Task<bool> add_shard(int shard_index, const RangeSet& ranges, std::string_view bytes);
  // Returns true if `ranges` cover the direct ranges of a pending shard.
  bool can_decode_from(const RangeSet& ranges) const;
  // Rebuilds those shards from 10 `sources` of `ranges`. Returns false if a checksum does not
  // match.
  Task<bool> decode_from(const RangeSet& ranges, std::span<const ShardView> sources);

 private:
  struct Part {
    CellRun run;
    char* output;
  };

  bool is_shard_decodable(int shard_index, const RangeSet& ranges) const;
  // Copies the pending parts that pass their checksums, and returns the others.
  std::vector<Part> extract_parts(int shard_index, const RangeSet& ranges,
                                  std::string_view bytes) const;

  ComputePool& compute_pool_;
  SegmentId segment_id_;
  // While a shard is being extracted, nothing else may write its output or its pending parts.
  std::bitset<kShardCount> is_extracting_;
  WaitQueue extraction_ended_;
  std::array<std::vector<Part>, kShardCount> pending_parts_;
  std::array<RangeSet, kShardCount> direct_ranges_;
  RangeSet all_ranges_;
  uint64_t data_length_ = 0;
};

}  // namespace quorumfs
