#include "metadata/access/inode_acls.h"
#include "metadata/operations/immutability.h"
#include "metadata/operations/operation.h"
#include "metadata/operations/request_validation.h"
#include "metadata/transactions/transaction_steps.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

MutationTargets list_attribute_targets(const proto::MutationRequest& request) {
  const proto::SetAttributes& change = request.set_attributes();
  MutationTargets targets{.changed_file = find_mutated_handle(request)};
  if (change.has_is_write_once()) targets.required_feature = &kWriteOnceFeature;
  if (change.has_allows_unlinked_writes()) targets.required_feature = &kTemporaryFileFeature;
  if (changes_acl(change)) targets.required_feature = &kAclFeature;
  if (publishes_inode(change)) targets.required_feature = &kPublishedTreeFeature;
  return targets;
}

Result<void> validate_attributes(const proto::MutationRequest& request) {
  QFS_RETURN_IF_ERROR(validate_acl(request.set_attributes().access_acl()));
  QFS_RETURN_IF_ERROR(validate_acl(request.set_attributes().default_acl()));
  return validate_file_range(0, request.set_attributes().size());
}

// A change of a directory's attributes conflicts with its prepared move or removal. Its size
// cannot be changed.
bool changes_directory(const proto::MutationRequest& request, const proto::InodeRecord& inode) {
  return is_directory(inode) && !request.set_attributes().has_size() &&
         request.set_attributes().generation() <= inode.attributes().generation();
}

NextStep plan_directory_change(const proto::Transaction& transaction) {
  if (!transaction.steps().empty()) return std::nullopt;
  return make_inode_step(proto::TransactionStep::SET_ATTRIBUTES,
                         transaction.request().set_attributes().inode_id());
}

Result<void> authorize_attributes(const Mutation& mutation, const InodeUpdate& inode) {
  const proto::SetAttributes& request = mutation.request.set_attributes();
  const proto::InodeAttributes& attributes = inode.get_attributes();
  if ((request.has_required_uid() && request.required_uid() != attributes.uid()) ||
      (request.has_required_gid() && request.required_gid() != attributes.gid())) {
    return make_error(ErrorCode::kNotPermitted, "inode_id={} now has uid={} and gid={}",
                      request.inode_id(), attributes.uid(), attributes.gid());
  }
  QFS_RETURN_IF_ERROR(check_acl_file_type(request, attributes));
  return request.has_size() ? check_regular_file(inode.get_record()) : Result<void>();
}

proto::MutationResponse publish_inode(const Mutation& mutation, InodeUpdate& inode) {
  const bool sets_removing = mutation.request.set_attributes().sets_removing();
  if (sets_removing || !inode.get_attributes().is_immutable()) {
    proto::InodeAttributes& attributes = inode.change_attributes(mutation.time_ns);
    attributes.set_is_immutable(true);
    attributes.set_is_removing(sets_removing);
    inode.change_internal_state().clear_writers();
  }
  return make_attributes_response(inode);
}

Result<proto::MutationResponse> apply_attributes(const Mutation& mutation, InodeUpdate& inode) {
  const proto::SetAttributes& request = mutation.request.set_attributes();
  if (publishes_inode(request)) return publish_inode(mutation, inode);
  const int64_t time_ns = mutation.time_ns;
  const bool is_file = !is_directory(inode.get_record());
  proto::InodeAttributes& attributes = inode.change_attributes(time_ns);
  if (request.has_size()) inode.resize_file(request.size(), time_ns);
  if (request.clears_set_id_bits() && is_file)
    inode.clear_set_id_bits(time_ns, request.clears_set_group_id_bit());
  apply_permission_changes(request, attributes);
  if (request.has_uid()) attributes.set_uid(request.uid());
  if (request.has_gid()) attributes.set_gid(request.gid());
  if (request.has_is_buffered()) attributes.set_is_buffered(request.is_buffered());
  if (request.has_is_write_once()) attributes.set_is_write_once(request.is_write_once());
  if (request.has_allows_unlinked_writes())
    attributes.set_allows_unlinked_writes(request.allows_unlinked_writes());
  if (request.has_allows_unlinked_writes() && !request.allows_unlinked_writes())
    attributes.clear_owner_client_id();
  if (request.has_atime_ns()) attributes.set_atime_ns(request.atime_ns());
  if (request.has_mtime_ns()) attributes.set_mtime_ns(request.mtime_ns());
  if (request.sets_atime_to_now()) attributes.set_atime_ns(time_ns);
  if (request.sets_mtime_to_now()) attributes.set_mtime_ns(time_ns);
  if (is_file) inode.notify_watchers(mutation.request);
  return make_attributes_response(inode);
}

}  // namespace

const Operation kSetAttributesOperation{.list_targets = list_attribute_targets,
                                        .validate_request = validate_attributes,
                                        .needs_transaction = changes_directory,
                                        .plan_next_step = plan_directory_change,
                                        .authorize_change = authorize_attributes,
                                        .apply_change = apply_attributes};

}  // namespace quorumfs
