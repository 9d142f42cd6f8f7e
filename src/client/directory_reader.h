#pragma once

#include <string>
#include <vector>

#include "client/client.h"

namespace quorumfs {

// Reads a directory page by page, in name order.
class DirectoryReader {
 public:
  explicit DirectoryReader(InodeId directory_id, bool include_attributes = false)
      : directory_id_(directory_id), include_attributes_(include_attributes) {}

  bool has_more() const { return has_more_; }

  Task<Result<std::vector<DirectoryEntry>>> read_page(Client& client) {
    QFS_CO_ASSIGN_OR_RETURN(
        DirectoryPage page,
        co_await client.read_directory(directory_id_, last_name_, include_attributes_));
    has_more_ = page.has_more && !page.entries.empty();
    if (has_more_) last_name_ = page.entries.back().name;
    co_return std::move(page.entries);
  }

 private:
  InodeId directory_id_;
  bool include_attributes_;
  bool has_more_ = true;
  std::string last_name_;
};

}  // namespace quorumfs
