#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_view.h"
#include "io/task_scope.h"
#include "proto/storage.pb.h"
#include "rpc/rpc_client.h"
#include "storage/fragment_layout.h"

namespace quorumfs {

// Obtains ranges of one fragment from other nodes: a copy from a source with the same shard index,
// or else ten other shards, which it decodes. A source that fails or is slow is replaced by the
// next one, and is tried last in later calls.
class SourceReader {
 public:
  // `sources` is ordered best first. Errors: kInvalidArgument if they cannot suffice.
  static Result<SourceReader> create(RpcClient& client, ClusterView& view, FragmentKey target,
                                     std::vector<proto::FragmentLocation> sources);

  // Returns the concatenation of `ranges`. Calls must not overlap.
  // Errors: kRangeMissing if a source lacks the ranges and too few others remain; kUnavailable.
  Task<Result<Buffer>> read_ranges(RangeSet ranges, Deadline deadline);

 private:
  class Attempt;

  SourceReader(RpcClient& client, ClusterView& view, FragmentKey target,
               std::vector<proto::FragmentLocation> sources)
      : client_(client), view_(view), target_(target), sources_(std::move(sources)) {}

  RpcClient& client_;
  ClusterView& view_;
  FragmentKey target_;
  std::vector<proto::FragmentLocation> sources_;
};

}  // namespace quorumfs
