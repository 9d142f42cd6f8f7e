# Route checks keep overloaded leaders overloaded

**Symptom.** In a simulation with 480 clients and slow metadata processors, a ramp to twice the capacity ended with 0 to 5 acknowledged writes/s. That was after the load had fallen to half of the capacity. With 160 clients the cluster recovered.

**Cause.** A client whose call is unanswered for 300 ms probes its route to the leader, directly and through up to four followers. It repeated that every 100 to 500 ms,
and these probes bypass the admission queue. The nodes received 10 to 20 of them per commit, which kept every call late.

**Fix.** The interval between checks is 20 times the duration of the last one, up to 3 s. A check of a healthy leader takes a few milliseconds, so its interval is unchanged.
A client that uses a relay now returns to the direct route within about 2 s instead of 0.2 s.

Each row is one run of that ramp, with 850 writes/s as the capacity.

| Variant | Writes/s at twice the capacity | 2 to 4 s after the fall | Unknown outcomes |
|---|---|---|---|
| Before | 2 | 5 | 82 |
| No check while the leader's connection has any response | 11 | 4 | 80 |
| **The longer interval** | 226 | 418 | 0 |
| The same, up to 10 s | 264 | 448 | 0 |

On top of a longer interval, these gained nothing: probes that are spaced by the last round trip, a longer delay after `overloaded`, fewer generation queries, and the write window's backoff for commits.

**A second cause.** After a step of new clients to three times the capacity, 6 of 20 seeds still had errors 15 s after the load fell, and one had 2 writes/s.
Creations and segment openings wait for seconds in the queue, and each of them started checks. Such calls now start one only after half of their time beyond 2 s, up to 4 s.
The price: a creation by a client that is cut off from only the leader takes 4 s, unless a write has found the relay already.

| Variant, on the worst seed | Writes/s from 12 to 16 s after the fall, of 250 |
|---|---|
| The first fix alone | 1 |
| Exponential backoff after unanswered checks | 1 |
| A longer delay after `overloaded` | 2 |
| Later hedges of segment openings | 2 |
| **Later checks for long calls** | 255 |

**Open.** The goodput in the ramp's overload is only a quarter of the capacity. If a leader is also killed, 23 writes are unknown. The probable cause is that all clients connect to its successor at once.

**Test.** `OverloadedLeadersRecoverOnceTheLoadFalls`.

## The same probes prevented all commits during the overload

With 480 new clients at twice the capacity of 850 writes/s, the simulation reached no commit at all, and stayed there. Per second, the nodes then got 1,200 route probes and 4,200 queries of refused writes, each hedged to five members.
The table has the writes/s from second 24 to 30, and the unknown outcomes of all 30 s, for one seed.

| Variant | Twice the capacity | Four times |
|---|---|---|
| Before | 0, 342 unknown | |
| No probes at all, as an upper bound | 486, 0 | |
| No probes and no search for a successor | 554, 0 | |
| A slow probe postpones the probes of all groups of its client (dropped) | 2, over 40 | |
| No check shortly after a response, and at least 170 ms between forced hedges | 21, 124 | |
| Also checks 1.5 s later while commits take over 200 ms | 422, 4 | |
| Also no comparisons then | 494, 0 | 7, 101 |
| No hedges of short calls then, instead of the 170 ms | 468, 0 | 286, 0 |

The product hedges short calls until five members have been silent, so that one paused follower cannot hide a `file_gone`.
The price is that a client that is cut off from only the leader of a busy cluster can have unknown writes before it finds a relay.
The goal of 90% is missed. Each of the 1,920 windows sends at least one commit, so the leaders still read and refuse about 40% of them, and answer a query for each refusal.
