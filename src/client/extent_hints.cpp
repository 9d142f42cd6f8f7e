#include "client/extent_hints.h"

#include <algorithm>

#include "metadata/methods.h"

namespace quorumfs {

void ExtentHints::record_lookup(const proto::LookupResponse& response) {
  const proto::InodeAttributes& attributes = response.entry().attributes();
  if (!has_lookup_extents(attributes)) return;
  const FileHandle handle{attributes.inode_id(), attributes.generation()};
  std::erase_if(hints_, [&](const Hint& hint) { return hint.handle == handle; });
  if (hints_.size() == kMaxHintCount) hints_.pop_back();
  hints_.push_front({handle, {response.extents().begin(), response.extents().end()}});
  ++unread_lookup_count_;
}

std::vector<proto::Extent> ExtentHints::take_extents(FileHandle handle) {
  const auto hint = std::ranges::find(hints_, handle, &Hint::handle);
  if (hint == hints_.end()) return {};
  unread_lookup_count_ = 0;
  std::vector<proto::Extent> extents = std::move(hint->extents);
  hints_.erase(hint);
  return extents;
}

}  // namespace quorumfs
