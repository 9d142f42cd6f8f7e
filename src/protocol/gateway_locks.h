// The locks of an NFS gateway outlast its failure, until their workstations have reclaimed them at
// the next gateway. That one has the same device number.
#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorumfs {

// The FileLock.process_id of such a lock is this flag, which no process has, and the minor number.
inline constexpr uint32_t kGatewayProcessFlag = 1U << 31;
// Replaces kGatewayProcessFlag in a release for an NFS server that has ended. The other bits are
// then its process id. From version 3, the locks pass to a holder that never renews them, and get
// this flag too. Their gateway, or the next one, can take them at once.
inline constexpr uint32_t kAbandonedLockFlag = 1U << 30;
// Covers the start of the next gateway, and its grace period of 90 s.
inline constexpr Duration kGatewayLockTimeout = 3min;
// After this silence of a gateway, the next one can take its locks. Part of the replicated logic.
inline constexpr Duration kGatewayFailureTimeout = 11s;

}  // namespace quorumfs
