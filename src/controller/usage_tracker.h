#pragma once

#include <absl/container/btree_map.h>

#include "common/ids.h"
#include "common/time.h"
#include "controller/space_planning.h"
#include "proto/controller.pb.h"

namespace quorumfs {

// Keeps the used and missing bytes that heartbeats report to the controller's leader.
class UsageTracker {
 public:
  void record_heartbeat(const proto::ClusterMap& map, const proto::HeartbeatRequest& heartbeat,
                        TimePoint now);
  // Call it with the last `map` that has the node.
  void record_removal(const proto::ClusterMap& map, NodeId node_id);

  // The result points into `map`, from which it estimates the nodes that have not reported.
  ClusterUsage collect_usage(const proto::ClusterMap& map) const;
  // Returns the raw capacity and available bytes that stripes can use. The other fields are 0.
  proto::StorageUsage sum_usage(const proto::ClusterMap& map) const;

 private:
  struct NodeReport {
    proto::StorageUsage usage;
    // The part of `usage.used_bytes` that was rebuilt elsewhere while the node was dead. It awaits
    // deletion, and counts as used again if none of it is deleted until `obsolete_expiry`.
    uint64_t obsolete_bytes = 0;
    TimePoint obsolete_expiry;
  };

  // True if every partition has counted the fragments of all dead and removed nodes of `map`.
  bool are_debts_complete(const proto::ClusterMap& map) const;

  absl::btree_map<NodeId, NodeReport> nodes_;
  // What removed nodes held. It replaces their debt until all partitions have counted that.
  absl::btree_map<NodeId, uint64_t> removed_bytes_;
  absl::btree_map<PartitionId, proto::PartitionDebt> debts_;
};

}  // namespace quorumfs
