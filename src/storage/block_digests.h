// Finds shards that are wrong although their node's checksums are valid.
#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_view.h"
#include "erasure/parity_check.h"
#include "proto/common.pb.h"
#include "protocol/fragment_layout.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Returns one LinearDigest for each block that overlaps `ranges`, of which `bytes` is the
// concatenation. A block's other bytes count as zeros.
Buffer compute_block_digests(const RangeSet& ranges, std::string_view bytes, uint8_t multiplier);

prometheus::Counter& get_parity_mismatch_counter(Metrics& metrics);

struct ParityMismatch {
  // The first block in which the shards are no codeword.
  uint64_t block_offset = 0;
  // The result of find_inconsistent_shard() for that block.
  std::optional<int> shard_index;
};

// Compares the same ranges of a segment's fragments by their block digests. Each comparison draws
// its own multiplier, so a later one finds the errors that cancel in this one.
class ParityComparison {
 public:
  ParityComparison(RpcClient& client, ClusterView& view, SegmentId segment_id, RangeSet ranges);

  // These ignore a shard index that was added before, and may run concurrently.
  // `bytes` is the concatenation of the ranges.
  void add_shard(const proto::FragmentLocation& location, std::string_view bytes);
  // Has the node read the ranges from its device. Errors: those of fetch_fragment_payload().
  Task<Result<void>> fetch_digests(proto::FragmentLocation location, Deadline deadline);

  // Any 10 shards are a codeword.
  bool has_redundant_shard() const { return shards_.size() > kDataShardCount; }
  // Logs and counts the mismatch that it returns. Requires has_redundant_shard().
  std::optional<ParityMismatch> find_mismatch() const;

 private:
  struct Shard {
    proto::FragmentLocation location;
    Buffer digests;
  };

  void add_digests(const proto::FragmentLocation& location, Buffer digests);
  std::vector<ShardView> get_digest_views(size_t offset, size_t length) const;
  void report_mismatch(const ParityMismatch& mismatch) const;

  RpcClient& client_;
  ClusterView& view_;
  SegmentId segment_id_;
  RangeSet ranges_;
  uint8_t multiplier_;
  std::vector<Shard> shards_;
};

}  // namespace quorumfs
