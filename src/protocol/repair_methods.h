// The methods with which `admin recover` corrects a partition.
#pragma once

#include <fmt/format.h>

#include "proto/partition.pb.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

inline constexpr std::string_view kOrphanDirectoryPrefix = "lost+found.";

// Returns the name, in the root, of the directory for the inodes that a repair finds without a
// path.
inline std::string get_orphan_directory_name(uint64_t repair_id) {
  return fmt::format("{}{:x}", kOrphanDirectoryPrefix, repair_id);
}

// Errors: kConflict if the request's repair is superseded or complete.
inline constexpr GroupMethod<proto::CorrectNamespaceRequest, proto::CorrectNamespaceResponse>
    kCorrectNamespace{{427, "correct_namespace", Access::kNode}, Routing::kLeader};

inline constexpr GroupMethod<proto::Empty, proto::NamespaceStatus> kGetNamespaceStatus{
    {429, "get_namespace_status", Access::kNode}, Routing::kAnyReplica};

// Returns the coordinator's next id as branch_id. All of its branches below lowest_active_branch_id
// are complete, at every participant.
inline constexpr GroupMethod<proto::Empty, proto::BranchHeader> kGetBranchWatermark{
    {428, "get_branch_watermark", Access::kNode}, Routing::kAnyReplica};

}  // namespace quorumfs
