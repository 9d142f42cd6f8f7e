#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>
#include <utility>

#include "common/ids.h"
#include "common/range_set.h"

namespace quorumfs {

// The ranges of a partition's most recent rewrites, so that a read of several extent pages need not
// restart after one. It is neither stored nor part of the replicated logic.
class RewriteHistory {
 public:
  static constexpr size_t kMaxRewriteCount = 16384;

  // Adds `range` to the rewrite that ends `rewrite_version`.
  void record_rewrite(InodeId inode_id, uint64_t rewrite_version, Range range);
  // Returns what was rewritten between two different rewrite versions, or nullopt if that is
  // forgotten.
  std::optional<RangeSet> find_rewritten_ranges(InodeId inode_id, uint64_t old_rewrite_version,
                                                uint64_t new_rewrite_version) const;

 private:
  using Key = std::pair<InodeId, uint64_t>;

  absl::btree_map<Key, RangeSet> rewrites_;
  // Oldest first.
  std::deque<Key> keys_;
};

}  // namespace quorumfs
