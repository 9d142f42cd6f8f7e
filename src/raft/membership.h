#pragma once

#include <algorithm>
#include <span>

#include "common/ids.h"
#include "proto/replication.pb.h"

namespace quorumfs::raft {

using proto::Membership;

inline bool is_voter(const Membership& membership, NodeId node_id) {
  return std::ranges::count(membership.voter_ids(), node_id) > 0;
}

inline bool is_learner(const Membership& membership, NodeId node_id) {
  return std::ranges::count(membership.learner_ids(), node_id) > 0;
}

inline int get_quorum_size(const Membership& membership) {
  return membership.voter_ids_size() / 2 + 1;
}

inline Membership make_membership(std::span<const NodeId> voter_ids) {
  Membership membership;
  membership.mutable_voter_ids()->Assign(voter_ids.begin(), voter_ids.end());
  return membership;
}

enum class MemberRole { kNone, kLearner, kVoter };

// Returns `membership` with `node_id` in `role`.
inline Membership assign_role(const Membership& membership, NodeId node_id, MemberRole role) {
  Membership result;
  for (const NodeId voter_id : membership.voter_ids()) {
    if (voter_id != node_id) result.add_voter_ids(voter_id);
  }
  for (const NodeId learner_id : membership.learner_ids()) {
    if (learner_id != node_id) result.add_learner_ids(learner_id);
  }
  if (role == MemberRole::kVoter) result.add_voter_ids(node_id);
  if (role == MemberRole::kLearner) result.add_learner_ids(node_id);
  return result;
}

}  // namespace quorumfs::raft
