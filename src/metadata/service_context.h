#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "cluster/cluster_view.h"
#include "metadata/mutation_deadlines.h"
#include "metadata/options.h"
#include "metadata/transactions/directory_move_queue.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

class FileWatchTable;
class PartitionLeader;
class ReadLeaseGrantor;

// What the handlers and leader tasks of a node's partitions share.
struct ServiceContext {
  // Returns null unless this node leads the partition. Valid until the caller suspends.
  PartitionLeader* find_leader(PartitionId partition_id) const {
    const auto found = leaders.find(partition_id);
    return found == leaders.end() ? nullptr : found->second;
  }

  Runtime& runtime;
  GroupClient& group_client;
  ClusterView& cluster_view;
  MetadataOptions options;
  absl::flat_hash_map<PartitionId, PartitionLeader*> leaders;
  absl::flat_hash_map<PartitionId, ReadLeaseGrantor*> read_lease_grantors;
  absl::flat_hash_map<PartitionId, FileWatchTable*> file_watch_tables;
  MutationDeadlines mutation_deadlines;
  absl::node_hash_map<PartitionId, DirectoryMoveQueue> directory_move_queues;

  // An epoch and when this node knew it at the latest. It outlasts changes of leadership.
  Epoch observed_epoch = 0;
  TimePoint epoch_observation_time;
  // All lower epochs ended at least MetadataOptions::session_retention ago.
  Epoch session_watermark = 0;
};

}  // namespace quorumfs
