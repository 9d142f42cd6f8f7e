// The methods with which a transaction's coordinator calls its participants. They are urgent: the
// transaction holds locks meanwhile, and aborts if a branch is prepared late.
#pragma once

#include "proto/partition.pb.h"
#include "rpc/method.h"

namespace quorumfs {

inline constexpr Method<proto::PrepareBranchRequest, proto::BranchResponse> kPrepareBranch{
    450, "prepare_branch", Access::kNode, InputClass::kControl, kAlwaysUrgent};
inline constexpr Method<proto::FinishBranchRequest, proto::BranchResponse> kFinishBranch{
    451, "finish_branch", Access::kNode, InputClass::kControl, kAlwaysUrgent};

}  // namespace quorumfs
