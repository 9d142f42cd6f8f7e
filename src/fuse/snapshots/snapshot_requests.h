// The read-only `.snapshots` directories of a mount.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// Answers a lookup of kSnapshotDirectoryName in a live directory that has no such entry.
// Errors: kNotFound if its volume has no snapshots.
KernelRequest::Handler reply_with_snapshot_directory(KernelRequest& request, fuse_ino_t parent_id);

// The handlers for snapshot nodes. Those of all mutations are null.
const fuse_lowlevel_ops& get_snapshot_operations();

// Returns handlers that pass a request to MountContext::live_operations only if it names no
// snapshot node.
fuse_lowlevel_ops make_routing_operations(const fuse_lowlevel_ops& live_operations);

}  // namespace quorumfs
