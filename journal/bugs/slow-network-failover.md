# A failover on a slow network exceeded the commit reserve

**Found by** a model reviewing the timeouts. It was the known issue `slow-network-failover`.

**Symptom.** With round trips of 40 ms and four failed voters, a write after the failure took 900 ms or more in 2 of 4,000 seeds, and 800 ms or more in 25. A commit that is sent late then has an unknown outcome.

**Cause.** The three slow seeds that were traced each had a split vote. On such a network, a takeover is due at about the time of the election timeout.
A voter granted a pre-vote, completed its own takeover 40 ms later, and campaigned in the same term. With five voters left, neither candidate could win.

**Fix.** Granting a pre-vote ends the voter's takeover, as supporting another takeover does.

| 3,000 seeds | Mean | 800 ms or more | 900 ms or more |
|---|---|---|---|
| Before | 429 ms | 19 | 2 |
| After | 421 ms | 0 | 0 |

**Wrong guess.** That voters time out before the responses of a slow network arrive. Adding two round trips to their timers left the slowest of 1,000 seeds at 859 ms, against 855.

**Cost.** If the sender of the pre-vote cannot win, the takeover starts again from its first ping. That happens at most once per election timeout.

**Tests.** `VoterThatGrantsAPreVoteAbandonsItsTakeover` fails without the fix. `FailoverOnASlowNetworkEndsWithinTheCommitReserve` now permits no late failover, instead of 4 of 200.
