#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/ids.h"
#include "common/time.h"
#include "proto/partition.pb.h"

namespace quorumfs {

// The directory leases that one leader has granted, in memory only. A client counts its lease from
// before its request, and a leader grants it only after a read barrier. So every lease of an
// earlier leader ends within one lease duration of this table's creation.
class LeaseTable {
 public:
  using StepList = google::protobuf::RepeatedPtrField<proto::TransactionStep>;

  LeaseTable(Duration lease_duration, TimePoint now);

  // Returns the duration to tell the client, which is 0 if no lease was granted.
  Duration grant_lease(InodeId directory_id, uint64_t client_id, TimePoint now);
  // Returns when the leases have ended on the directories that `steps` change. Those of `client_id`
  // count only on a directory that another client has used recently: a kernel keeps a leased entry
  // until its own change returns, and the other client could see that change first.
  TimePoint get_expiry_time(const StepList& steps, uint64_t client_id, TimePoint now) const;

 private:
  struct Holders {
    uint64_t latest_client_id = 0;
    TimePoint latest_expiry_time;
    // Of all clients but the latest.
    TimePoint other_expiry_time;
  };
  using HolderMap = absl::flat_hash_map<InodeId, Holders>;

  Duration lease_duration_;
  // `lease_duration_` with a margin for clock rate drift.
  Duration holding_duration_;
  TimePoint inherited_expiry_time_;
  // Grants go to the current map. The previous one is dropped once none of its grants is recent.
  HolderMap current_holders_;
  HolderMap previous_holders_;
  TimePoint rotation_time_;
};

}  // namespace quorumfs
