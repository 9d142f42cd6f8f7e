#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "cluster/cluster_view.h"
#include "io/runtime/task_scope.h"
#include "proto/storage.pb.h"
#include "protocol/fragment_layout.h"
#include "rpc/rpc_client.h"
#include "storage/pending_data.h"

namespace quorumfs {

// Obtains ranges of one fragment from other nodes: a copy from a source with the same shard index,
// or else ten other shards, which it decodes. A source that fails or is slow is replaced by the
// next one, and is tried last in later calls.
//
// The remaining sources verify what was decoded, by their digests. A copy is not verified, because
// it adds no wrong shard index.
class SourceReader {
 public:
  using SuspicionHandler = std::function<void(bool has_mismatch)>;

  // `sources` is ordered best first. `suspicion_handler` is called whenever they are no codeword,
  // or too few to show that.
  // Errors: kInvalidArgument if they cannot suffice.
  static Result<SourceReader> create(RpcClient& client, ClusterView& view, FragmentKey target,
                                     std::vector<proto::FragmentLocation> sources,
                                     SuspicionHandler suspicion_handler);

  // Returns one piece for each of `ranges`. They are unverified only if no eleventh source answers.
  // A source that differs from 11 or more others is not used. Calls must not overlap.
  // Errors: kRangeMissing if a source lacks the ranges and too few others remain; kCorruption if
  // the sources disagree in any other way; kUnavailable.
  Task<Result<std::vector<DataPiece>>> read_ranges(RangeSet ranges, Deadline deadline);
  // Returns 1 if the best source is a copy, and otherwise 10.
  uint64_t get_required_source_count() const;

 private:
  class Attempt;

  SourceReader(RpcClient& client, ClusterView& view, FragmentKey target,
               std::vector<proto::FragmentLocation> sources, SuspicionHandler suspicion_handler)
      : client_(client),
        view_(view),
        target_(target),
        sources_(std::move(sources)),
        suspicion_handler_(std::move(suspicion_handler)) {}

  RpcClient& client_;
  ClusterView& view_;
  FragmentKey target_;
  std::vector<proto::FragmentLocation> sources_;
  SuspicionHandler suspicion_handler_;
  // The nodes that have exceeded the hedge delay.
  std::set<NodeId> slow_node_ids_;
  // The nodes that have not answered a request for digests, and get no other.
  std::set<NodeId> unresponsive_node_ids_;
};

prometheus::Counter& get_unverified_bytes_counter(Metrics& metrics);

}  // namespace quorumfs
