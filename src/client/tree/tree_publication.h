// Publishes and deletes immutable trees. Each function can be repeated after an interruption.
#pragma once

#include "client/tree/tree_walk.h"

namespace quorumfs {

struct PublicationOptions {
  // Only checks the tree.
  bool is_dry_run = false;
  // Accepts files with a link outside the tree, which becomes read-only too.
  bool allows_shared_links = false;
};

struct PublicationReport {
  uint64_t directory_count = 0;
  // All other inodes.
  uint64_t file_count = 0;
  uint64_t byte_count = 0;
};

// Errors: kNotDirectory; kBusy (it is or contains a volume's root); kTooManyLinks; kNotSupported.
Task<Result<PublicationReport>> publish_tree(Client& client, TreeWalk& walk, std::string path,
                                             PublicationOptions options = {});

// Renames the tree to .unpublishing-INODE, and removes it.
// Errors: kInvalidArgument (it is not published); kNotPermitted (its parent is published).
Task<Result<void>> unpublish_tree(Client& client, TreeWalk& walk, std::string path);

}  // namespace quorumfs
