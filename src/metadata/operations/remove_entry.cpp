#include "metadata/operations/operation.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

using Step = proto::TransactionStep;

MutationTargets list_removal_targets(const proto::MutationRequest& request) {
  const proto::RemoveEntry& removal = request.remove_entry();
  MutationTargets targets{.unlinked_entries = {EntryName{removal.directory_id(), removal.name()}}};
  if (removal.deletes_volume()) targets.set_administers_volume();
  return targets;
}

NextStep plan_removal(const proto::Transaction& transaction) {
  const proto::RemoveEntry& removal = transaction.request().remove_entry();
  if (transaction.steps().empty()) return make_entry_step(removal.directory_id(), removal.name());
  if (transaction.steps_size() == 2 && removal.deletes_volume()) {
    Step step = make_catalog_step(transaction.steps(0));
    step.mutable_catalog_change()->set_erases_record(true);
    return step;
  }
  if (transaction.steps_size() > 1) return std::nullopt;
  const Step& entry_step = transaction.steps(0);
  QFS_RETURN_IF_ERROR(check_entry_exists(entry_step));
  if (removal.expected_inode_id() != 0 &&
      removal.expected_inode_id() != entry_step.old_entry().inode_id()) {
    return make_entry_error(ErrorCode::kNotFound, entry_step, "refers to another inode");
  }
  QFS_RETURN_IF_ERROR(check_entry_type(entry_step, removal.is_directory()));
  return make_inode_step(Step::DROP_LINK, entry_step.old_entry().inode_id());
}

void remove_entry(proto::Transaction& transaction) {
  transaction.mutable_steps(0)->set_changes_entry(true);
}

Result<void> check_volume_deletion(const proto::RemoveEntry& removal,
                                   const proto::InodeAttributes& inode) {
  if (!removal.deletes_volume()) {
    if (!is_volume_root(inode)) return {};
    return make_error(ErrorCode::kBusy, "directory_id={} is a volume; use `quorumfs volume delete`",
                      inode.inode_id());
  }
  if (!is_volume_root(inode)) {
    return make_error(ErrorCode::kInvalidArgument, "inode_id={} is not a volume", inode.inode_id());
  }
  if (!inode.is_converting()) return {};
  return make_error(ErrorCode::kBusy, "the conversion of volume_id={} is unfinished",
                    inode.inode_id());
}

// This function and drop_link() also serve the inode that a rename replaces.
Result<void> authorize_removal(const Mutation& mutation, const InodeUpdate& inode) {
  QFS_RETURN_IF_ERROR(
      check_volume_deletion(mutation.request.remove_entry(), inode.get_attributes()));
  if (!is_directory(inode.get_record())) return {};
  if (inode.get_attributes().size() > 0) {
    return make_error(ErrorCode::kNotEmpty, "directory_id={} has {} entries", inode.get_inode_id(),
                      inode.get_attributes().size());
  }
  return check_no_entry_locked(inode.get_tables(), inode.get_inode_id());
}

Result<proto::MutationResponse> drop_link(const Mutation& mutation, InodeUpdate& inode) {
  proto::InodeAttributes& attributes = inode.change_attributes(mutation.time_ns);
  attributes.set_link_count(S_ISDIR(attributes.mode()) ? 0 : attributes.link_count() - 1);
  inode.remove_directory_id(mutation.request.has_rename_entry()
                                ? mutation.request.rename_entry().target_directory_id()
                                : mutation.request.remove_entry().directory_id());
  if (attributes.link_count() == 0 && S_ISREG(attributes.mode()) &&
      attributes.allows_unlinked_writes() &&
      mutation.request.remove_entry().kept_inode_id() == attributes.inode_id()) {
    attributes.set_owner_client_id(mutation.request.session().client_id());
  }
  proto::MutationResponse response = make_attributes_response(inode);
  if (attributes.link_count() > 0) return response;
  if (PartitionTables& tables = inode.get_tables();
      attributes.is_removing() && tables.has_feature(kCorrectionsFeature)) {
    tables.store.put(keys::FixedKey(keys::kUnpublishedDirectoryTag, attributes.inode_id()), {});
  }
  if (S_ISREG(attributes.mode()) &&
      (mutation.log_revision >= LogRevision::kRelease04 || mutation.request.has_rename_entry())) {
    inode.get_tables().retained_files.add_file(inode.get_record(), mutation.time_ns);
  } else {
    inode.delete_inode();
  }
  return response;
}

}  // namespace

const Operation kRemoveEntryOperation{.list_targets = list_removal_targets,
                                      .plan_next_step = plan_removal,
                                      .plan_entry_changes = remove_entry,
                                      .authorize_change = authorize_removal,
                                      .apply_change = drop_link};

}  // namespace quorumfs
