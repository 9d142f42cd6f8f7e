#include "replication/replication_check.h"

namespace quorumfs {

Result<proto::CheckReplicationResponse> check_replication(const RaftReplica& replica,
                                                          proto::ReplicationMark mark) {
  const raft::Consensus& consensus = replica.get_consensus();
  const raft::Leader* leader = consensus.get_leader();
  if (leader == nullptr) {
    return make_error(ErrorCode::kNotLeader, "this node does not lead group_id={}",
                      replica.get_group_id());
  }
  const uint64_t lineage = replica.get_descriptor().lineage();
  if (mark.term().lineage() != lineage || mark.term().term() != consensus.get_term()) {
    mark.mutable_term()->set_lineage(lineage);
    mark.mutable_term()->set_term(consensus.get_term());
    mark.set_index(std::max(consensus.get_commit_index(), leader->get_first_index()));
    mark.set_sequence(leader->get_next_sequence());
  }
  const std::vector<NodeId> confirmed_ids =
      leader->get_confirmed_members(mark.index(), mark.sequence());
  const auto is_confirmed = [&](NodeId node_id) {
    return std::ranges::count(confirmed_ids, node_id) > 0;
  };
  const raft::Log& log = consensus.get_log();
  int tolerated_loss_count = INT_MAX;
  for (const raft::Membership& membership :
       log.get_memberships_from(consensus.get_commit_index())) {
    const int confirmed_count = std::ranges::count_if(membership.voter_ids(), is_confirmed);
    tolerated_loss_count =
        std::min(tolerated_loss_count, confirmed_count - raft::get_quorum_size(membership));
  }

  proto::CheckReplicationResponse response;
  *response.mutable_mark() = std::move(mark);
  response.set_tolerated_loss_count(tolerated_loss_count);
  response.set_voter_count(log.get_membership().voter_ids_size());
  for (const NodeId node_id : log.get_membership().voter_ids()) {
    if (!is_confirmed(node_id)) response.add_lagging_voter_ids(node_id);
  }
  return response;
}

}  // namespace quorumfs
