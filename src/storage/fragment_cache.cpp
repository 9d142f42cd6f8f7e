#include "storage/fragment_cache.h"

namespace quorumfs {
namespace {
// Bounds the work of an insertion while most fragments are in use.
constexpr int kMaxEvictionSteps = 16;
}  // namespace

FragmentPointer FragmentCache::find_fragment(FragmentKey key) const {
  const auto entry = fragments_.find(key);
  if (entry == fragments_.end()) return nullptr;
  entry->second->is_recently_used = true;
  return entry->second;
}

FragmentPointer FragmentCache::get_or_insert(FragmentKey key) {
  if (FragmentPointer fragment = find_fragment(key)) return fragment;
  evict_unused_fragments();
  return fragments_.emplace(key, std::make_shared<Fragment>(key)).first->second;
}

std::vector<FragmentPointer> FragmentCache::get_loaded_fragments(SegmentId first,
                                                                 SegmentId last) const {
  std::vector<FragmentPointer> fragments;
  for (auto entry = fragments_.lower_bound({first, 0});
       entry != fragments_.end() && entry->first.segment_id <= last; ++entry) {
    if (entry->second->is_loaded()) fragments.push_back(entry->second);
  }
  return fragments;
}

void FragmentCache::evict_unused_fragments() {
  for (int step = 0; step < kMaxEvictionSteps && fragments_.size() >= capacity_; ++step) {
    auto entry = fragments_.upper_bound(clock_hand_);
    if (entry == fragments_.end()) entry = fragments_.begin();
    clock_hand_ = entry->first;
    const bool was_recently_used = std::exchange(entry->second->is_recently_used, false);
    if (!was_recently_used && entry->second.use_count() == 1) fragments_.erase(entry);
  }
}

}  // namespace quorumfs
