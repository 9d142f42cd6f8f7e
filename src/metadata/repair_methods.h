// The methods with which `admin recover` corrects a partition.
#pragma once

#include "metadata/methods.h"
#include "proto/partition.pb.h"

namespace quorumfs {

// Increments the link count of a file without adding an entry. The request is a LinkInode without a
// name, whose directory_id is its inode_id.
// Errors: kNotFound (the inode is deleted), kNotPermitted (it is a directory), kConflict (repeat).
inline constexpr GroupMethod<proto::MutationRequest, proto::MutationResponse> kAddMissingLink{
    {427, "add_missing_link", Access::kNode}, Routing::kLeader};

// Returns the coordinator's next id as branch_id. All of its branches below lowest_active_branch_id
// are complete, at every participant.
inline constexpr GroupMethod<proto::Empty, proto::BranchHeader> kGetBranchWatermark{
    {428, "get_branch_watermark", Access::kNode}, Routing::kAnyReplica};

}  // namespace quorumfs
