# A slow sync of another group leaves writes unknown (reduced, open)

**Found by** `WriteBehindARunningSyncIsRefusedInsteadOfUnknown`, which began to fail with 2 unknown writes of 40. It tests [an earlier fix](slow-quorum-leaves-writes-unknown.md).

**Causes.** A trace of all leaders' indexes and of the map changes showed two.

1. All groups of a node share one journal, but a leader predicted commits from its own log only. While the followers synced an entry of the controller,
   the partition's leader predicted 1.15 s and accepted a write that needed 2.25 s. Any other partition has the same effect.
2. Since 274b366, `repair_reserve_permille` alternated between 0 and 1 every few seconds on 14 storage nodes, which made those entries.
   With even usage, a few missing bytes raise it to 1, and a decrease to 0 was exempt from the hysteresis.

**Fix.** Each node measures its journal's syncs. While they are slow, each Raft batch reports their duration and the rest of the running one, and a change is sent to the leaders at once.
A leader uses the later one of its own prediction, which also covers a slow network, and that for the fastest quorum of responsive voters.
The exemption from the hysteresis is removed, so a cluster of 14 nodes may keep a reserve of 0.1%.

**Counts.** A temporary copy of the test ran with the seeds 1 to 30, which makes 1,200 writes. A seed fails with any unknown write, or with fewer than 10 acknowledged ones.

| Version | Failed seeds | Unknown | Acknowledged |
|---|---|---|---|
| Before | 28 | 78 | 379 |
| Reports only during a sync | 27 | 58 | 397 |
| Reports also for 1 s after a sync | 20 | 25 | 381 |
| The same, and a sync that ends within 50 ms adds another | 6 | 2 | 387 |
| Hysteresis alone (leaders ignore the reports) | 27 | 37 | 471 |
| Reports and hysteresis | 0 | 0 | 544 |

The first version failed because the leader's own prediction expired during the other group's sync.
The second failed when a write arrived about 3 ms before some followers began their next sync, which its entry missed. The probable reason is the delay for lazy followers.

**What remains.** With the seeds 1 to 200, 1 of 8,000 writes was unknown (seed 107). It followed an entry of another partition at the end of the second slow sync, probably before all followers had measured that sync.
In both unknown writes of the fourth row, another leader had appended an entry 3 ms earlier, and no quorum had reported its sync yet.
A prediction cannot exclude that race. The fix was measured only in the simulation.

**Tests.** `WriteDuringASyncOfAnotherPartitionIsRefusedInsteadOfUnknown` passes with 30 of 30 seeds, and with 1 of 30 if leaders ignore the reports.
Also `SlowJournalTableTest` and `SmallChangesOfDebtNeedNoNewLimitsAtAReserveOfZero`.
