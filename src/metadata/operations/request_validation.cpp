#include "metadata/operations/request_validation.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include "common/stripe_geometry.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

using ExtentList = google::protobuf::RepeatedPtrField<proto::Extent>;

template <typename... Arguments>
Failure make_argument_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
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

Result<void> validate_sorted_extents(std::string_view field_name, const ExtentList& extents,
                                     size_t max_extent_count = kMaxSwapExtentCount) {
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

Result<void> validate_commit(const proto::CommitWrite& request) {
  QFS_RETURN_IF_ERROR(
      validate_list_length("extents", request.extents_size(), kMaxCommitExtentCount));
  uint64_t length = 0;
  for (const proto::Extent& extent : request.extents()) {
    QFS_RETURN_IF_ERROR(validate_extent(extent));
    length += extent.length();
  }
  if (length == 0 || length > kMaxWriteLength) {
    return make_argument_error("a write has {} bytes, expected 1 to {}", length, kMaxWriteLength);
  }
  if (request.generation() == 0) return make_argument_error("a write needs a generation");
  return validate_sorted_extents("expected_extents", request.expected_extents(),
                                 kMaxExtentPageLength);
}

Result<void> validate_create(const proto::CreateInode& request) {
  QFS_RETURN_IF_ERROR(validate_name(request.name()));
  const uint32_t mode = request.mode();
  const bool has_known_type = S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) ||
                              S_ISSOCK(mode) || S_ISCHR(mode) || S_ISBLK(mode);
  if (!has_known_type || (mode & ~(S_IFMT | ALLPERMS)) != 0) {
    return make_argument_error("invalid mode={:o}", mode);
  }
  if (!proto::ExistingFileAction_IsValid(request.existing_file_action()) ||
      (request.existing_file_action() != proto::EXISTING_FILE_FAIL && !S_ISREG(mode))) {
    return make_argument_error("invalid existing_file_action={} with mode={:o}",
                               static_cast<int>(request.existing_file_action()), mode);
  }
  const std::string& target = request.symlink_target();
  if (target.size() > kMaxSymlinkLength) {
    return make_error(ErrorCode::kNameTooLong, "symlink_target has {} bytes, the limit is {}",
                      target.size(), kMaxSymlinkLength);
  }
  if (S_ISLNK(mode) == target.empty() || target.find('\0') != std::string::npos) {
    return make_argument_error("invalid symlink_target \"{}\" with mode={:o}",
                               absl::CHexEscape(target), mode);
  }
  return {};
}

Result<void> validate_inode_id(InodeId inode_id, uint32_t partition_count) {
  if (get_inode_partition(inode_id) < partition_count) return {};
  return make_argument_error("inode_id={} names partition {} of {}", inode_id,
                             get_inode_partition(inode_id), partition_count);
}

Result<void> validate_extended_attribute(const proto::SetExtendedAttribute& request) {
  const std::string& name = request.name();
  if (name.empty() || name.size() > kMaxNameLength || name.find('\0') != std::string::npos) {
    return make_argument_error("an attribute name has {} bytes, expected 1 to {} without NUL",
                               name.size(), kMaxNameLength);
  }
  if (request.value().size() > kMaxExtendedAttributeLength) {
    return make_error(ErrorCode::kTooLarge, "an attribute value has {} bytes, the limit is {}",
                      request.value().size(), kMaxExtendedAttributeLength);
  }
  return {};
}

Result<void> validate_operation(const proto::MutationRequest& request, uint32_t partition_count) {
  using Request = proto::MutationRequest;
  switch (request.operation_case()) {
    case Request::kCommitWrite:
      return validate_commit(request.commit_write());
    case Request::kCreateInode:
      return validate_create(request.create_inode());
    case Request::kRemoveEntry:
      return validate_name(request.remove_entry().name());
    case Request::kRenameEntry:
      QFS_RETURN_IF_ERROR(validate_name(request.rename_entry().source_name()));
      QFS_RETURN_IF_ERROR(validate_name(request.rename_entry().target_name()));
      return validate_inode_id(request.rename_entry().target_directory_id(), partition_count);
    case Request::kLinkInode:
      QFS_RETURN_IF_ERROR(validate_name(request.link_inode().name()));
      return validate_inode_id(request.link_inode().inode_id(), partition_count);
    case Request::kSetAttributes:
      return validate_file_range(0, request.set_attributes().size());
    case Request::kAllocateRange:
      if (request.allocate_range().length() == 0) return make_argument_error("length is 0");
      return validate_file_range(request.allocate_range().offset(),
                                 request.allocate_range().length());
    case Request::kSetExtendedAttribute:
      return validate_extended_attribute(request.set_extended_attribute());
    case Request::kSetFileLock:
      return validate_file_lock(request.set_file_lock().lock());
    case Request::kAbortMutation:
      return {};
    case Request::OPERATION_NOT_SET:
      break;
  }
  return make_argument_error("the mutation has no known operation");
}

}  // namespace

Result<void> validate_mutation(const proto::MutationRequest& request, PartitionId partition_id,
                               uint32_t partition_count) {
  const proto::SessionHeader& session = request.session();
  if (session.client_id() == 0 || session.sequence() == 0 ||
      session.lowest_unresolved_sequence() > session.sequence()) {
    return make_argument_error(
        "invalid session: client_id={:x} sequence={} lowest_unresolved_sequence={}",
        session.client_id(), session.sequence(), session.lowest_unresolved_sequence());
  }
  QFS_RETURN_IF_ERROR(validate_operation(request, partition_count));
  if (request.has_requested_lease()) return make_argument_error("requested_lease is unsupported");
  if (!request.has_abort_mutation() && get_mutation_partition(request) != partition_id) {
    return make_argument_error("a mutation for partition {} was sent to partition {}",
                               get_mutation_partition(request), partition_id);
  }
  return {};
}

Result<void> validate_swap(const proto::SwapExtentsRequest& request, PartitionId partition_id) {
  QFS_RETURN_IF_ERROR(validate_partition(request.inode_id(), partition_id));
  QFS_RETURN_IF_ERROR(validate_sorted_extents("expected_extents", request.expected_extents()));
  return validate_sorted_extents("replacement_extents", request.replacement_extents());
}

Result<void> validate_name(const std::string& name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "a name has {} bytes, the limit is {}", name.size(),
                      kMaxNameLength);
  }
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    return make_argument_error("invalid name \"{}\"", absl::CHexEscape(name));
  }
  return {};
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
