#pragma once

#include "cluster/cluster_view.h"
#include "io/runtime/admission_queue.h"
#include "metadata/access/volume_scope_filter.h"
#include "metadata/mutation_handler.h"
#include "metadata/options.h"
#include "metadata/record_prefetch.h"
#include "metadata/sessions/file_change.h"
#include "metadata/sessions/session_registry.h"
#include "metadata/state/partition.h"
#include "protocol/routing/group_client.h"
#include "replication/replica.h"

namespace quorumfs {

class PartitionLeader;

// All that the partitions of a node share.
struct ServiceContext {
  GroupClient& group_client;
  ClusterView& cluster_view;
  MetadataOptions options;
  // See wait_for_read_turn().
  std::unique_ptr<AdmissionQueue> read_queue;
  std::unique_ptr<SessionRegistry> session_registry = std::make_unique<SessionRegistry>();
};

// A Partition with all the unreplicated state by which this node serves it. Only the strand of its
// replica uses it, and it reaches other partitions only by requests.
class PartitionService final : public Partition {
 public:
  using Prefetch = RecordPrefetch;
  using ScopeFilter = VolumeScopeFilter;

  PartitionService(const ServiceContext& context, Replica& replica, FeatureVersion max_version);

  // Partition, which applies the commands, has no reference to the node.
  bool is_apply_isolated() const override { return true; }
  CommandPrefetcher get_command_prefetcher() const override { return Prefetch::prefetch_command; }

  const ServiceContext& get_context() const { return context_; }
  Replica& get_replica() const { return replica_; }
  Runtime& get_runtime() const { return replica_.get_runtime(); }
  MutationHandler& get_mutation_handler() { return mutation_handler_; }
  DirectoryMoveQueue& get_directory_move_queue() { return directory_move_queue_; }
  // Notified when a proposal of this node has changed the catalog of snapshots.
  WaitQueue& get_snapshot_catalog_queue() { return snapshot_catalog_changed_; }

  // Runs a PartitionLeader until it is cancelled, at the end of the term.
  Task<void> lead_partition(RpcClient& rpc_client, RpcServer& rpc_server);
  // Returns null unless this node leads the partition. Valid until the caller suspends.
  PartitionLeader* find_leader() const { return leader_; }

  // Gives the client's locks their whole timeout, under any later leader too.
  // Errors: kNotLeader, kUnavailable.
  Task<Result<void>> renew_locks(uint64_t client_id, Deadline deadline);
  // Recalls the read leases that `command` would probably conflict with, and waits until it can be
  // proposed or `deadline` passes. That only saves an attempt: the state machine checks the leases.
  Task<void> recall_read_leases(const proto::PartitionCommand& command, Deadline deadline);
  // Waits until the watchers have acknowledged `change`, which has been applied, or have timed out.
  // Errors: kOutcomeUnknown if the term or `deadline` ends first, so that the caller asks again.
  Task<Result<void>> wait_for_watchers(const FileChange& change, Deadline deadline);

  // Returns an epoch below which all ended at least MetadataOptions::session_retention ago. It
  // advances only by being called, also across changes of leadership.
  Epoch update_session_watermark();

 private:
  const ServiceContext& context_;
  Replica& replica_;
  DirectoryMoveQueue directory_move_queue_;
  MutationHandler mutation_handler_{*this};
  PartitionLeader* leader_ = nullptr;
  WaitQueue snapshot_catalog_changed_;
  // An epoch and when this replica knew it at the latest.
  Epoch observed_epoch_ = 0;
  TimePoint epoch_observation_time_;
  Epoch session_watermark_ = 0;
};

}  // namespace quorumfs
