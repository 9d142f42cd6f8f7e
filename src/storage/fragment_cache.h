#pragma once

#include <absl/container/btree_map.h>

#include "storage/fragment.h"

namespace quorumfs {

// The one Fragment object of each recently used key.
// Beyond `capacity` it evicts, by the CLOCK algorithm, the fragments that nothing else refers to.
class FragmentCache {
 public:
  explicit FragmentCache(size_t capacity) : capacity_(capacity) {}

  // Returns null for a key that is not cached.
  FragmentPointer find_fragment(FragmentKey key) const;
  // A new fragment is not loaded yet.
  FragmentPointer get_or_insert(FragmentKey key);
  // Returns the loaded fragments of the segments `first` to `last`, in order.
  std::vector<FragmentPointer> get_loaded_fragments(SegmentId first, SegmentId last) const;
  size_t get_size() const { return fragments_.size(); }

 private:
  void evict_unused_fragments();

  size_t capacity_;
  absl::btree_map<FragmentKey, FragmentPointer> fragments_;
  FragmentKey clock_hand_;
};

}  // namespace quorumfs
