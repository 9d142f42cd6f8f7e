#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/ids.h"
#include "common/mutex.h"
#include "common/time.h"
#include "proto/client_session.pb.h"

namespace quorumfs {

// The registered sessions of all partitions that a node leads, so that one request renews them
// without involving any partition. Thread-safe.
class SessionRegistry {
 public:
  // Replaces an earlier record. The session's notifications go to `connection_id`.
  void add_session(uint64_t client_id, PartitionId partition_id, uint64_t registration_id,
                   uint64_t connection_id);
  // A leader whose disk hangs cannot remove its sessions, so they are valid only until
  // `expiry_time`.
  void confirm_leadership(PartitionId partition_id, TimePoint expiry_time);
  void remove_session(uint64_t client_id, PartitionId partition_id);
  // Returns a time in the past if no request has renewed the session.
  TimePoint get_renewal_time(uint64_t client_id, PartitionId partition_id) const;
  proto::RenewSessionsResponse renew_sessions(const proto::RenewSessionsRequest& request,
                                              uint64_t connection_id, TimePoint now);

 private:
  struct Registration {
    uint64_t registration_id = 0;
    uint64_t connection_id = 0;
    TimePoint renewal_time;
  };

  mutable Mutex mutex_;
  // By client id and partition.
  absl::flat_hash_map<std::pair<uint64_t, PartitionId>, Registration> registrations_
      ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<PartitionId, TimePoint> leadership_expiry_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorumfs
