// The methods and timing of file watches (docs/design/file-watches.md).
#pragma once

#include "common/time.h"
#include "proto/file_watch.pb.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

// A client whose session was lost without a notification notices that within this time.
inline constexpr Duration kWatchRenewalInterval = 5s;
inline constexpr Duration kWatchPollDuration = 250ms;

inline constexpr GroupMethod<proto::UpdateWatchesRequest, proto::UpdateWatchesResponse>
    kUpdateWatches{{445, "update_watches", Access::kClient, Queueing::kAfterReading, kCommitWeight},
                   Routing::kLeaderEvenIfSuspended};
// A notification from the leader to a client.
inline constexpr Method<proto::WatchNotification, proto::Empty> kNotifyWatcher{
    446, "notify_watcher", Access::kNode};

inline FileHandle decode_watched_file(const proto::WatchedFile& file) {
  return {file.inode_id(), file.generation()};
}

inline proto::WatchedFile encode_watched_file(FileHandle handle) {
  proto::WatchedFile file;
  file.set_inode_id(handle.inode_id);
  file.set_generation(handle.generation);
  return file;
}

}  // namespace quorumfs
