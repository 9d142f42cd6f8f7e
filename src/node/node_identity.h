#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace quorumfs {

inline constexpr const char* kIdentityPath = "identity";

struct NodeDisk {
  // Null if the directory could not be opened.
  Disk* disk = nullptr;
  // For messages.
  std::string name = "disk";
  Result<void> open_result;
};

struct NodeIdentity {
  NodeId node_id = 0;
  // The disks that work. The first holds the Raft state and the cached cluster map.
  std::vector<Disk*> disks;
};

// Reads the node's id from the file "identity" of its disks, and writes that file to empty ones. If
// all are empty the node is new and gets a random id. A disk that fails is left out, as long as
// another has the identity. Blocks.
// Errors: kInvalidArgument (a disk of another cluster or node); kUnsupportedVersion; kCorruption;
// kIoError.
Result<NodeIdentity> establish_identity(Runtime& runtime, const std::vector<NodeDisk>& disks,
                                        const std::string& cluster_name);

}  // namespace quorumfs
