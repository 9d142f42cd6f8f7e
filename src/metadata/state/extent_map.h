#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <tuple>

#include "metadata/state/extent_store.h"
#include "metadata/state/inode_table.h"
#include "metadata/state/rewrite_history.h"

namespace quorumfs {

// Maps the offsets of files to extents, with bounded work per change.
//
// A file's offsets are divided into regions, each of which takes its extents from one layer.
// Nearly every file has a single region. When a change would remove too many extents, the range
// moves to a layer that is empty there, and the old extents become garbage, which
// collect_garbage() removes in batches. No run crosses the bounds of a region or garbage range.
//
// The methods maintain the inode's regions and `allocated_bytes`, and no other attribute. They
// rely on the file having no live extent beyond its `size`. The snapshots up to the inode's
// `birth_id` keep the extents that a change removes.
class ExtentMap {
 public:
  // The most extents that a change removes at once. Part of the replicated logic.
  static constexpr size_t kRemovalLimit = 256;

  ExtentMap(GroupStore& store, ExtentStore& extents, proto::PartitionStatistics& statistics);

  // Visits the extents in `range`, in order and trimmed to it, until `visitor` returns false.
  void scan_range(const proto::InodeRecord& inode, Range range,
                  absl::FunctionRef<bool(const FileExtent&)> visitor) const;

  // Adds the extents that the snapshot has in a non-empty prefix of `range` to `extents`, in order
  // and trimmed. `inode` is the snapshot's version. Returns the end of that prefix.
  // It omits the extents that were written before the snapshot `min_birth_id`.
  uint64_t read_snapshot_range(const proto::InodeRecord& inode, SnapshotId snapshot_id, Range range,
                               SnapshotId min_birth_id, ExtentList& extents) const;

  const RewriteHistory& get_rewrite_history() const { return rewrite_history_; }

  // Makes `range` a hole. Call it before raising the inode's `rewrite_version`.
  void clear_range(proto::InodeRecord& inode, Range range, size_t removal_limit = kRemovalLimit);
  // The extent's range must be a hole. `may_extend_run` requires what
  // ExtentStore::append_extent() does.
  void add_extent(proto::InodeRecord& inode, const FileExtent& extent, bool may_extend_run = false);
  // Like clear_range() and add_extent() for a copy of the same data, which snapshots then use too.
  // The extent's range must have no hole.
  void remap_range(const proto::InodeRecord& inode, const FileExtent& replacement);

  // Gives all extents of `source` to the new inode `target`, whose `original_inode_id` is its id.
  // New layers belong to `source`, so `target` may gain extents only where clear_range() had no
  // limit.
  static void move_layers(proto::InodeRecord& source, proto::InodeRecord& target);

  // Returns the inode of the first garbage range.
  std::optional<InodeId> find_garbage_inode() const;
  // Removes dead extents of that range. `inode` is null if it was deleted. Returns the part of
  // `removal_limit` that this has used.
  size_t collect_garbage(proto::InodeRecord* inode, size_t removal_limit);

 private:
  // The part of a range that lies in one region.
  struct Section {
    ExtentLayer layer;
    Range range;
    uint64_t region_end = 0;
  };
  using SectionList = absl::InlinedVector<Section, 2>;
  // The inode, layer index and end of a garbage range.
  using GarbageKey = std::tuple<InodeId, uint32_t, uint64_t>;

  struct Garbage {
    uint64_t begin = 0;
    // As in the ExtentLayer of the change that made the garbage.
    VolumeId volume_id = kRootVolumeId;
    SnapshotId cut_id = 0;
  };

  static SectionList list_sections(const proto::InodeRecord& inode, Range range);
  static void assign_layer(proto::InodeRecord& inode, Range range, uint32_t layer_index);

  // Returns false, without a change, if the sections have more than `removal_limit` extents.
  bool try_remove_extents(proto::InodeRecord& inode, const SectionList& sections,
                          size_t removal_limit);
  void split_run(const Section& section, uint64_t offset);
  uint32_t choose_empty_layer(proto::InodeRecord& inode, const SectionList& sections) const;
  bool has_garbage(ExtentLayer layer, Range range) const;
  // Sets the begin of the garbage range that ends at `range.end`. An empty range removes it.
  void store_garbage(ExtentLayer layer, Range range);

  GroupStore& store_;
  ExtentStore& extents_;
  proto::PartitionStatistics& statistics_;
  // Every garbage range. A scan of the store would pass over all finished ranges.
  std::map<GarbageKey, Garbage> garbage_;
  RewriteHistory rewrite_history_;
};

}  // namespace quorumfs
