#include "fuse/snapshots/snapshot_node_table.h"

#include <algorithm>

namespace quorumfs {

fuse_ino_t SnapshotNodeTable::add_reference(fuse_ino_t parent_id, std::string name,
                                            SnapshotNode node) {
  const auto [entry, is_new] =
      node_ids_by_entry_.try_emplace({parent_id, std::move(name), node.inode}, next_node_id_);
  if (is_new) slots_[next_node_id_++].entry = entry;
  Slot& slot = slots_.at(entry->second);
  slot.node = std::move(node);
  ++slot.lookup_count;
  return entry->second;
}

void SnapshotNodeTable::remove_references(fuse_ino_t node_id, uint64_t count) {
  const auto found = slots_.find(node_id);
  if (found == slots_.end()) return;
  Slot& slot = found->second;
  slot.lookup_count -= std::min(count, slot.lookup_count);
  if (slot.lookup_count > 0) return;
  node_ids_by_entry_.erase(slot.entry);
  slots_.erase(found);
}

void SnapshotNodeTable::link_decoded_entries() {
  for (auto entry = node_ids_by_entry_.begin(); entry != node_ids_by_entry_.end(); ++entry)
    slots_.at(entry->second).entry = entry;
}

}  // namespace quorumfs
