#pragma once

#include "proto/common.pb.h"
#include "proto/controller.pb.h"
#include "protocol/group_method.h"

namespace quorumfs {

// Methods of the group kControllerGroupId, called through GroupClient.

// Registers the node or keeps it up. It does not queue, because a busy leader that marked healthy
// nodes as down would add their repair to its load.
// Errors: kConflict (another cluster, or a clone); kNotPermitted (the node was removed);
// kAlreadyExists (a process at another address has the same id); kInvalidArgument;
// kUnsupportedVersion.
inline constexpr GroupMethod<proto::HeartbeatRequest, proto::ClusterMapUpdate> kHeartbeat{
    {600, "heartbeat", Access::kNode, Queueing::kNone}, Routing::kLeader};
// Returns an epoch above every epoch that was announced before the call.
inline constexpr GroupMethod<proto::Empty, proto::RaiseEpochResponse> kRaiseEpoch{
    {601, "raise_epoch", Access::kNode}, Routing::kLeader};
// Errors: kNotFound; kInvalidArgument if too few nodes would remain.
inline constexpr GroupMethod<proto::DrainNodeRequest, proto::MapVersionResponse> kDrainNode{
    {602, "drain_node", Access::kNode}, Routing::kLeader};
// Succeeds if the node is absent.
// Errors: kBusy if the node is up and not drained, or a group needs it to regain its quorum.
inline constexpr GroupMethod<proto::RemoveNodeRequest, proto::MapVersionResponse> kRemoveNode{
    {603, "remove_node", Access::kNode}, Routing::kLeader};
// Starts to move replicas away from the nodes that are down, as if they were dead, up to
// `max_replica_moves` at a time. Repeat it to start the remaining moves.
inline constexpr GroupMethod<proto::Empty, proto::MapVersionResponse> kReplaceDownVoters{
    {612, "replace_down_voters", Access::kClient}, Routing::kLeader};
// Starts or extends a maintenance. A `remaining_ms` of 0 ends it.
// Errors: kNotFound; kInvalidArgument; kNotSupported; kBusy (another rack is in maintenance, or
// other nodes have failed); kNotPermitted (the layout needs the rack).
inline constexpr GroupMethod<proto::RackMaintenance, proto::MapVersionResponse> kSetRackMaintenance{
    {690, "set_rack_maintenance", Access::kNode}, Routing::kLeader};
// Adds groups to the map. PartitionAdder then makes them allocatable.
// Errors: kInvalidArgument; kNotSupported; kTooLarge; kBusy (an addition, restore or repair is
// unfinished, or too few metadata nodes are up).
inline constexpr GroupMethod<proto::AddPartitionsRequest, proto::MapVersionResponse> kAddPartitions{
    {660, "add_partitions", Access::kNode}, Routing::kLeader};
// Returns the sums over the storage nodes that are not dead, in raw bytes, about a second old.
inline constexpr GroupMethod<proto::Empty, proto::StorageUsage> kGetClusterUsage{
    {604, "get_cluster_usage", Access::kClient}, Routing::kLeader};

// Adds, updates or removes a record of ClusterMap.backup_retention.
// Errors: kInvalidArgument (the duration, or too many backups); kConflict (the record is gone).
inline constexpr GroupMethod<proto::RetainDataRequest, proto::MapVersionResponse> kRetainData{
    {605, "retain_data", Access::kNode}, Routing::kLeader};
// Linearizable.
inline constexpr GroupMethod<proto::Empty, proto::DeletionConstraints> kGetDeletionConstraints{
    {607, "get_deletion_constraints", Access::kNode}, Routing::kAnyReplica};
// Starts an epoch that no segment has, makes it ClusterMap.rollback_epoch, assigns the
// partition a new lineage, and makes a namespace repair pending.
// Errors: kConflict if its record has changed; kNotPermitted during a restore; kInvalidArgument.
inline constexpr GroupMethod<proto::AnnounceRecoveryRequest, proto::MapVersionResponse>
    kAnnounceRecovery{{608, "announce_recovery", Access::kNode}, Routing::kLeader};
// Sets ClusterMap.are_partitions_suspended. Suspending starts a rollback_epoch too, and naming a
// backup assigns all partitions a new lineage.
// Errors: kConflict if another restore owns the suspension, or a cancellation follows a switch.
inline constexpr GroupMethod<proto::SuspendPartitionsRequest, proto::MapVersionResponse>
    kSuspendPartitions{{606, "suspend_partitions", Access::kNode}, Routing::kLeader};
// Starts or completes a repair in ClusterMap.namespace_repair.
// Errors: kConflict if the map has a higher repair_id; kNotPermitted during a restore.
inline constexpr GroupMethod<proto::NamespaceRepairState, proto::MapVersionResponse>
    kUpdateNamespaceRepair{{613, "update_namespace_repair", Access::kNode}, Routing::kLeader};
// Raises ClusterMap.cluster_version. Succeeds if that is at least the request's already.
// Errors: kUnsupportedVersion if a node of the map does not support it.
inline constexpr GroupMethod<proto::FinalizeUpgradeRequest, proto::MapVersionResponse>
    kFinalizeUpgrade{{680, "finalize_upgrade", Access::kNode}, Routing::kLeader};
// Adds a record to ClusterMap.credentials. A repetition with the same random bits succeeds.
// Errors: kAlreadyExists, kNoSpace, kInvalidArgument, kNotSupported.
inline constexpr GroupMethod<proto::Credential, proto::MapVersionResponse> kCreateCredential{
    {620, "create_credential", Access::kNode}, Routing::kLeader};
// Idempotent. Errors: kNotSupported.
inline constexpr GroupMethod<proto::RevokeCredentialRequest, proto::MapVersionResponse>
    kRevokeCredential{{621, "revoke_credential", Access::kNode}, Routing::kLeader};
// Tells ProcedureResumer that a command is still running.
inline constexpr GroupMethod<proto::Empty, proto::Empty> kPostponeProcedureTakeover{
    {670, "postpone_procedure_takeover", Access::kNode}, Routing::kLeader};

}  // namespace quorumfs
