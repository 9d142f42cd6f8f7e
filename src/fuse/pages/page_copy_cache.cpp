#include "fuse/pages/page_copy_cache.h"

#include <unistd.h>

#include "fuse/pages/shared_pages.h"

namespace quorumfs {

void PageCopyCache::add_pages(FileHandle handle, uint64_t offset, std::string_view data) {
  const uint64_t page_size = getpagesize();
  for (uint64_t page = get_page_begin(offset + page_size - 1);
       page + page_size <= offset + data.size(); page += page_size) {
    const auto [position, is_new] = positions_.try_emplace({handle, page});
    if (!is_new) pages_.erase(position->second);
    position->second =
        pages_.emplace(pages_.end(), position->first, data.substr(page - offset, page_size));
    if (pages_.size() <= max_page_count_) continue;
    positions_.erase(pages_.front().first);
    pages_.pop_front();
  }
}

std::string_view PageCopyCache::find_page(FileHandle handle, uint64_t offset) const {
  const auto position = positions_.find({handle, offset});
  if (position == positions_.end()) return {};
  return position->second->second;
}

void PageCopyCache::remove_file(FileHandle handle) {
  for (auto position = positions_.lower_bound({handle, 0});
       position != positions_.end() && position->first.first == handle;
       position = positions_.erase(position)) {
    pages_.erase(position->second);
  }
}

}  // namespace quorumfs
