#include <absl/strings/escaping.h>

#include "metadata/access/inode_acls.h"
#include "metadata/operations/operation.h"
#include "metadata/operations/request_validation.h"
#include "metadata/operations/update_writers.h"
#include "metadata/transactions/transaction_steps.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

using Step = proto::TransactionStep;

MutationTargets list_creation_targets(const proto::MutationRequest& request) {
  const proto::CreateInode& creation = request.create_inode();
  MutationTargets targets{
      .created_entry = EntryName{creation.directory_id(), creation.name()},
      .truncates_existing_file = creation.existing_file_action() == proto::EXISTING_FILE_TRUNCATE ||
                                 creation.existing_file_action() == proto::EXISTING_FILE_RECREATE,
      .adds_records = true};
  if (creation.creates_volume()) targets.set_administers_volume();
  if (creation.is_unnamed()) targets.required_feature = &kTemporaryFileFeature;
  return targets;
}

Result<void> validate_creation(const proto::MutationRequest& request) {
  const proto::CreateInode& creation = request.create_inode();
  const uint32_t mode = creation.mode();
  const bool has_known_type = S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) ||
                              S_ISSOCK(mode) || S_ISCHR(mode) || S_ISBLK(mode);
  if (!has_known_type || (mode & ~(S_IFMT | ALLPERMS)) != 0 ||
      (creation.creates_volume() && !S_ISDIR(mode))) {
    return make_argument_error("invalid mode={:o}", mode);
  }
  if (!proto::ExistingFileAction_IsValid(creation.existing_file_action()) ||
      (creation.existing_file_action() != proto::EXISTING_FILE_FAIL && !S_ISREG(mode))) {
    return make_argument_error("invalid existing_file_action={} with mode={:o}",
                               static_cast<int>(creation.existing_file_action()), mode);
  }
  if (creation.is_unnamed() &&
      (!S_ISREG(mode) || creation.existing_file_action() != proto::EXISTING_FILE_FAIL)) {
    return make_argument_error("is_unnamed requires the exclusive creation of a regular file");
  }
  const std::string& target = creation.symlink_target();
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

// `parent` has the attributes that an ENTRY step reads for inheritance.
Step make_new_inode_step(const proto::Transaction& transaction,
                         const proto::InodeAttributes& parent) {
  const proto::CreateInode& creation = transaction.request().create_inode();
  const bool is_directory = S_ISDIR(creation.mode());
  const bool inherits_group = (parent.mode() & S_ISGID) != 0;

  Step step;
  step.set_kind(Step::NEW_INODE);
  step.set_partition_id(transaction.inode_partition_id());
  proto::InodeAttributes& attributes = *step.mutable_attributes();
  attributes =
      make_initial_attributes(creation.mode() | (inherits_group && is_directory ? S_ISGID : 0),
                              creation.directory_id(), transaction.time_ns());
  attributes.set_uid(creation.uid());
  attributes.set_gid(inherits_group ? parent.gid() : creation.gid());
  attributes.set_device(creation.device());
  attributes.set_symlink_target(creation.symlink_target());
  attributes.set_size(creation.symlink_target().size());
  attributes.set_volume_id(parent.volume_id());
  if (is_directory || S_ISREG(creation.mode())) copy_inherited_flags(parent, attributes);
  inherit_default_acl(parent.default_acl(), creation.umasked_permissions(), attributes);
  if (creation.is_unnamed()) {
    // Its transaction then ends in this command, so no abort meets a retained file.
    step.set_partition_id(get_inode_partition(creation.directory_id()));
    attributes.set_link_count(0);
    attributes.set_owner_client_id(transaction.request().session().client_id());
  }
  return step;
}

NextStep plan_creation(const proto::Transaction& transaction) {
  const proto::CreateInode& creation = transaction.request().create_inode();
  if (transaction.steps().empty()) return make_entry_step(creation.directory_id(), creation.name());
  const Step::Kind last_kind = transaction.steps().rbegin()->kind();
  if (last_kind == Step::NEW_INODE || last_kind == Step::OPEN_INODE) return std::nullopt;
  const Step& entry_step = transaction.steps(0);
  // NEW_INODE comes last, because a participant that refuses a step undoes none of its earlier
  // ones.
  if (!entry_step.has_old_entry() && creation.creates_volume() && last_kind == Step::ENTRY) {
    return make_catalog_step(entry_step);
  }
  if (!entry_step.has_old_entry()) return make_new_inode_step(transaction, entry_step.attributes());
  if (creation.existing_file_action() == proto::EXISTING_FILE_FAIL) {
    QFS_RETURN_IF_ERROR(check_entry_absent(entry_step));
  }
  QFS_RETURN_IF_ERROR(check_entry_type(entry_step, false));
  return make_inode_step(Step::OPEN_INODE, entry_step.old_entry().inode_id());
}

void add_created_entry(proto::Transaction& transaction) {
  const Step& inode_step = *transaction.steps().rbegin();
  if (inode_step.kind() != Step::NEW_INODE || transaction.request().create_inode().is_unnamed())
    return;
  link_entry(*transaction.mutable_steps(0), inode_step.attributes());
  if (transaction.request().create_inode().creates_volume()) {
    transaction.mutable_steps(1)->mutable_catalog_change()->set_volume_id(inode_step.inode_id());
  }
}

Result<proto::MutationResponse> open_existing_inode(const Mutation& mutation, InodeUpdate& inode) {
  const auto action = mutation.request.create_inode().existing_file_action();
  const bool is_regular_file = S_ISREG(inode.get_attributes().mode());
  const bool truncates_file = is_regular_file && action == proto::EXISTING_FILE_TRUNCATE;
  if ((is_regular_file && action == proto::EXISTING_FILE_RECREATE) ||
      (truncates_file && inode.get_attributes().is_frozen())) {
    if (mutation.log_revision >= LogRevision::kRelease04) inode.retain_generation(mutation.time_ns);
    inode.start_generation(mutation.time_ns);
  } else if (truncates_file) {
    inode.resize_file(0, mutation.time_ns);
    inode.notify_watchers(mutation.request);
  }
  if (is_regular_file && action != proto::EXISTING_FILE_OPEN &&
      mutation.request.create_inode().clears_set_id_bits() &&
      inode.get_tables().has_feature(kCorrectionsFeature)) {
    inode.clear_set_id_bits(mutation.time_ns);
  }
  if (mutation.request.create_inode().registers_writer()) register_writer(mutation, inode);
  return make_attributes_response(inode);
}

}  // namespace

const Operation kCreateInodeOperation{.list_targets = list_creation_targets,
                                      .validate_request = validate_creation,
                                      .plan_next_step = plan_creation,
                                      .plan_entry_changes = add_created_entry,
                                      .apply_change = open_existing_inode};

}  // namespace quorumfs
