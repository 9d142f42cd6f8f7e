// Predicts the refusals of a write for lack of space, for callers that would learn them too late.
#pragma once

#include "client/client.h"

namespace quorumfs {

inline bool is_space_refusal(const Result<void>& result) {
  return has_error(result, ErrorCode::kNoSpace) || has_error(result, ErrorCode::kQuotaExceeded);
}

// It only reads the cluster map. Errors: kNoSpace.
Result<void> check_cluster_space(Client& client, InodeId inode_id);
// The same, and it asks the inode's partition. Errors: kNoSpace, kQuotaExceeded, those of a query.
Task<Result<void>> check_write_space(Client& client, InodeId inode_id);

}  // namespace quorumfs
