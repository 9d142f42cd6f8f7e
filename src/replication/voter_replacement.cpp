#include "replication/voter_replacement.h"

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxWait = 200ms;
constexpr Duration kPollInterval = 10ms;
// Exceeds the time after which the controller abandons a move to a node that it cannot reach.
constexpr Duration kJoiningNodeTimeout = 40s;

void change_role(RaftReplica& replica, NodeId node_id, raft::MemberRole role,
                 std::string_view description) {
  if (replica.update_consensus().get_leader()->change_membership(node_id, role)) {
    QFS_LOG_INFO("group_id={}: node_id={:016x} {}", replica.get_group_id(), node_id, description);
  }
}

void add_voter(RaftReplica& replica, ClusterView& cluster_view, NodeId node_id) {
  const proto::GroupRecord* group = cluster_view.find_group(replica.get_group_id());
  // The node would have no replica. This also stops a request that arrives very late.
  if (group == nullptr || std::ranges::count(group->member_ids(), node_id) == 0) {
    return cluster_view.request_refresh();
  }
  if (raft::is_learner(replica.get_consensus().get_log().get_membership(), node_id)) {
    change_role(replica, node_id, raft::MemberRole::kVoter, "becomes a voter");
  } else {
    change_role(replica, node_id, raft::MemberRole::kLearner, "becomes a learner");
  }
}

void demote_leader(RaftReplica& replica, const ReplicaEnvironment& environment) {
  replica.update_consensus().demote_until(environment.runtime.get_time() +
                                          environment.options.demotion_period);
}

void remove_member(RaftReplica& replica, const ReplicaEnvironment& environment, NodeId node_id) {
  raft::Consensus& consensus = replica.update_consensus();
  if (node_id == environment.node_id) {
    // The next leader removes this node.
    return demote_leader(replica, environment);
  }
  std::vector<NodeId> remaining_ids = consensus.get_leader()->get_healthy_voters();
  std::erase(remaining_ids, node_id);
  const raft::Membership membership =
      raft::assign_role(consensus.get_log().get_membership(), node_id, raft::MemberRole::kNone);
  if (std::ssize(remaining_ids) >= raft::get_quorum_size(membership)) {
    change_role(replica, node_id, raft::MemberRole::kNone, "is removed");
  }
}

// Returns true if no step is left.
bool take_next_step(RaftReplica& replica, ReplicaEnvironment& environment,
                    const proto::ReplaceVoterRequest& request) {
  const raft::Consensus& consensus = replica.get_consensus();
  const raft::Membership& membership = consensus.get_log().get_membership();
  const NodeId removed_id = request.removed_node_id();
  if (request.added_node_id() != 0 && !raft::is_voter(membership, request.added_node_id())) {
    add_voter(replica, environment.cluster_view, request.added_node_id());
    // Another voter may be able to reach the node.
    if (consensus.get_leader()->get_silent_time(request.added_node_id()) >= kJoiningNodeTimeout) {
      demote_leader(replica, environment);
    }
    return false;
  }
  if (raft::is_voter(membership, removed_id) || raft::is_learner(membership, removed_id)) {
    remove_member(replica, environment, removed_id);
    return false;
  }
  return consensus.get_log().get_membership_index() <= consensus.get_commit_index();
}

}  // namespace

Task<Result<proto::ReplaceVoterResponse>> replace_voter(RaftReplica& replica,
                                                        ReplicaEnvironment& environment,
                                                        proto::ReplaceVoterRequest request,
                                                        Deadline deadline) {
  if (request.added_node_id() != 0 && request.added_node_id() == request.removed_node_id()) {
    co_return make_error(ErrorCode::kInvalidArgument, "node_id={:016x} is both added and removed",
                         request.added_node_id());
  }
  // A deposed leader must not report its membership.
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_index(deadline));
  Runtime& runtime = environment.runtime;
  const Deadline end_time =
      runtime.get_time() + std::min(kMaxWait, (deadline - runtime.get_time()) / 2);
  const raft::Consensus& consensus = replica.get_consensus();
  proto::ReplaceVoterResponse response;
  while (!replica.is_stopped() && consensus.get_leader() != nullptr) {
    response.set_is_complete(take_next_step(replica, environment, request));
    if (response.is_complete() || runtime.get_time() >= end_time) break;
    co_await runtime.sleep_for(kPollInterval);
  }
  response.set_lineage(replica.get_descriptor().lineage());
  *response.mutable_membership() =
      consensus.get_log().get_memberships_from(consensus.get_commit_index()).front();
  co_return response;
}

}  // namespace quorumfs
