#include "metadata/operations/extended_attributes.h"

#include <absl/strings/escaping.h>

namespace quorumfs {
namespace {

Failure make_no_attribute_error(InodeId inode_id, const std::string& name) {
  return make_error(ErrorCode::kNoAttribute, "inode_id={} has no attribute \"{}\"", inode_id,
                    absl::CHexEscape(name));
}

std::vector<std::string> list_names(const PartitionTables& tables,
                                    const proto::InodeRecord& inode) {
  std::vector<std::string> names;
  if (inode.extended_attribute_count() == 0) return names;
  const std::string prefix = keys::make_extended_attribute_key(inode.attributes().inode_id());
  tables.store.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    names.emplace_back(keys::get_key_name(key));
    return true;
  });
  return names;
}

}  // namespace

Result<proto::MutationResponse> set_extended_attribute(PartitionTables& tables,
                                                       const proto::SetExtendedAttribute& request,
                                                       int64_t time_ns) {
  const InodeId inode_id = request.inode_id();
  proto::InodeRecord* inode = tables.inodes.find_inode_for_update(inode_id);
  QFS_RETURN_IF_ERROR(check_writable(inode, inode_id, request.generation()));
  const std::string key = keys::make_extended_attribute_key(inode_id, request.name());
  const std::optional<std::string_view> old_value = tables.store.get_view(key);
  if (!old_value && (request.must_replace() || !request.has_value())) {
    return make_no_attribute_error(inode_id, request.name());
  }
  if (old_value && request.must_create()) {
    return make_error(ErrorCode::kAlreadyExists, "inode_id={} has the attribute \"{}\"", inode_id,
                      absl::CHexEscape(request.name()));
  }
  const uint32_t attribute_count =
      inode->extended_attribute_count() - (old_value ? 1 : 0) + (request.has_value() ? 1 : 0);
  const uint32_t value_bytes = inode->extended_attribute_bytes() -
                               (old_value ? old_value->size() : 0) + request.value().size();
  if (attribute_count > kMaxExtendedAttributeCount || value_bytes > kMaxExtendedAttributeBytes) {
    return make_error(ErrorCode::kNoSpace, "inode_id={} is limited to {} attributes and {} bytes",
                      inode_id, kMaxExtendedAttributeCount, kMaxExtendedAttributeBytes);
  }

  if (request.has_value()) {
    tables.store.put(key, request.value());
  } else {
    tables.store.erase(key);
  }
  inode->set_extended_attribute_count(attribute_count);
  inode->set_extended_attribute_bytes(value_bytes);
  inode->mutable_attributes()->set_ctime_ns(time_ns);
  proto::MutationResponse response;
  *response.mutable_attributes() = export_attributes(*inode);
  return response;
}

Result<proto::GetExtendedAttributesResponse> get_extended_attributes(
    const PartitionTables& tables, const proto::GetExtendedAttributesRequest& request) {
  proto::InodeRecord buffer;
  const proto::InodeRecord* inode = tables.inodes.find_inode(request.inode_id(), buffer);
  QFS_RETURN_IF_ERROR(check_readable(inode, request.inode_id(), request.generation()));
  proto::GetExtendedAttributesResponse response;
  if (request.name().empty()) {
    for (std::string& name : list_names(tables, *inode)) response.add_names(std::move(name));
    return response;
  }
  std::optional<std::string> value;
  if (inode->extended_attribute_count() > 0) {
    value = tables.store.get(keys::make_extended_attribute_key(request.inode_id(), request.name()));
  }
  if (!value) return make_no_attribute_error(request.inode_id(), request.name());
  response.set_value(std::move(*value));
  return response;
}

void erase_extended_attributes(PartitionTables& tables, const proto::InodeRecord& inode) {
  for (const std::string& name : list_names(tables, inode)) {
    tables.store.erase(keys::make_extended_attribute_key(inode.attributes().inode_id(), name));
  }
}

}  // namespace quorumfs
