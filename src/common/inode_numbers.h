// The numbers by which a mount identifies the generations of inodes. See
// docs/design/kernel-caches.md.
#pragma once

#include "common/ids.h"

namespace quorumfs {

// No generation has a node id in [kFirstTemporaryNodeId, kFirstTemporaryNodeId + 3 * 2^58).
inline constexpr uint64_t kFirstTemporaryNodeId = uint64_t{7} << 60;

// A handle of name_to_handle_at(2) holds a node id and 32 bits of the generation. A persistent node
// id is the same on every mount. Returns 0 if the inode's id is too large for one.
uint64_t make_persistent_node_id(FileHandle handle);
// Returns 0 unless `node_id` is persistent.
InodeId get_persistent_inode_id(uint64_t node_id);
// Returns st_ino: the inode's id for the first generation, and the node id for later ones.
uint64_t make_inode_number(FileHandle handle);
// The inverse of make_inode_number(). A number of a snapshot is unchanged.
InodeId parse_inode_number(uint64_t inode_number);

}  // namespace quorumfs
