#include "metadata/operations/immutability.h"

#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

Failure make_published_error(InodeId inode_id) {
  return make_error(ErrorCode::kNotPermitted, "inode_id={} is published", inode_id);
}

// A prepared step commits without another check.
Result<void> check_no_prepared_step(const InodeUpdate& inode) {
  const KeyLockTable& locks = inode.get_tables().key_locks;
  if (locks.find_lock(make_inode_lock_key(inode.get_inode_id())) != nullptr)
    return make_conflict_error(inode.get_inode_id());
  return check_no_entry_locked(inode.get_tables(), inode.get_inode_id());
}

bool is_allowed_on_published_inode(const Operation& operation,
                                   const proto::MutationRequest& request,
                                   const proto::InodeAttributes& attributes) {
  if (&operation == &kCreateInodeOperation) {
    return !S_ISREG(attributes.mode()) || !list_targets(request).truncates_existing_file;
  }
  if (&operation == &kRemoveEntryOperation) {
    return !S_ISDIR(attributes.mode()) || attributes.is_removing();
  }
  if (&operation == &kUpdateWritersOperation) return !ends_frozen_generation(request);
  if (&operation == &kConvertEntryOperation) {
    return request.convert_entry().volume_id() != attributes.inode_id();
  }
  return !changes_contents(request) && !request.has_set_attributes() &&
         !request.has_set_extended_attribute();
}

}  // namespace

bool changes_contents(const proto::MutationRequest& request) {
  return request.has_commit_write() || request.has_allocate_range() ||
         request.set_attributes().has_size();
}

bool ends_frozen_generation(const proto::MutationRequest& request) {
  const proto::WriterAction action = request.update_writers().action();
  return action == proto::WRITER_ACTION_RECREATE_FROZEN || action == proto::WRITER_ACTION_UNFREEZE;
}

Result<void> check_inode_mutable(const Operation& operation, const proto::MutationRequest& request,
                                 const InodeUpdate& inode) {
  const proto::InodeAttributes& attributes = inode.get_attributes();
  if (publishes_inode(request.set_attributes())) {
    if (attributes.inode_id() == get_volume_root_id(attributes.volume_id())) {
      return make_error(ErrorCode::kBusy, "inode_id={} is the root of a volume",
                        attributes.inode_id());
    }
    return attributes.is_immutable() ? Result<void>() : check_no_prepared_step(inode);
  }
  if (attributes.is_immutable() && !is_allowed_on_published_inode(operation, request, attributes)) {
    return make_published_error(attributes.inode_id());
  }
  if (!attributes.is_frozen() || !changes_contents(request)) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "inode_id={} is a frozen write-once file; open it for writing to change it",
                    attributes.inode_id());
}

Result<void> check_entry_mutable(const proto::MutationRequest& request, const InodeUpdate& inode,
                                 const proto::TransactionStep& step) {
  const proto::InodeAttributes& directory = inode.get_attributes();
  if (!directory.is_immutable()) return {};
  // A volume that has entered the tree during its publication outlasts its removal.
  if (directory.is_removing() && step.old_entry().is_volume_root() &&
      request.rename_entry().source_directory_id() == step.inode_id() &&
      request.rename_entry().source_name() == step.name() &&
      inode.get_tables().has_feature(kCorrectionsFeature)) {
    return {};
  }
  const bool entry_exists = step.has_old_entry();
  const bool adds_entry = (request.has_create_inode() || request.has_link_inode()) && !entry_exists;
  const bool removes_entry = request.has_remove_entry() && entry_exists && !directory.is_removing();
  if (!adds_entry && !removes_entry && !request.has_rename_entry()) return {};
  return make_published_error(directory.inode_id());
}

}  // namespace quorumfs
