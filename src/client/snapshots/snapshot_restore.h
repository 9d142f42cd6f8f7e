#pragma once

#include "client/tree/tree_walk.h"

namespace quorumfs {

struct RestoreRequest {
  // From the volume's root. No symlink is followed.
  std::string source_path;
  std::string destination_path;
  // The destination may be an unfinished restore. Its files of equal size and mtime are kept.
  bool is_resumed = false;
};

// Copies a file or a tree of the snapshot `name` to new inodes, and holds the snapshot until
// the copy is complete.
// Errors below the root entry go to `walk`. Errors: kNotFound, kAlreadyExists.
Task<Result<void>> restore_from_snapshot(Client& client, TreeWalk& walk, VolumeId volume_id,
                                         std::string name, RestoreRequest request);

}  // namespace quorumfs
