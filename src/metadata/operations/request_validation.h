// The checks of a request that need no state. They run before a request enters the log, and give
// the same answer for every attempt.
#pragma once

#include "common/ids.h"
#include "common/result.h"
#include "metadata/state/extent_store.h"
#include "proto/metadata.pb.h"
#include "protocol/entry_name.h"

namespace quorumfs {

template <typename... Arguments>
Failure make_argument_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// Errors: kFileTooLarge.
Result<void> validate_file_range(uint64_t offset, uint64_t length);
Result<void> validate_extent(const proto::Extent& extent);
Result<void> validate_sorted_extents(std::string_view field_name, const ExtentList& extents,
                                     int max_extent_count);
Result<void> validate_swap(const proto::SwapExtentsRequest& request, PartitionId partition_id);
Result<void> validate_file_lock(const proto::FileLock& lock);
// Fails unless the inode belongs to `partition_id`.
Result<void> validate_partition(InodeId inode_id, PartitionId partition_id);
// Fails if the list `field_name` has more than `limit` elements.
Result<void> validate_list_length(std::string_view field_name, int length, int limit);

}  // namespace quorumfs
