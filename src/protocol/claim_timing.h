// The timing of claims on open files. Lateness can cost a reader its file, but no wrong answer.
#pragma once

#include "common/time.h"

namespace quorumfs {

// A client reports its opens and closes this often, except files that are open for less than this.
inline constexpr Duration kClaimInterval = 1s;
// After a network outage, a request waits up to 1.6 s for TCP's next retransmission or the next
// connection attempt. The rest covers a failover.
inline constexpr Duration kClaimReconnectionMargin = 3s;
// How long a deleted file waits for a first claim: two intervals, and an outage of 3 s.
inline constexpr Duration kUnclaimedFileRetention =
    2 * kClaimInterval + 3s + kClaimReconnectionMargin;
// A leader releases the claims of a client that it has not heard from for this long.
inline constexpr Duration kClaimTimeout = 90s + kClaimReconnectionMargin;

}  // namespace quorumfs
