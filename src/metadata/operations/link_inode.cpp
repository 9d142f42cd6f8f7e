#include "metadata/operations/operation.h"
#include "metadata/transactions/transaction_steps.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

MutationTargets list_link_targets(const proto::MutationRequest& request) {
  const proto::LinkInode& link = request.link_inode();
  return {.linked_inode_id = link.inode_id(),
          .created_entry = EntryName{link.directory_id(), link.name()},
          .adds_records = true};
}

NextStep plan_link(const proto::Transaction& transaction) {
  const proto::LinkInode& link = transaction.request().link_inode();
  if (transaction.steps().empty()) return make_entry_step(link.directory_id(), link.name());
  if (transaction.steps_size() > 1) {
    QFS_RETURN_IF_ERROR(
        check_entry_volume(transaction.steps(0), transaction.steps(1).attributes().volume_id()));
    return std::nullopt;
  }
  QFS_RETURN_IF_ERROR(check_entry_absent(transaction.steps(0)));
  return make_inode_step(proto::TransactionStep::ADD_LINK, link.inode_id());
}

void add_link_entry(proto::Transaction& transaction) {
  link_entry(*transaction.mutable_steps(0), transaction.steps(1).attributes());
}

Result<void> authorize_link(const Mutation&, const InodeUpdate& inode) {
  if (is_directory(inode.get_record())) {
    return make_error(ErrorCode::kNotPermitted, "inode_id={} is a directory", inode.get_inode_id());
  }
  if (inode.get_attributes().link_count() < kMaxLinkCount) return {};
  return make_error(ErrorCode::kTooManyLinks, "inode_id={} has {} links", inode.get_inode_id(),
                    kMaxLinkCount);
}

Result<proto::MutationResponse> add_link(const Mutation& mutation, InodeUpdate& inode) {
  proto::InodeAttributes& attributes = inode.change_attributes(mutation.time_ns);
  if (inode.get_record().is_linkable()) {
    inode.get_tables().retained_files.erase_file(inode.get_record());
    inode.change_internal_state().clear_is_linkable();
    attributes.clear_owner_client_id();
  }
  attributes.set_link_count(attributes.link_count() + 1);
  inode.add_directory_id(mutation.request.link_inode().directory_id());
  return make_attributes_response(inode);
}

}  // namespace

const Operation kLinkInodeOperation{.list_targets = list_link_targets,
                                    .plan_next_step = plan_link,
                                    .plan_entry_changes = add_link_entry,
                                    .authorize_change = authorize_link,
                                    .apply_change = add_link};

}  // namespace quorumfs
