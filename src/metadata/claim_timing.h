// The timing of claims on open files. Lateness can cost a reader its file, but no wrong answer.
#pragma once

#include "common/time.h"

namespace quorumfs {

// A client reports its opens and closes this often, except files that are open for less than this.
inline constexpr Duration kClaimInterval = 1s;
// How long a deleted file waits for a first claim: two intervals, a failover and a margin.
inline constexpr Duration kUnclaimedFileRetention = 5s;
inline constexpr Duration kClaimRenewalInterval = 30s;
// A leader releases the claims of a client that it has not heard from for this long.
inline constexpr Duration kClaimTimeout = 3 * kClaimRenewalInterval;

}  // namespace quorumfs
