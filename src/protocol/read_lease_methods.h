// The methods and timing of read leases (docs/design/read-leases.md).
#pragma once

#include "common/time.h"
#include "proto/read_lease.pb.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

// A client leaves this fraction of a lease unused. It covers clock rate drift.
inline constexpr int kLeaseMarginDivisor = 10;
// A directory gets no lease for this long after a conflict.
inline constexpr Duration kReadLeaseBackoff = 1s;
// As ReadLeaseRequest::released_count, it ends the session.
inline constexpr uint64_t kAllRecalls = UINT64_MAX;

// Renews and grants nothing.
inline constexpr GroupMethod<proto::ReadLeaseRequest, proto::Empty> kReleaseReadLeases{
    {440, "release_read_leases", Access::kClient, Queueing::kAfterReading, kCommitWeight},
    Routing::kLeader};
// A notification from the leader to a holder.
inline constexpr Method<proto::ReadLeaseStatus, proto::Empty> kRecallReadLeases{
    441, "recall_read_leases", Access::kNode};

}  // namespace quorumfs
