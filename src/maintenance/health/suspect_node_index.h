#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <map>
#include <set>

#include "metadata/segments/segment_table.h"

namespace quorumfs {

// Inverts the segment table's per-node index for a few nodes, in memory: which of them does each
// segment have? It follows the table's changes, and is empty while no node is selected.
class SuspectNodeIndex {
 public:
  static constexpr size_t kMaxNodeCount = 256;
  using NodeMask = std::bitset<kMaxNodeCount>;

  struct Entry {
    // The selected nodes that have a location of the segment.
    NodeMask nodes;
    // Those whose location is the newest of its shard index.
    NodeMask primary_nodes;
    uint64_t sealed_fragment_bytes = 0;
  };

  // `table` must outlive the index.
  explicit SuspectNodeIndex(SegmentTable& table);
  SuspectNodeIndex(const SuspectNodeIndex&) = delete;
  ~SuspectNodeIndex();

  // Replaces the selection with `node_ids`, which are at most kMaxNodeCount.
  void select_nodes(const std::set<NodeId>& node_ids);
  // Reads a bounded number of entries of newly selected nodes. Returns true once none is left.
  bool load_entries();

  // Returns the bit of `node_id`, or no bit if it is not selected.
  NodeMask get_node_mask(NodeId node_id) const;
  // Has the segments with a location on a selected node.
  const absl::flat_hash_map<SegmentId, Entry>& get_entries() const { return entries_; }

 private:
  void update_entry(SegmentId segment_id, const proto::SegmentRecord& record);

  SegmentTable& table_;
  absl::flat_hash_map<NodeId, size_t> bit_indexes_;
  // For each node that is being loaded: the first segment id that was not read.
  std::map<NodeId, SegmentId> load_cursors_;
  absl::flat_hash_map<SegmentId, Entry> entries_;
};

}  // namespace quorumfs
