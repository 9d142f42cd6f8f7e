#pragma once

#include <map>

#include "client/client.h"
#include "proto/volume.pb.h"

namespace quorumfs {

// The figures of statfs that depend on the volume.
class VolumeStatusCache {
 public:
  // Returns `cluster_usage` as the volume of `inode_id` limits it, with the inode counts. While a
  // partition does not answer, it uses the last answer for that inode, if there is one.
  Task<FileSystemUsage> apply_volume_limits(Client& client, InodeId inode_id,
                                            FileSystemUsage cluster_usage);

 private:
  struct CachedStatus {
    proto::VolumeStatusList list;
    TimePoint expiry_time;
  };

  std::map<InodeId, CachedStatus> statuses_;
};

}  // namespace quorumfs
