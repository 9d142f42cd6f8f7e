#pragma once

#include <map>
#include <optional>

#include "cli/cluster_command.h"
#include "proto/node.pb.h"

namespace quorumfs {

struct NodeObservation {
  // Absent if the node did not answer.
  std::optional<proto::NodeStatus> status;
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
Task<NodeObservations> survey_nodes(ClusterConnection& cluster);

}  // namespace quorumfs
