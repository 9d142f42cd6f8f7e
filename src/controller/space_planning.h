// Divides the free space between clients and repair. Pure functions of their arguments.
#pragma once

#include <cstdint>
#include <vector>

#include "proto/cluster.pb.h"

namespace quorumfs {

// The fragment bytes of one storage node.
struct NodeUsage {
  const proto::NodeRecord* record = nullptr;
  uint64_t usable_bytes = 0;
  // As last reported. Obsolete fragments do not count.
  uint64_t used_bytes = 0;
  // What must be rebuilt for the node's locations. For a dead node, that is all that remains.
  uint64_t missing_bytes = 0;
};

struct ClusterUsage {
  std::vector<NodeUsage> nodes;
  // What must be rebuilt for the locations on removed nodes.
  uint64_t removed_bytes = 0;
  // False if the missing and removed bytes are only lower bounds.
  bool is_complete = true;
};

// Returns the limits under which clients leave space for all missing bytes and for the fragments of
// the two largest nodes. Unless `usage.is_complete`, they are at least as strict as `current`.
// Immaterial changes keep the value of `current`, so that they cost no map version.
proto::SpaceLimits plan_space_limits(const ClusterUsage& usage, const proto::SpaceLimits& current);

}  // namespace quorumfs
