#pragma once

#include "client/client.h"

namespace quorumfs {

// A restore or recovery can undo the earlier changes of an operation that has several, and leave
// the inodes in which it makes the later ones. Construct this before the first change.
class RollbackDetector {
 public:
  explicit RollbackDetector(Client& client)
      : client_(client), initial_map_(client.get_cluster_view().get_map()) {}

  // Errors: kAborted if any partition, or else that of `inode_id`, was restored or recovered since
  // the construction.
  Task<Result<void>> check_no_rollback(std::optional<InodeId> inode_id = std::nullopt) const;

 private:
  Client& client_;
  const std::shared_ptr<const proto::ClusterMap> initial_map_;
};

}  // namespace quorumfs
