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
  void add_session(uint64_t client_id, PartitionId partition_id, uint64_t registration_id);
  void remove_session(uint64_t client_id, PartitionId partition_id);
  // Returns a time in the past if no request has renewed the session.
  TimePoint get_renewal_time(uint64_t client_id, PartitionId partition_id) const;
  proto::RenewSessionsResponse renew_sessions(const proto::RenewSessionsRequest& request,
                                              TimePoint now);

 private:
  struct Registration {
    uint64_t registration_id = 0;
    TimePoint renewal_time;
  };

  mutable Mutex mutex_;
  // By client id and partition.
  absl::flat_hash_map<std::pair<uint64_t, PartitionId>, Registration> registrations_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorumfs
