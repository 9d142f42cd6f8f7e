// The methods, limits and timing of write leases (docs/design/write-leases.md).
#pragma once

#include "common/time.h"
#include "proto/write_lease.pb.h"
#include "protocol/group_method.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

inline constexpr int kMaxLeasedSegmentCount = 4;
// The uncommitted writes of a lease. A fast writer does not reach it during a failover.
inline constexpr size_t kMaxLeasedWriteCount = 4096;
// A leader recalls a lease that has not been renewed for this long, and its holder stops using it.
inline constexpr Duration kWriteLeaseTimeout = 30s;
// A leader revokes a lease this long after its recall or its holder's latest request, but at most
// kMaxWriteLeaseRecallDuration after the recall. With one attempt of recovery, a holder then delays
// other clients by less than a second.
inline constexpr Duration kWriteLeaseRecallTimeout = 200ms;
inline constexpr Duration kMaxWriteLeaseRecallDuration = 3 * kWriteLeaseRecallTimeout;
// A file that turned out to be shared gets no lease for this long.
inline constexpr Duration kWriteLeaseBackoff = 2s;

inline constexpr GroupMethod<proto::CommitLeasedWritesRequest, proto::CommitLeasedWritesResponse>
    kCommitLeasedWrites{
        {430, "commit_leased_writes", Access::kClient, Queueing::kAfterReading, kCommitWeight},
        Routing::kLeader};
// Like kCommitLeasedWrites, with `ends_lease`.
inline constexpr GroupMethod<proto::CommitLeasedWritesRequest, proto::CommitLeasedWritesResponse>
    kReleaseWriteLease{
        {433, "release_write_lease", Access::kClient, Queueing::kAfterReading, kSettlementWeight},
        Routing::kLeader};
// The same for a holder that cannot reach the leader. Most are duplicates if that is only busy.
inline constexpr GroupMethod<proto::CommitLeasedWritesRequest, proto::CommitLeasedWritesResponse>
    kForwardLeaseRelease{
        {436, "forward_lease_release", Access::kClient, Queueing::kAfterReading, kCommitWeight},
        Routing::kForwardedToLeader};
inline constexpr GroupMethod<proto::SettleWriteLeasesRequest, proto::Empty> kSettleWriteLeases{
    {431, "settle_write_leases", Access::kClient}, Routing::kLeader};
// A notification from the leader to the holder.
inline constexpr Method<proto::WriteLeaseId, proto::Empty> kRecallWriteLease{
    432, "recall_write_lease", Access::kNode};

}  // namespace quorumfs
