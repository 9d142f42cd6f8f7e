#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "maintenance/options.h"
#include "proto/controller.pb.h"
#include "protocol/routing/group_client.h"
#include "replication/group_host.h"

namespace quorumfs {

// Serves the segment tables of a node's partition replicas, and runs backfill, repair, reclamation
// and compaction for the partitions that the node leads. It must outlive the GroupHost, and its
// arguments must outlive it.
class MaintenanceService {
 public:
  // All its calls use connections of their own, on `network`, which start with `hello`.
  MaintenanceService(Runtime& runtime, Network& network, const proto::ConnectionHello& hello,
                     ClusterView& cluster_view, MaintenanceOptions options);
  ~MaintenanceService();

  // Registers the handlers and the leader task. Call it before GroupHost::start().
  void register_with(GroupHost& group_host);
  // Adds the debt of each partition that this node leads.
  void add_partition_debts(proto::HeartbeatRequest& heartbeat) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace quorumfs
