#include "fuse/nodes/node_table.h"

#include <algorithm>

#include "common/inode_numbers.h"
#include "common/state_codec.h"

namespace quorumfs {

NodeTable::NodeTable(uint64_t random_value)
    : next_node_id_(kFirstTemporaryNodeId + random_value % (uint64_t{1} << 59)) {
  nodes_by_id_[FUSE_ROOT_ID] =
      std::make_shared<MountNode>(MountNode{.node_id = FUSE_ROOT_ID,
                                            .handle = {kRootInodeId, 0},
                                            .mode = S_IFDIR,
                                            .dentry = {.parent_inode_id = kRootInodeId}});
}

std::shared_ptr<MountNode> NodeTable::add_reference(const FileAttributes& attributes) {
  std::shared_ptr<MountNode> node = find_node(attributes.handle);
  if (!node) node = add_node(attributes);
  ++node->lookup_count;
  return node;
}

std::shared_ptr<MountNode> NodeTable::add_node(const FileAttributes& attributes,
                                               bool is_temporary) {
  std::shared_ptr<MountNode> node = find_reserved_node(attributes.handle.inode_id);
  if (node && advance_generation(*node, attributes.handle)) return node;
  node =
      add_detached_node(attributes, is_temporary ? 0 : make_persistent_node_id(attributes.handle));
  nodes_by_handle_[node->handle].push_back(node);
  return node;
}

std::shared_ptr<MountNode> NodeTable::add_private_node(const FileAttributes& attributes,
                                                       FileHandle next_handle) {
  std::shared_ptr<MountNode> node =
      add_detached_node(attributes, make_persistent_node_id(next_handle));
  node->mapping.has_private_pages = true;
  node->reservation.kernel_generation = next_handle.generation;
  return node;
}

std::shared_ptr<MountNode> NodeTable::add_detached_node(const FileAttributes& attributes,
                                                        fuse_ino_t persistent_id) {
  const fuse_ino_t node_id =
      persistent_id == 0 || nodes_by_id_.contains(persistent_id) ? next_node_id_++ : persistent_id;
  auto node = std::make_shared<MountNode>(MountNode{.node_id = node_id,
                                                    .handle = attributes.handle,
                                                    .mode = attributes.mode,
                                                    .symlink_target = attributes.symlink_target});
  nodes_by_id_[node->node_id] = node;
  return node;
}

void NodeTable::reserve_node(MountNode& node) {
  if (const std::shared_ptr<MountNode> previous = find_reserved_node(node.handle.inode_id))
    end_reservation(*previous);
  node.reservation.is_reserved = true;
  reserved_node_ids_[node.handle.inode_id] = node.node_id;
}

void NodeTable::end_reservation(MountNode& node) {
  if (std::exchange(node.reservation.is_reserved, false))
    reserved_node_ids_.erase(node.handle.inode_id);
}

bool NodeTable::advance_generation(MountNode& node, FileHandle handle) {
  if (!node.reservation.is_reserved || !node.may_change_generation() ||
      handle.generation <= node.handle.generation || find_node(handle)) {
    return false;
  }
  erase_handle(node);
  node.reservation.kernel_generation = node.get_kernel_generation();
  node.handle = handle;
  node.mapping.has_private_pages = node.mapping.has_final_pages = false;
  node.write_buffer.reset();
  nodes_by_handle_[handle].push_back(get_node(node.node_id));
  return true;
}

fuse_ino_t NodeTable::add_alias(const std::shared_ptr<MountNode>& node, EntryKey entry) {
  const fuse_ino_t alias_id = next_node_id_++;
  ++node->lookup_count;
  nodes_by_id_[alias_id] = node;
  alias_entries_[alias_id] = entry;
  return alias_id;
}

void NodeTable::remove_references(fuse_ino_t node_id, uint64_t count) {
  const auto found = nodes_by_id_.find(node_id);
  if (node_id == FUSE_ROOT_ID || found == nodes_by_id_.end()) return;
  const std::shared_ptr<MountNode> node = found->second;
  if (alias_entries_.erase(node_id) > 0) nodes_by_id_.erase(found);
  node->lookup_count -= std::min(count, node->lookup_count);
  if (node->lookup_count > 0) return;
  detach_node(*node);
  end_reservation(*node);
  nodes_by_id_.erase(node->node_id);
}

void NodeTable::detach_node(const MountNode& node) {
  erase_entry(node);
  erase_handle(node);
}

void NodeTable::erase_handle(const MountNode& node) {
  NodeList& nodes = nodes_by_handle_[node.handle];
  const auto position = std::ranges::find(nodes, node.node_id, &MountNode::node_id);
  if (position != nodes.end()) nodes.erase(position);
  if (nodes.empty()) nodes_by_handle_.erase(node.handle);
}

std::vector<std::shared_ptr<MountNode>> NodeTable::list_attached_nodes() const {
  std::vector<std::shared_ptr<MountNode>> attached_nodes;
  for (const auto& [handle, nodes] : nodes_by_handle_)
    attached_nodes.insert(attached_nodes.end(), nodes.begin(), nodes.end());
  return attached_nodes;
}

void NodeTable::set_entry(MountNode& node, EntryKey entry) {
  if (node.dentry.key != entry) erase_entry(node);
  node.dentry.key = entry;
  const std::shared_ptr<MountNode> parent = find_node_by_id(entry.parent_id);
  node.dentry.parent_inode_id = parent ? parent->handle.inode_id : 0;
  node.dentry.offered_entry.reset();
  node_ids_by_entry_[entry] = node.node_id;
}

void NodeTable::erase_entry(const MountNode& node) {
  if (find_node_at_entry(node.dentry.key).get() == &node) node_ids_by_entry_.erase(node.dentry.key);
}

std::shared_ptr<MountNode> NodeTable::find_node(FileHandle handle) const {
  const auto found = nodes_by_handle_.find(handle);
  return found == nodes_by_handle_.end() ? nullptr : found->second.back();
}

std::shared_ptr<MountNode> NodeTable::find_node(FileHandle handle, EntryKey entry) const {
  std::shared_ptr<MountNode> node = find_node_at_entry(entry);
  return node && node->handle == handle && !node->mapping.has_private_pages ? node
                                                                            : find_node(handle);
}

std::shared_ptr<MountNode> NodeTable::find_node_by_id(fuse_ino_t node_id) const {
  const auto found = nodes_by_id_.find(node_id);
  return found == nodes_by_id_.end() ? nullptr : found->second;
}

std::shared_ptr<MountNode> NodeTable::find_reserved_node(InodeId inode_id) const {
  const auto found = reserved_node_ids_.find(inode_id);
  return found == reserved_node_ids_.end() ? nullptr : get_node(found->second);
}

std::shared_ptr<MountNode> NodeTable::find_node_at_entry(EntryKey entry) const {
  const auto found = node_ids_by_entry_.find(entry);
  return found == node_ids_by_entry_.end() ? nullptr : get_node(found->second);
}

std::vector<fuse_ino_t> NodeTable::list_node_ids(const MountNode& directory) const {
  std::vector<fuse_ino_t> node_ids{directory.node_id};
  if (const auto found = nodes_by_handle_.find(directory.handle); found != nodes_by_handle_.end()) {
    for (const std::shared_ptr<MountNode>& node : found->second) {
      if (node.get() != &directory) node_ids.push_back(node->node_id);
    }
  }
  return node_ids;
}

std::optional<EntryKey> NodeTable::find_alias_entry(fuse_ino_t node_id) const {
  const auto found = alias_entries_.find(node_id);
  return found == alias_entries_.end() ? std::nullopt : std::optional(found->second);
}

bool NodeTable::is_within(fuse_ino_t node_id, const MountNode& directory) const {
  // Moves that were never confirmed can leave a cycle.
  for (size_t depth = 0; depth < nodes_by_id_.size() && node_id != directory.node_id; ++depth) {
    const auto found = nodes_by_id_.find(node_id);
    if (found == nodes_by_id_.end()) return false;
    node_id = found->second->dentry.key.parent_id;
  }
  return true;
}

void NodeTable::encode_state(StateEncoder& encoder) const {
  std::vector<fuse_ino_t> attached_ids;
  for (const auto& [handle, nodes] : nodes_by_handle_) {
    for (const std::shared_ptr<MountNode>& node : nodes) attached_ids.push_back(node->node_id);
  }
  encoder.encode_values(next_node_id_, nodes_by_id_, attached_ids, node_ids_by_entry_,
                        alias_entries_);
}

Result<void> NodeTable::decode_state(StateDecoder& decoder) {
  std::vector<fuse_ino_t> attached_ids;
  QFS_RETURN_IF_ERROR(decoder.decode_values(next_node_id_, nodes_by_id_, attached_ids,
                                            node_ids_by_entry_, alias_entries_));
  for (const auto& [alias_id, entry] : alias_entries_) {
    if (auto node = find_node_by_id(get_node(alias_id)->node_id)) nodes_by_id_[alias_id] = node;
  }
  for (const fuse_ino_t node_id : attached_ids) {
    const std::shared_ptr<MountNode> node = get_node(node_id);
    nodes_by_handle_[node->handle].push_back(node);
  }
  for (const auto& [node_id, node] : nodes_by_id_) {
    if (node->reservation.is_reserved) reserved_node_ids_[node->handle.inode_id] = node->node_id;
  }
  return {};
}

}  // namespace quorumfs
