# A new leader's scans delay the writes that its predecessor left undecided

**Found by** a model that profiled the failovers of [an overload](overload.md#where-the-unknown-writes-lose-their-time).

**Symptom.** Directly after an election, one iteration of the new leader's loop used 22 to 39 ms of processor time. On starved cores it took 160 to 350 ms, and the repeated commits waited for it.

**Cause.** A leader compares the fragments of each node that is unverified, as all are after a first start or a power loss. Each comparison listed 512 segments before it yielded, and so did the index of the gauges.
All of them ran in the same iteration, which therefore grew with the number of nodes. In a profile of such iterations with 18 nodes, these scans had about 40% of the samples.

**Fix.** The scans of a node take turns in a queue of their own, which runs for 1 ms per iteration on average.

**Rejected.** The request queue. A long scan would be a backlog there, which slows backfill and hands over groups.

**Result.** In four failovers, the iterations with over 21 ms of processor time had 104 samples instead of 346. The number of unknown writes varies too much between runs to show a change.

**Cost.** Concurrent scans take longer on a busy leader. One page of the gauges' index still takes several milliseconds.

**Test.** `ConcurrentScansDelayOtherWorkByOnePage`.
