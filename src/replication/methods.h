#pragma once

#include "proto/common.pb.h"
#include "proto/raft.pb.h"
#include "proto/replication.pb.h"
#include "rpc/method.h"

namespace quorumfs {

// Addressed to a node.
inline constexpr Method<proto::GetReplicaStatusesRequest, proto::GetReplicaStatusesResponse>
    kGetReplicaStatuses{300, "get_replica_statuses", Access::kClient};
inline constexpr Method<proto::GetTermRequest, proto::ReplicaTerm> kGetTerm{306, "get_term",
                                                                            Access::kClient};

// Addressed to a group through GroupClient. The added node must be in the group's
// GroupRecord::member_ids before the first call, and the removed node must stay there until the
// response has `is_complete`.
inline constexpr Method<proto::ReplaceVoterRequest, proto::ReplaceVoterResponse> kReplaceVoter{
    301, "replace_voter", Access::kNode};
// Addressed to a group through GroupClient.
inline constexpr Method<proto::PauseProposalsRequest, proto::PauseProposalsResponse>
    kPauseProposals{305, "pause_proposals", Access::kNode};
// Addressed to a group through GroupClient. The first request is empty, and each later one repeats
// the mark of the previous response.
inline constexpr Method<proto::ReplicationMark, proto::CheckReplicationResponse> kCheckReplication{
    307, "check_replication", Access::kClient};

// Addressed to a node that the cluster map names as a member of the group. After an import or a
// recovery, kReplaceVoter promotes each of the other members.
inline constexpr Method<proto::ReadSnapshotRequest, proto::ReadSnapshotResponse> kReadSnapshot{
    302, "read_snapshot", Access::kNode};
inline constexpr Method<proto::ImportGroupRequest, proto::ImportGroupResponse> kImportGroup{
    303, "import_group", Access::kNode};
// Errors: kBusy if the replica knows a leader.
inline constexpr Method<proto::RecoverGroupRequest, proto::Empty> kRecoverGroup{
    304, "recover_group", Access::kNode};

// Between replicas.
inline constexpr Method<proto::RaftBatch, proto::Empty> kDeliverRaftBatch{
    310, "deliver_raft_batch", Access::kNode, InputClass::kCompletion};
inline constexpr Method<proto::ForwardProposalRequest, proto::Empty> kForwardProposal{
    311, "forward_proposal", Access::kNode, InputClass::kControl,
    [](const proto::ForwardProposalRequest& request) { return !request.is_background(); }};

}  // namespace quorumfs
