#include "cluster/map_update.h"

#include <google/protobuf/util/field_mask_util.h>

#include "cluster/map_records.h"

namespace quorumfs {
namespace {

google::protobuf::FieldMask make_header_mask() {
  google::protobuf::FieldMask mask;
  const google::protobuf::Descriptor& descriptor = *proto::ClusterMap::descriptor();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const google::protobuf::FieldDescriptor& field = *descriptor.field(index);
    if (field.number() != proto::ClusterMap::kNodesFieldNumber &&
        field.number() != proto::ClusterMap::kGroupsFieldNumber &&
        field.number() != proto::ClusterMap::kCredentialsFieldNumber) {
      mask.add_paths(field.name());
    }
  }
  return mask;
}

// Copies all but the nodes, groups and credentials, including fields that only a newer release
// knows.
proto::ClusterMap copy_header_fields(const proto::ClusterMap& source) {
  // Never destroyed, because the threads of a library client can outlast static destructors.
  static const auto& kHeaderMask = *new google::protobuf::FieldMask(make_header_mask());
  proto::ClusterMap map;
  google::protobuf::util::FieldMaskUtil::MergeMessageTo(source, kHeaderMask, {}, &map);
  const google::protobuf::Reflection& reflection = *proto::ClusterMap::GetReflection();
  reflection.MutableUnknownFields(&map)->MergeFrom(reflection.GetUnknownFields(source));
  return map;
}

Result<proto::ClusterMap> merge_delta(const proto::ClusterMap& base,
                                      const proto::ClusterMap& delta) {
  proto::ClusterMap map = copy_header_fields(delta);
  *map.mutable_nodes() = base.nodes();
  *map.mutable_groups() = base.groups();
  if (const proto::ClusterMap& source = delta.has_credentials() ? delta : base;
      source.has_credentials()) {
    *map.mutable_credentials() = source.credentials();
  }
  for (const proto::NodeRecord& node : delta.nodes()) put_node_record(map, node);
  for (const proto::GroupRecord& group : delta.groups()) {
    if (!replace_group_record(map, group)) {
      return make_error(ErrorCode::kProtocolError, "map delta has the unknown group_id={}",
                        group.group_id());
    }
  }
  return map;
}

}  // namespace

proto::ClusterMapUpdate create_map_update(const proto::ClusterMap& map, uint64_t known_version) {
  proto::ClusterMapUpdate update;
  if (known_version == 0 || known_version < map.oldest_delta_base_version()) {
    *update.mutable_map() = map;
    return update;
  }
  update.set_base_version(known_version);
  proto::ClusterMap& delta = *update.mutable_map() = copy_header_fields(map);
  if (known_version >= map.version()) {
    delta.clear_backup_retention();
    delta.clear_suspension_owner();
    delta.clear_banned_node_ids();
    return update;
  }
  if (map.credentials().modified_version() > known_version) {
    *delta.mutable_credentials() = map.credentials();
  }
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.modified_version() > known_version) *delta.add_nodes() = node;
  }
  for (const proto::GroupRecord& group : map.groups()) {
    if (group.modified_version() > known_version) *delta.add_groups() = group;
  }
  return update;
}

Task<proto::ClusterMapUpdate> wait_for_map_update(ClusterView& view, uint64_t known_version,
                                                  Deadline deadline) {
  co_await view.get_change_queue().wait_until(
      [&] { return view.get_map()->version() > known_version; }, deadline);
  co_return create_map_update(*view.get_map(), known_version);
}

Result<void> apply_map_update(ClusterView& view, proto::ClusterMapUpdate update) {
  const proto::ClusterMap& current = *view.get_map();
  proto::ClusterMap& map = *update.mutable_map();
  if (current.version() != 0 && map.version() != 0 && map.cluster_id() != current.cluster_id()) {
    return make_error(ErrorCode::kConflict, "expected a map of cluster {:016x}, actual {:016x}",
                      current.cluster_id(), map.cluster_id());
  }
  if (map.version() <= current.version()) return {};
  if (update.base_version() > current.version()) {
    return make_error(ErrorCode::kProtocolError, "map delta has base_version={}, above version {}",
                      update.base_version(), current.version());
  }
  if (update.base_version() != 0) {
    QFS_ASSIGN_OR_RETURN(map, merge_delta(current, map));
  }
  QFS_RETURN_IF_ERROR(validate_map(map));
  view.update_map(std::move(map));
  return {};
}

Result<void> validate_map(const proto::ClusterMap& map) {
  const uint32_t partition_count = map.partition_count();
  if (partition_count == 0 || partition_count > kMaxPartitionCount ||
      static_cast<uint32_t>(map.groups_size()) != partition_count + 1) {
    return make_error(ErrorCode::kProtocolError, "map has partition_count={} and {} groups",
                      partition_count, map.groups_size());
  }
  if (map.partition_addition().pending_count() >= partition_count) {
    return make_error(ErrorCode::kProtocolError, "map has partition_count={} and pending_count={}",
                      partition_count, map.partition_addition().pending_count());
  }
  for (uint32_t index = 0; index <= partition_count; ++index) {
    const proto::GroupRecord& group = map.groups(static_cast<int>(index));
    const GroupId expected_id = index == partition_count ? kControllerGroupId : index;
    if (group.group_id() != expected_id || group.member_ids().empty()) {
      return make_error(ErrorCode::kProtocolError, "map lists no members of group_id={}",
                        expected_id);
    }
  }
  NodeId previous_id = 0;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.node_id() <= previous_id) {
      return make_error(ErrorCode::kProtocolError, "map has node_id={:016x} out of order",
                        node.node_id());
    }
    previous_id = node.node_id();
  }
  if (previous_id == 0) return make_error(ErrorCode::kProtocolError, "map has no nodes");
  return {};
}

}  // namespace quorumfs
