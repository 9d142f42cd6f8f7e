// The steps are ENTRY, CONVERT_INODE, and for the root of a volume UPDATE_CATALOG.
#include "metadata/operations/operation.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

using Step = proto::TransactionStep;

MutationTargets list_conversion_targets(const proto::MutationRequest& request) {
  const proto::ConvertEntry& conversion = request.convert_entry();
  MutationTargets targets{
      .unlinked_entries = {EntryName{conversion.directory_id(), conversion.name()}}};
  targets.set_administers_volume();
  return targets;
}

bool is_nested_volume(const proto::ConvertEntry& conversion, const proto::InodeAttributes& inode) {
  return is_volume_root(inode) && inode.volume_id() != conversion.volume_id();
}

NextStep plan_conversion(const proto::Transaction& transaction) {
  const proto::ConvertEntry& conversion = transaction.request().convert_entry();
  if (transaction.steps().empty()) {
    return make_entry_step(conversion.directory_id(), conversion.name());
  }
  const Step& entry_step = transaction.steps(0);
  const bool is_root = conversion.inode_id() == conversion.volume_id();
  if (transaction.steps_size() == 1) {
    QFS_RETURN_IF_ERROR(check_entry_exists(entry_step));
    if (entry_step.old_entry().inode_id() != conversion.inode_id()) {
      return make_entry_error(ErrorCode::kNotFound, entry_step, "refers to another inode");
    }
    if (is_root) {
      QFS_RETURN_IF_ERROR(check_entry_type(entry_step, /*expects_directory=*/true));
    } else if (entry_step.attributes().volume_id() != conversion.volume_id()) {
      return make_entry_error(ErrorCode::kBusy, entry_step, "is in another volume");
    }
    return make_inode_step(Step::CONVERT_INODE, conversion.inode_id());
  }
  const proto::InodeAttributes& inode = transaction.steps(1).attributes();
  if (transaction.steps_size() > 2 || (!is_root && !is_volume_root(inode))) return std::nullopt;
  Step step = make_catalog_step(entry_step);
  step.mutable_catalog_change()->set_is_converting(is_root ? conversion.is_converting()
                                                           : inode.is_converting());
  return step;
}

void flag_root_entry(proto::Transaction& transaction) {
  Step& entry_step = *transaction.mutable_steps(0);
  if (transaction.steps_size() == 2 || entry_step.old_entry().is_volume_root()) return;
  entry_step.set_changes_entry(true);
  *entry_step.mutable_new_entry() = entry_step.old_entry();
  entry_step.mutable_new_entry()->set_is_volume_root(true);
}

Result<void> authorize_conversion(const Mutation& mutation, const InodeUpdate& inode) {
  // A prepared creation or rename has read the directory's old volume.
  if (is_directory(inode.get_record()))
    return check_no_entry_locked(inode.get_tables(), inode.get_inode_id());
  const proto::ConvertEntry& conversion = mutation.request.convert_entry();
  const proto::InodeAttributes& attributes = inode.get_attributes();
  if (attributes.link_count() <= 1 || attributes.volume_id() == conversion.volume_id() ||
      (conversion.has_expected_ctime_ns() &&
       conversion.expected_ctime_ns() == attributes.ctime_ns())) {
    return {};
  }
  return make_error(ErrorCode::kWouldBlock, "inode_id={} has changed since its links were counted",
                    attributes.inode_id());
}

// It keeps the ctime, so that backup programs do not copy the tree again.
Result<proto::MutationResponse> convert_inode(const Mutation& mutation, InodeUpdate& inode) {
  const proto::ConvertEntry& conversion = mutation.request.convert_entry();
  if (!is_nested_volume(conversion, inode.get_attributes())) {
    proto::InodeAttributes& attributes = *inode.change_internal_state().mutable_attributes();
    attributes.set_volume_id(conversion.volume_id());
    attributes.set_is_converting(conversion.is_converting() && S_ISDIR(attributes.mode()));
    inode.remove_directory_id(conversion.directory_id());
    inode.add_directory_id(conversion.directory_id());
  }
  return make_attributes_response(inode);
}

}  // namespace

const Operation kConvertEntryOperation{.list_targets = list_conversion_targets,
                                       .plan_next_step = plan_conversion,
                                       .plan_entry_changes = flag_root_entry,
                                       .authorize_change = authorize_conversion,
                                       .apply_change = convert_inode};

}  // namespace quorumfs
