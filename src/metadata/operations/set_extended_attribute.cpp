#include <absl/strings/escaping.h>

#include "metadata/operations/operation.h"
#include "metadata/operations/request_validation.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

MutationTargets list_extended_attribute_targets(const proto::MutationRequest& request) {
  return {.changed_file = find_mutated_handle(request),
          .adds_records = request.set_extended_attribute().has_value()};
}

Result<void> validate_extended_attribute(const proto::MutationRequest& request) {
  const std::string& name = request.set_extended_attribute().name();
  if (name.empty() || name.size() > kMaxNameLength || name.find('\0') != std::string::npos) {
    return make_argument_error("an attribute name has {} bytes, expected 1 to {} without NUL",
                               name.size(), kMaxNameLength);
  }
  const size_t value_length = request.set_extended_attribute().value().size();
  if (value_length <= kMaxExtendedAttributeLength) return {};
  return make_error(ErrorCode::kTooLarge, "an attribute value has {} bytes, the limit is {}",
                    value_length, kMaxExtendedAttributeLength);
}

Result<proto::MutationResponse> apply_extended_attribute(const Mutation& mutation,
                                                         InodeUpdate& inode) {
  const proto::SetExtendedAttribute& request = mutation.request.set_extended_attribute();
  const InodeId inode_id = request.inode_id();
  const std::optional<std::string_view> old_value = inode.get_tables().store.get_view(
      keys::make_extended_attribute_key(inode_id, request.name()));
  if (!old_value && (request.must_replace() || !request.has_value())) {
    return make_no_attribute_error(inode_id, request.name());
  }
  if (old_value && request.must_create()) {
    return make_error(ErrorCode::kAlreadyExists, "inode_id={} has the attribute \"{}\"", inode_id,
                      absl::CHexEscape(request.name()));
  }
  const proto::InodeRecord& record = inode.get_record();
  const uint32_t attribute_count =
      record.extended_attribute_count() - (old_value ? 1 : 0) + (request.has_value() ? 1 : 0);
  const uint32_t value_bytes = record.extended_attribute_bytes() -
                               (old_value ? old_value->size() : 0) + request.value().size();
  if (attribute_count > kMaxExtendedAttributeCount || value_bytes > kMaxExtendedAttributeBytes) {
    return make_error(ErrorCode::kNoSpace, "inode_id={} is limited to {} attributes and {} bytes",
                      inode_id, kMaxExtendedAttributeCount, kMaxExtendedAttributeBytes);
  }
  inode.set_extended_attribute(request, attribute_count, value_bytes, mutation.time_ns);
  return make_attributes_response(inode);
}

}  // namespace

const Operation kSetExtendedAttributeOperation{.list_targets = list_extended_attribute_targets,
                                               .validate_request = validate_extended_attribute,
                                               .apply_change = apply_extended_attribute};

}  // namespace quorumfs
