// A restore or a recovery continues a group in a new lineage, which starts with one voter.
#pragma once

#include "common/ids.h"
#include "proto/replication.pb.h"

namespace quorumfs {

// With this many voters, a commit and a quorum survive two losses.
inline constexpr int kMinWritableVoterCount = 5;

// Returns the lineage that `map_version` assigns. `random_value` tells apart two controllers that
// were rebuilt from the same map.
constexpr uint64_t make_lineage(uint64_t map_version, uint64_t random_value = 0) {
  // Releases up to 0.4 stored Unix seconds, which are below 2^34 on any 64-bit nanosecond clock.
  constexpr uint64_t kFirstLineage = uint64_t{1} << 34;
  return kFirstLineage + (map_version << 16) + (random_value & 0xffff);
}

// Such a group serves only reads. The controller is exempt, because it assigns the new members.
inline bool is_awaiting_voters(GroupId group_id, uint64_t lineage,
                               const proto::Membership& membership) {
  return lineage != 0 && group_id != kControllerGroupId &&
         membership.voter_ids_size() < kMinWritableVoterCount;
}

}  // namespace quorumfs
