#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "io/disk/disk.h"
#include "io/runtime/runtime.h"
#include "proto/node.pb.h"

namespace quorumfs {

inline constexpr const char* kIdentityPath = "identity";

struct NodeDisk {
  // Null if the directory could not be opened.
  Disk* disk = nullptr;
  // The configured directory.
  std::string name = "disk";
  Result<void> open_result;
  bool is_mount_point = false;
  // The directory is storage.fast_directory.
  bool is_fast = false;
};

struct NodeIdentity {
  NodeId node_id = 0;
  // The disks that work. The first holds the Raft state and the cached cluster map.
  std::vector<Disk*> disks;
  // The contents of the identity file of each of `disks`, without the replaced disks. Until these
  // are stored, each start has `has_replaced_disk`.
  std::vector<proto::DiskIdentity> disk_identities;
  // A disk of an earlier run was replaced, or is no longer configured.
  bool has_replaced_disk = false;
  // None of `disks` holds Raft state, but a disk that was left out may.
  bool may_lack_replica_disk = false;
};

// Returns the error that establish_identity() would have before its first write. Changes nothing.
Result<void> check_identity(const std::vector<NodeDisk>& disks, const std::string& cluster_name);

// Reads the node's id from the file "identity" of its disks, and writes that file to each. If all
// are empty the node is new and gets a random id. A disk that fails, or an empty directory that was
// a mount point, is left out, as long as another has the identity. Raft state on any disk but the
// first is renamed, so that it is never used again. Blocks.
// Errors: kInvalidArgument (a disk of another cluster or node); kUnsupportedVersion; kCorruption;
// kIoError.
Result<NodeIdentity> establish_identity(Runtime& runtime, const std::vector<NodeDisk>& disks,
                                        const std::string& cluster_name);

}  // namespace quorumfs
