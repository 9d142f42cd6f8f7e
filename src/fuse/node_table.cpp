#include "fuse/node_table.h"

namespace quorumfs {

NodeTable::NodeTable(uint64_t random_value) : next_node_id_(FUSE_ROOT_ID + 1 + random_value / 2) {
  nodes_by_id_[FUSE_ROOT_ID] = std::make_shared<MountNode>(
      MountNode{.node_id = FUSE_ROOT_ID, .handle = {kRootInodeId, 0}, .mode = S_IFDIR});
}

std::shared_ptr<MountNode> NodeTable::add_reference(const FileAttributes& attributes) {
  std::shared_ptr<MountNode>& node = nodes_by_handle_[attributes.handle];
  if (!node) {
    node = std::make_shared<MountNode>(MountNode{.node_id = next_node_id_++,
                                                 .handle = attributes.handle,
                                                 .symlink_target = attributes.symlink_target});
    nodes_by_id_[node->node_id] = node;
  }
  ++node->lookup_count;
  node->mode = attributes.mode;
  node->is_buffered = attributes.is_buffered;
  return node;
}

void NodeTable::remove_references(fuse_ino_t node_id, uint64_t count) {
  const auto found = nodes_by_id_.find(node_id);
  if (node_id == FUSE_ROOT_ID || found == nodes_by_id_.end()) return;
  MountNode& node = *found->second;
  node.lookup_count -= std::min(count, node.lookup_count);
  if (node.lookup_count > 0) return;
  nodes_by_handle_.erase(node.handle);
  nodes_by_id_.erase(found);
}

std::shared_ptr<MountNode> NodeTable::find_node(FileHandle handle) const {
  const auto found = nodes_by_handle_.find(handle);
  return found == nodes_by_handle_.end() ? nullptr : found->second;
}

}  // namespace quorumfs
