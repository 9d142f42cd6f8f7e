// The methods with which a transaction's coordinator calls its participants.
#pragma once

#include "proto/partition.pb.h"
#include "protocol/group_method.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

inline constexpr GroupMethod<proto::PrepareBranchRequest, proto::BranchResponse> kPrepareBranch{
    {450, "prepare_branch", Access::kNode, Queueing::kAfterReading, kCommitWeight},
    Routing::kLeader};
inline constexpr GroupMethod<proto::FinishBranchRequest, proto::BranchResponse> kFinishBranch{
    {451, "finish_branch", Access::kNode, Queueing::kAfterReading, kCommitWeight},
    Routing::kLeader};

}  // namespace quorumfs
