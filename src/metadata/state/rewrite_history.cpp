#include "metadata/state/rewrite_history.h"

namespace quorumfs {

void RewriteHistory::record_rewrite(InodeId inode_id, uint64_t rewrite_version, Range range) {
  const auto [rewrite, is_new] = rewrites_.try_emplace({inode_id, rewrite_version});
  rewrite->second.add(range);
  if (is_new) keys_.push_back(rewrite->first);
  if (keys_.size() > kMaxRewriteCount) {
    rewrites_.erase(keys_.front());
    keys_.pop_front();
  }
}

std::optional<RangeSet> RewriteHistory::find_rewritten_ranges(InodeId inode_id,
                                                              uint64_t old_rewrite_version,
                                                              uint64_t new_rewrite_version) const {
  // If one rewrite is remembered, so is every later one.
  auto rewrite = rewrites_.find({inode_id, old_rewrite_version});
  if (rewrite == rewrites_.end() || new_rewrite_version < old_rewrite_version) return std::nullopt;
  RangeSet ranges;
  for (; rewrite != rewrites_.end() && rewrite->first < Key(inode_id, new_rewrite_version);
       ++rewrite) {
    ranges.add(rewrite->second);
  }
  return ranges;
}

}  // namespace quorumfs
