// Chooses the nodes of Raft groups. Pure functions of their arguments.
#pragma once

#include <set>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "controller/options.h"
#include "proto/cluster.pb.h"
#include "raft/membership.h"

namespace quorumfs {

inline constexpr int kColdStartVoterCount = raft::get_cold_start_voter_count(kVoterCount);

// Returns version 1 of a map of `nodes`. Each group has nine members, spread first over racks and
// then evenly over the nodes that have the metadata role.
// Errors: kInvalidArgument (too few nodes of a role, duplicate nodes, `partition_count`).
Result<proto::ClusterMap> create_initial_map(uint64_t cluster_id,
                                             std::vector<proto::NodeRecord> nodes,
                                             uint32_t partition_count);

// Returns `groups`, which have no replicas with data, with nine members each where possible.
// Members that cannot keep a replica are replaced.
std::vector<proto::GroupRecord> assign_founders(const proto::ClusterMap& map,
                                                std::vector<proto::GroupRecord> groups);

// Returns the group records that start or abandon a change of voters. Replicas leave dead, removed
// and draining nodes first, the groups with the fewest working members before others. After that,
// and only while all members of a group are up, one moves off a slow node or to improve the spread.
// No move to one of `unreachable_node_ids` starts or continues.
std::vector<proto::GroupRecord> plan_replica_moves(
    const proto::ClusterMap& map, const ControllerOptions& options,
    const std::set<NodeId>& unreachable_node_ids = {});
// Like plan_replica_moves(), but treats the nodes that are down as dead.
std::vector<proto::GroupRecord> plan_down_node_replacements(
    proto::ClusterMap map, const ControllerOptions& options,
    const std::set<NodeId>& unreachable_node_ids);

bool has_replica_move(const proto::GroupRecord& group);
// Returns `group` as it is once its move has completed.
proto::GroupRecord complete_replica_move(proto::GroupRecord group);

}  // namespace quorumfs
