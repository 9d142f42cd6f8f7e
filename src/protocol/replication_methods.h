#pragma once

#include "proto/common.pb.h"
#include "proto/leader_clock.pb.h"
#include "proto/raft.pb.h"
#include "proto/replication.pb.h"
#include "protocol/group_method.h"

namespace quorumfs {

// Addressed to a node.
inline constexpr Method<proto::GetReplicaStatusesRequest, proto::GetReplicaStatusesResponse>
    kGetReplicaStatuses{300, "get_replica_statuses", Access::kClient};
// The request's payload is a RoutingHeader. The response's is the replica's Leadership, once that
// is later than the request's term, or kLeaderWaitMargin before the request's deadline. It is empty
// without a leader.
inline constexpr Method<proto::ReplicaTerm, proto::Empty> kWaitForLeader{308, "wait_for_leader",
                                                                         Access::kClient};
inline constexpr Duration kLeaderWaitMargin = 1s;
// For a search, and for a client that only monitors the leader.
inline constexpr Duration kLeaderWaitDuration = 10s;
inline constexpr Duration kMaxLeaderWaitDuration = 60s;
// The probe of LeaderRoute. It does not queue, so that a busy leader does not seem unreachable.
inline constexpr GroupMethod<proto::Empty, proto::LeaderTime> kGetLeaderTime{
    {314, "get_leader_time", Access::kClient, Queueing::kNone}, Routing::kLeaderEvenIfSuspended};
// See LeaderRoute::start_comparison(). The leader hands over once many clients report a slow route.
inline constexpr GroupMethod<proto::RouteComparison, proto::Empty> kCompareRoutes{
    {316, "compare_routes", Access::kClient, Queueing::kNone}, Routing::kLeaderEvenIfSuspended};

// Addressed to a group through GroupClient. The added node must be in the group's
// GroupRecord::member_ids before the first call, and the removed node must stay there until the
// response has `is_complete`.
inline constexpr GroupMethod<proto::ReplaceVoterRequest, proto::ReplaceVoterResponse> kReplaceVoter{
    {301, "replace_voter", Access::kNode}, Routing::kLeaderEvenIfSuspended};
// Addressed to a group through GroupClient.
inline constexpr GroupMethod<proto::PauseProposalsRequest, proto::PauseProposalsResponse>
    kPauseProposals{{305, "pause_proposals", Access::kNode}, Routing::kLeader};
// Addressed to a group through GroupClient. The first request is empty, and each later one repeats
// the mark of the previous response.
inline constexpr GroupMethod<proto::ReplicationMark, proto::CheckReplicationResponse>
    kCheckReplication{{307, "check_replication", Access::kClient}, Routing::kLeaderEvenIfSuspended};

// Addressed to a node that the cluster map names as a member of the group. After an import or a
// recovery, kReplaceVoter promotes each of the other members. Those two fail with kConflict if
// the map has a later lineage than the request.
inline constexpr Method<proto::ReadSnapshotRequest, proto::ReadSnapshotResponse> kReadSnapshot{
    302, "read_snapshot", Access::kNode};
inline constexpr Method<proto::ReleaseSnapshotRequest, proto::Empty> kReleaseSnapshot{
    313, "release_snapshot", Access::kNode};
inline constexpr Method<proto::ImportGroupRequest, proto::ImportGroupResponse> kImportGroup{
    303, "import_group", Access::kNode};
inline constexpr Method<proto::RecoverGroupRequest, proto::Empty> kRecoverGroup{
    304, "recover_group", Access::kNode};
// Errors: kUnavailable (the group has no leader); kNotPermitted (it has fewer than 3 voters).
inline constexpr Method<proto::RecopyReplicaRequest, proto::Empty> kRecopyReplica{
    330, "recopy_replica", Access::kNode};

// Between replicas.
inline constexpr Method<proto::RaftBatch, proto::Empty> kDeliverRaftBatch{
    310, "deliver_raft_batch", Access::kNode, Queueing::kNone};
// Errors: kNotFound if the receiver's cluster map lacks the node.
inline constexpr Method<proto::ProbeListenerRequest, proto::ProbeListenerResponse> kProbeListener{
    312, "probe_listener", Access::kNode};
// The response has the request's payload.
inline constexpr Method<proto::Empty, proto::Empty> kEchoPayload{315, "echo_payload", Access::kNode,
                                                                 Queueing::kNone};

}  // namespace quorumfs
