#pragma once

#include <list>
#include <map>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace quorumfs {

// Copies of the mapped pages that the kernel has most recently read or written.
class PageCopyCache {
 public:
  explicit PageCopyCache(size_t max_page_count) : max_page_count_(max_page_count) {}

  // Copies the whole pages in `data`, which belongs at `offset`.
  void add_pages(FileHandle handle, uint64_t offset, std::string_view data);
  // The result is empty if there is no copy, and valid until the next change of the cache.
  std::string_view find_page(FileHandle handle, uint64_t offset) const;
  void remove_file(FileHandle handle);

 private:
  using Key = std::pair<FileHandle, uint64_t>;
  using PageList = std::list<std::pair<Key, std::string>>;

  const size_t max_page_count_;
  // The oldest is first.
  PageList pages_;
  std::map<Key, PageList::iterator> positions_;
};

}  // namespace quorumfs
