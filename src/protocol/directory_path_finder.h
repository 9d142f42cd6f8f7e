#pragma once

#include <map>
#include <string>

#include "protocol/routing/group_client.h"

namespace quorumfs {

// Finds the paths of directories from their inode ids. Inodes store no names, so it lists each
// ancestor once. Later calls verify a remembered name with one lookup.
class DirectoryPathFinder {
 public:
  explicit DirectoryPathFinder(GroupClient& group_client) : group_client_(group_client) {}

  // Returns the paths in the order of `directory_ids`. A removed directory has an empty path.
  // Calls must not overlap. Errors: kUnavailable, kOverloaded.
  Task<Result<std::vector<std::string>>> find_paths(std::vector<InodeId> directory_ids);

 private:
  struct Entry {
    InodeId parent_id = 0;
    std::string name;
    // The `call_index_` at which the entry was last seen.
    uint64_t call_index = 0;
  };

  // Errors: kNotFound if a directory was removed or moved meanwhile.
  Task<Result<std::string>> find_path(InodeId directory_id);
  Task<Result<void>> refresh_entry(InodeId directory_id);
  template <typename Request, typename Response>
  Task<Result<Response>> send_query(InodeId inode_id, GroupMethod<Request, Response> method,
                                    Request request);

  GroupClient& group_client_;
  // Has the requested directories and their ancestors.
  std::map<InodeId, Entry> entries_;
  uint64_t call_index_ = 0;
};

}  // namespace quorumfs
