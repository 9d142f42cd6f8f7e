// The methods and timing of sessions (docs/design/sessions.md).
#pragma once

#include "common/time.h"
#include "proto/client_session.pb.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

// Of a client without locks.
inline constexpr Duration kSessionRenewalInterval = 5s;
inline constexpr Duration kSessionPollDuration = 250ms;

// Of a partition that sets `allows_direct_heartbeats`. They then send up to 1,700 per second.
inline constexpr size_t kMaxDirectWatcherCount = 128;

// A client leaves this fraction of a lease unused. It covers clock rate drift.
inline constexpr int kLeaseMarginDivisor = 10;
// A directory gets no lease for this long after a conflict.
inline constexpr Duration kReadLeaseBackoff = 1s;
// As ReadLeaseRequest::released_count, it also releases all future leases.
inline constexpr uint64_t kAllRecalls = UINT64_MAX;

inline constexpr GroupMethod<proto::UpdateSessionRequest, proto::UpdateSessionResponse>
    kUpdateSession{{445, "update_session", Access::kClient, Queueing::kAfterReading, kCommitWeight},
                   Routing::kLeaderEvenIfSuspended};
inline constexpr Method<proto::RenewSessionsRequest, proto::RenewSessionsResponse> kRenewSessions{
    440, "renew_sessions", Access::kClient, Queueing::kAfterReading, kCommitWeight};
// A notification from the leader to a client.
inline constexpr Method<proto::SessionStatus, proto::Empty> kNotifySession{446, "notify_session",
                                                                           Access::kNode};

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
