#pragma once

#include <map>
#include <optional>

#include "admin/admin_context.h"
#include "proto/node.pb.h"

namespace quorumfs {

struct NodeObservation {
  // Absent if the node did not answer.
  std::optional<proto::NodeStatus> status;
  // A request failed by a timeout, so the process may be running. A stopped one is refused at once.
  bool has_timed_out = false;
  // The lowest of a few samples. The disk latency is that of the node's slowest disk.
  Duration round_trip = Duration::max();
  Duration disk_latency = Duration::max();
  // The latency is far above the cluster's median. A busy processor also lengthens the round trip.
  bool is_network_slow = false;
  bool is_disk_slow = false;
  // Either of the two.
  bool is_slow = false;
};

using NodeObservations = std::map<NodeId, NodeObservation>;

// Asks every node that is not dead for its status, and updates the view to the newest map that any
// of them has. Takes a few seconds at most, whatever the nodes do.
Task<NodeObservations> survey_nodes(AdminContext& cluster);

// Repeats survey_nodes() until `check` succeeds. Returns its last error after `timeout`.
Task<Result<void>> wait_for_nodes(AdminContext& cluster, Duration timeout,
                                  std::function<Result<void>(const NodeObservations&)> check);

// Replaces the statuses of `node_ids`, dead or not, with a timeout that a slow node can meet.
Task<void> resurvey_nodes(AdminContext& cluster, std::vector<NodeId> node_ids,
                          NodeObservations& observations);

}  // namespace quorumfs
