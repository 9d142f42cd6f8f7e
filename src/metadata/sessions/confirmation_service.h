#pragma once

#include "relay/confirmation_queue.h"
#include "replication/group_host.h"

namespace quorumfs {

// Answers the queries of heartbeat relays for the partitions that a node leads. The relays share
// each partition's read barriers. Call RpcServer::stop() before destroying it, and destroy it
// before `group_host`.
class ConfirmationService {
 public:
  ConfirmationService(GroupHost& group_host, const ClusterView& cluster_view, NodeId node_id);

 private:
  void start_round(uint64_t round, const std::vector<PartitionId>& partition_ids);
  Task<void> confirm_partition(PartitionId partition_id);
  // Runs in the replica's strand. Returns nullopt if the read barrier has failed.
  Task<std::optional<proto::PartitionConfirmation>> make_confirmation(Replica& replica) const;

  GroupHost& group_host_;
  const NodeId node_id_;
  // The latest round of each partition that has a task of confirm_partition().
  std::map<PartitionId, uint64_t> latest_rounds_;
  ConfirmationQueue queue_;
  TaskScope tasks_;
};

}  // namespace quorumfs
