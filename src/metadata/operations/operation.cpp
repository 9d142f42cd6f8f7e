#include "metadata/operations/operation.h"

#include "metadata/access/mutation_rights.h"
#include "metadata/operations/immutability.h"
#include "metadata/operations/request_validation.h"
#include "metadata/operations/update_writers.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

using Request = proto::MutationRequest;

Result<void> validate_targets(const MutationTargets& targets, uint32_t partition_count) {
  for (const EntryName& entry : targets.unlinked_entries)
    QFS_RETURN_IF_ERROR(validate_name(entry.name));
  if (!targets.created_entry) return {};
  QFS_RETURN_IF_ERROR(validate_name(targets.created_entry->name));
  for (const InodeId inode_id :
       {targets.created_entry->directory_id, targets.linked_inode_id.value_or(0)}) {
    if (get_inode_partition(inode_id) < partition_count) continue;
    return make_argument_error("inode_id={} names partition {} of {}", inode_id,
                               get_inode_partition(inode_id), partition_count);
  }
  return {};
}

// Errors: kLockLost, or kFileGone if that applies too.
Result<void> check_required_locks(const Request& request, FileHandle handle,
                                  const InodeUpdate& inode) {
  if (request.required_lock_owners().empty() ||
      inode.get_tables().file_locks.has_required_locks(handle.inode_id, request)) {
    return {};
  }
  QFS_RETURN_IF_ERROR(check_writable(inode.find_record(), handle.inode_id, handle.generation,
                                     request.session().client_id()));
  QFS_RETURN_IF_ERROR(check_regular_file(inode.get_record()));
  return make_error(
      ErrorCode::kLockLost,
      "a lock on inode_id={} has expired; unlock or close the file before changing it",
      handle.inode_id);
}

}  // namespace

const Operation& get_operation(const Request& request) {
  static constexpr Operation kEmptyOperation;
  switch (request.operation_case()) {
    case Request::kCommitWrite:
      return kCommitWriteOperation;
    case Request::kCreateInode:
      return kCreateInodeOperation;
    case Request::kRemoveEntry:
      return kRemoveEntryOperation;
    case Request::kRemoveEntries:
      return kRemoveEntriesOperation;
    case Request::kRenameEntry:
      return kRenameEntryOperation;
    case Request::kLinkInode:
      return kLinkInodeOperation;
    case Request::kSetAttributes:
      return kSetAttributesOperation;
    case Request::kAllocateRange:
      return kAllocateRangeOperation;
    case Request::kSetExtendedAttribute:
      return kSetExtendedAttributeOperation;
    case Request::kSetFileLock:
      return kSetFileLockOperation;
    case Request::kConvertEntry:
      return kConvertEntryOperation;
    case Request::kSetQuota:
      return kSetQuotaOperation;
    case Request::kUpdateWriters:
      return kUpdateWritersOperation;
    default:
      return kEmptyOperation;
  }
}

MutationTargets list_targets(const Request& request) {
  const Operation& operation = get_operation(request);
  return operation.list_targets != nullptr ? operation.list_targets(request) : MutationTargets();
}

Result<void> validate_mutation(const Request& request, PartitionId partition_id,
                               uint32_t partition_count) {
  const proto::SessionHeader& session = request.session();
  if (session.client_id() == 0 || session.sequence() == 0 ||
      session.lowest_unresolved_sequence() > session.sequence()) {
    return make_argument_error(
        "invalid session: client_id={:x} sequence={} lowest_unresolved_sequence={}",
        session.client_id(), session.sequence(), session.lowest_unresolved_sequence());
  }
  if (request.has_requested_lease()) return make_argument_error("requested_lease is unsupported");
  if (request.has_abort_mutation()) return {};
  const Operation& operation = get_operation(request);
  if (request.operation_case() == Request::OPERATION_NOT_SET)
    return make_argument_error("the mutation has no known operation");
  QFS_RETURN_IF_ERROR(validate_targets(list_targets(request), partition_count));
  if (operation.validate_request != nullptr)
    QFS_RETURN_IF_ERROR(operation.validate_request(request));
  if (get_mutation_partition(request) != partition_id) {
    return make_argument_error("a mutation for partition {} was sent to partition {}",
                               get_mutation_partition(request), partition_id);
  }
  return {};
}

bool needs_transaction(PartitionTables& tables, const Request& request,
                       const MutationTargets& targets) {
  const Operation& operation = get_operation(request);
  if (operation.needs_transaction == nullptr) return operation.plan_next_step != nullptr;
  const InodeUpdate inode(tables, targets.changed_file->inode_id);
  return inode.exists() && operation.needs_transaction(request, inode.get_record());
}

Result<void> authorize_change(const Operation& operation, const Mutation& mutation,
                              const InodeUpdate& inode) {
  QFS_RETURN_IF_ERROR(
      check_change_within_rights(mutation.principal, mutation.request, inode.get_attributes()));
  QFS_RETURN_IF_ERROR(check_inode_mutable(operation, mutation.request, inode));
  if (operation.authorize_change == nullptr) return {};
  return operation.authorize_change(mutation, inode);
}

Result<proto::MutationResponse> apply_to_inode(PartitionTables& tables, const Mutation& mutation,
                                               const MutationTargets& targets) {
  const std::optional<FileHandle> handle = find_mutated_handle(mutation.request);
  if (!handle)
    exit_on_unsupported_format(tables.partition_id, "a mutation has an unknown operation");
  // A file has a lease only if version 0.4.0 or 0.5.0 has granted it.
  QFS_RETURN_IF_ERROR(tables.write_leases.check_not_leased(handle->inode_id));
  if (targets.changed_file)
    QFS_RETURN_IF_ERROR(tables.read_leases.check_not_leased(handle->inode_id));

  const Operation& operation = get_operation(mutation.request);
  InodeUpdate inode(tables, handle->inode_id);
  QFS_RETURN_IF_ERROR(check_required_locks(mutation.request, *handle, inode));
  if (targets.changed_file) {
    QFS_RETURN_IF_ERROR(check_writable(inode.find_record(), handle->inode_id, handle->generation,
                                       mutation.request.session().client_id()));
    QFS_RETURN_IF_ERROR(authorize_change(operation, mutation, inode));
    if (changes_contents(mutation.request)) record_last_change(mutation, inode);
  }
  return operation.apply_change(mutation, inode);
}

proto::MutationResponse make_attributes_response(const InodeUpdate& inode) {
  proto::MutationResponse response;
  *response.mutable_attributes() = export_attributes(inode.get_record());
  return response;
}

}  // namespace quorumfs
