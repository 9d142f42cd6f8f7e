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

// The number of other voters that a restarted replica must poll. With the replica and one of them
// on old disks, the rest still intersect every quorum. With an even number of voters, one fewer
// would cover this membership, but not a next one that the replica has forgotten.
constexpr int get_poll_size(int voter_count) { return voter_count / 2 + 2; }

// The number of voters that must run after all have restarted.
constexpr int get_cold_start_voter_count(int voter_count) {
  return std::min(voter_count, get_poll_size(voter_count) + 1);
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
