#include "metadata/operations/request_validation.h"

#include <absl/strings/escaping.h>

#include "common/stripe_geometry.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

Result<void> validate_sorted_extents(std::string_view field_name, const ExtentList& extents,
                                     int max_extent_count) {
  QFS_RETURN_IF_ERROR(validate_list_length(field_name, extents.size(), max_extent_count));
  uint64_t previous_end = 0;
  for (const proto::Extent& extent : extents) {
    QFS_RETURN_IF_ERROR(validate_extent(extent));
    QFS_RETURN_IF_ERROR(validate_file_range(extent.file_offset(), extent.length()));
    if (extent.file_offset() < previous_end) {
      return make_argument_error("{}: file_offset={} is below the previous end {}", field_name,
                                 extent.file_offset(), previous_end);
    }
    previous_end = extent.file_offset() + extent.length();
  }
  return {};
}

Result<void> validate_file_range(uint64_t offset, uint64_t length) {
  if (length <= kMaxFileSize && offset <= kMaxFileSize - length) return {};
  return make_error(ErrorCode::kFileTooLarge, "offset={} and length={} exceed {} bytes", offset,
                    length, kMaxFileSize);
}

Result<void> validate_extent(const proto::Extent& extent) {
  if (extent.length() == 0 || extent.stripe_length() > kMaxStripeLength ||
      uint64_t{extent.stripe_data_offset()} + extent.length() > extent.stripe_length() ||
      extent.fragment_offset() > kMaxFragmentLength - get_shard_length(extent.stripe_length())) {
    return make_argument_error(
        "invalid extent: length={} stripe_length={} stripe_data_offset={} fragment_offset={}",
        extent.length(), extent.stripe_length(), extent.stripe_data_offset(),
        extent.fragment_offset());
  }
  return {};
}

Result<void> validate_swap(const proto::SwapExtentsRequest& request, PartitionId partition_id) {
  QFS_RETURN_IF_ERROR(validate_partition(request.inode_id(), partition_id));
  QFS_RETURN_IF_ERROR(
      validate_sorted_extents("expected_extents", request.expected_extents(), kMaxSwapExtentCount));
  return validate_sorted_extents("replacement_extents", request.replacement_extents(),
                                 kMaxSwapExtentCount);
}

Result<void> validate_file_lock(const proto::FileLock& lock) {
  if (proto::LockType_IsValid(lock.type()) && lock.begin() < lock.end()) return {};
  return make_argument_error("invalid lock: type={} begin={} end={}", static_cast<int>(lock.type()),
                             lock.begin(), lock.end());
}

Result<void> validate_partition(InodeId inode_id, PartitionId partition_id) {
  if (get_inode_partition(inode_id) == partition_id) return {};
  return make_argument_error("inode_id={} is not in partition {}", inode_id, partition_id);
}

Result<void> validate_list_length(std::string_view field_name, int length, int limit) {
  if (length <= limit) return {};
  return make_argument_error("{} has {} elements, the limit is {}", field_name, length, limit);
}

}  // namespace quorumfs
