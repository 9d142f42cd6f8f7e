// The checks of a request that need no state. They run before a request enters the log, and give
// the same answer for every attempt.
#pragma once

#include "common/ids.h"
#include "common/result.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

// Errors: kInvalidArgument, kNameTooLong, kFileTooLarge, kTooLarge.
Result<void> validate_mutation(const proto::MutationRequest& request, PartitionId partition_id,
                               uint32_t partition_count);
Result<void> validate_swap(const proto::SwapExtentsRequest& request, PartitionId partition_id);
Result<void> validate_name(const std::string& name);
Result<void> validate_file_lock(const proto::FileLock& lock);
// Fails unless the inode belongs to `partition_id`.
Result<void> validate_partition(InodeId inode_id, PartitionId partition_id);
// Fails if the list `field_name` has more than `limit` elements.
Result<void> validate_list_length(std::string_view field_name, int length, int limit);

}  // namespace quorumfs
