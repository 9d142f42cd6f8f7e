#include "maintenance/health/suspect_node_index.h"

#include "common/check.h"

namespace quorumfs {

namespace {
// Blocks the event loop for about 2 ms.
constexpr size_t kMaxLoadedEntryCount = 512;
}  // namespace

SuspectNodeIndex::SuspectNodeIndex(SegmentTable& table) : table_(table) {
  table_.set_record_observer(std::bind_front(&SuspectNodeIndex::update_entry, this));
}

SuspectNodeIndex::~SuspectNodeIndex() { table_.set_record_observer(nullptr); }

void SuspectNodeIndex::select_nodes(const std::set<NodeId>& node_ids) {
  QFS_CHECK(node_ids.size() <= kMaxNodeCount);
  NodeMask used_bits;
  for (const NodeId node_id : node_ids) used_bits |= get_node_mask(node_id);
  if (used_bits.count() < bit_indexes_.size()) {
    const auto is_deselected = [&](const auto& entry) { return !node_ids.contains(entry.first); };
    absl::erase_if(bit_indexes_, is_deselected);
    std::erase_if(load_cursors_, is_deselected);
    for (auto& [segment_id, entry] : entries_) {
      entry.nodes &= used_bits;
      entry.primary_nodes &= used_bits;
    }
    absl::erase_if(entries_, [](const auto& entry) { return entry.second.nodes.none(); });
    if (entries_.empty()) entries_.rehash(0);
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
    for (const SegmentId segment_id : segment_ids) {
      if (const auto record = table_.find_segment(segment_id)) update_entry(segment_id, *record);
    }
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

void SuspectNodeIndex::update_entry(SegmentId segment_id, const proto::SegmentRecord& record) {
  Entry entry;
  for (const proto::FragmentLocation& location : record.layout().locations()) {
    const NodeMask mask = get_node_mask(location.node_id());
    if (mask.none()) continue;
    entry.nodes |= mask;
    if (get_primary_node(record.layout(), location.shard_index()) == location.node_id()) {
      entry.primary_nodes |= mask;
    }
  }
  if (entry.nodes.none()) {
    entries_.erase(segment_id);
    return;
  }
  entry.sealed_fragment_bytes = get_sealed_fragment_bytes(record);
  entries_[segment_id] = entry;
}

}  // namespace quorumfs
