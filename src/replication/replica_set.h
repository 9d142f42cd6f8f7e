#pragma once

#include <map>
#include <memory>

#include "replication/raft_replica.h"

namespace quorumfs {

// Creates, replaces and deletes the replicas of a node, and checkpoints their journal.
class ReplicaSet {
 public:
  using Replicas = std::map<GroupId, std::shared_ptr<RaftReplica>>;

  explicit ReplicaSet(ReplicaEnvironment& environment);
  ~ReplicaSet();

  // Recovers the replicas from the disk, and then follows the cluster map. Blocks.
  Result<void> open();
  void stop_replicas();

  const Replicas& get_replicas() const { return replicas_; }
  // Errors: kUnavailable if the node has no running replica of the group.
  Result<std::shared_ptr<RaftReplica>> get_replica(GroupId group_id) const;

  // A message of a higher lineage replaces the replica with an empty one, which keeps the old state
  // until it has installed a snapshot.
  void deliver_message(NodeId sender_id, const proto::RaftMessage& message);
  // Demotes all present and future replicas.
  void avoid_leadership_until(TimePoint end_time);

  // See GroupHost::bootstrap_group(), kImportGroup, kRecoverGroup and kRecopyReplica.
  Task<Result<void>> bootstrap_group(GroupId group_id, std::vector<NodeId> voter_ids,
                                     std::string initial_command);
  Task<Result<proto::ImportGroupResponse>> import_records(proto::ImportGroupRequest request);
  Task<Result<void>> recover_group(proto::RecoverGroupRequest request);
  Task<Result<void>> recopy_replica(GroupId group_id, Deadline deadline);

 private:
  StoredReplica make_stored_replica(GroupId group_id, uint64_t lineage,
                                    const proto::RaftState& state);
  std::shared_ptr<RaftReplica> start_new_replica(StoredReplica stored, raft::StartMode mode,
                                                 std::string_view initial_command = {});
  void start_empty_replica(GroupId group_id, uint64_t lineage,
                           std::optional<proto::SupersededReplica> superseded = {});
  // Stops `replica`, and returns its state or, if it is empty, the superseded one that it stores.
  // Requires ReplicaStorage::lock_descriptors(). Errors: kUnavailable; those of the disk.
  Task<Result<std::optional<proto::SupersededReplica>>> stop_and_save_replica(
      std::shared_ptr<RaftReplica> replica);
  Task<void> supersede_replica(std::shared_ptr<RaftReplica> replica, uint64_t lineage);
  // Returns a membership with this node as the only voter and the map's other members as learners.
  Result<raft::Membership> make_recovery_membership(GroupId group_id) const;
  Task<void> wait_for_lineage(GroupId group_id, uint64_t lineage);
  // Errors: kConflict unless the map has `lineage` and `replica` has a lower one.
  Result<void> check_new_lineage(const RaftReplica& replica, uint64_t lineage) const;
  static Task<void> erase_replaced_replica(std::shared_ptr<RaftReplica> old_replica,
                                           std::shared_ptr<RaftReplica> new_replica);
  Task<void> stop_conflicting_replica(std::shared_ptr<RaftReplica> replica, NodeId leader_id);
  Task<Result<void>> delete_replica(GroupId group_id);
  Task<void> follow_cluster_map();
  Task<void> run_checkpoints();

  ReplicaEnvironment& environment_;
  ReplicaStorage& storage_;
  Replicas replicas_;
  // The data id of each unfinished import, which is also its import id.
  std::map<GroupId, uint64_t> import_ids_;
  // The groups for which supersede_replica() is running.
  std::set<GroupId> superseding_group_ids_;
  bool is_open_ = false;
  TimePoint demotion_end_time_;
  TaskScope tasks_;
};

}  // namespace quorumfs
