#include "maintenance/health/suspect_node_index.h"

#include "common/check.h"

namespace quorumfs {

namespace {
// Blocks the event loop for about 2 ms.
constexpr size_t kMaxLoadedEntryCount = 4096;
}  // namespace

SuspectNodeIndex::SuspectNodeIndex(SegmentTable& table) : table_(table) {
  table_.set_location_observer(std::bind_front(&SuspectNodeIndex::update_entry, this));
}

SuspectNodeIndex::~SuspectNodeIndex() { table_.set_location_observer(nullptr); }

void SuspectNodeIndex::select_nodes(const std::set<NodeId>& node_ids) {
  QFS_CHECK(node_ids.size() <= kMaxNodeCount);
  NodeMask used_bits;
  for (const NodeId node_id : node_ids) used_bits |= get_node_mask(node_id);
  if (used_bits.count() < bit_indexes_.size()) {
    const auto is_deselected = [&](const auto& entry) { return !node_ids.contains(entry.first); };
    absl::erase_if(bit_indexes_, is_deselected);
    std::erase_if(load_cursors_, is_deselected);
    for (auto& [segment_id, mask] : masks_) mask &= used_bits;
    absl::erase_if(masks_, [](const auto& entry) { return entry.second.none(); });
    if (masks_.empty()) masks_.rehash(0);
  }
  size_t bit_index = 0;
  for (const NodeId node_id : node_ids) {
    if (bit_indexes_.contains(node_id)) continue;
    while (used_bits[bit_index]) ++bit_index;
    bit_indexes_[node_id] = bit_index++;
    load_cursors_[node_id] = 0;
  }
}

bool SuspectNodeIndex::load_entries() {
  for (size_t limit = kMaxLoadedEntryCount; !load_cursors_.empty();) {
    auto& [node_id, start_id] = *load_cursors_.begin();
    const std::vector<SegmentId> segment_ids = table_.list_node_segments(node_id, start_id, limit);
    for (const SegmentId segment_id : segment_ids) update_entry(node_id, segment_id, true);
    if (segment_ids.size() == limit) {
      start_id = segment_ids.back() + 1;
      return false;
    }
    limit -= segment_ids.size();
    load_cursors_.erase(load_cursors_.begin());
  }
  return true;
}

SuspectNodeIndex::NodeMask SuspectNodeIndex::get_node_mask(NodeId node_id) const {
  const auto entry = bit_indexes_.find(node_id);
  return entry == bit_indexes_.end() ? NodeMask() : NodeMask().set(entry->second);
}

void SuspectNodeIndex::update_entry(NodeId node_id, SegmentId segment_id, bool is_present) {
  const auto entry = bit_indexes_.find(node_id);
  if (entry == bit_indexes_.end()) return;
  if (masks_[segment_id].set(entry->second, is_present).none()) masks_.erase(segment_id);
}

}  // namespace quorumfs
