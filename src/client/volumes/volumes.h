// The operations on volumes, for the command line and the libraries. `path` names a volume's root.
// Errors of each: kNotSupported before the upgrade is finalized; kInvalidArgument if `path` is not
// a volume; for a change, kUnauthenticated unless the client has the node key.
#pragma once

#include <map>

#include "client/tree/tree_walk.h"
#include "protocol/volume_methods.h"

namespace quorumfs {

struct VolumeDescription {
  // Empty if the root has no entry, which `fsck` reports.
  std::string path;
  proto::VolumeRecord record;
};

// Without nested volumes.
struct VolumeUsage {
  VolumeId volume_id = kRootVolumeId;
  UsageCounters total;
  // File data that only snapshots have. It is not part of `total`.
  uint64_t preserved_bytes = 0;
  // Only if requested.
  std::map<uint32_t, UsageCounters> by_uid;
};

Task<Result<VolumeId>> resolve_volume(Client& client, std::string path);

// Errors: kAlreadyExists; kNoSpace beyond kMaxVolumeCount.
Task<Result<void>> create_volume(Client& client, std::string path, InodeTemplate root);
// Sorted by path.
Task<Result<std::vector<VolumeDescription>>> list_volumes(Client& client);
// Includes every change that was acknowledged before the call.
// Errors: kBusy while the inodes from before the upgrade are being counted.
Task<Result<VolumeUsage>> get_volume_usage(Client& client, std::string path, bool includes_users);
// An absent limit is unchanged, and kNoQuotaLimit removes it. Without `uid`, the limits are those
// of the whole volume. Errors: kNoSpace beyond kMaxQuotaCount.
Task<Result<void>> set_volume_limits(Client& client, std::string path, std::optional<uint32_t> uid,
                                     std::optional<uint64_t> byte_limit,
                                     std::optional<uint64_t> inode_limit);
// With `walk`, it removes the contents first.
// Errors: kNotEmpty; kBusy for the root volume, snapshots, nested volumes or an unfinished
// conversion.
Task<Result<void>> delete_volume(Client& client, std::string path, TreeWalk* walk);

}  // namespace quorumfs
