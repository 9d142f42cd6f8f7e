# Overload gives unknown outcomes and starves clients (reduced, open)

**Found by** the history checker's overload scenarios, and by a model that read the project's records.

**Symptom.** When two nodes fail in an overload, writes get `outcome_unknown`, and clients have no acknowledged write for over 4 s.

## Causes that are fixed

Temporary logs showed each unanswered call's attempts, each sample of a write window, and each node's requests and longest iteration per 250 ms.

| What a write or its abort waited for | Fix | Cost |
|---|---|---|
| Each abort and each of its hedges was a log entry behind its own commit | It waits for that commit | |
| A commit that was repeated on a new leader got no abort. A slow abort started again after 1 s, and an answered one opened the circuit breaker | See [the circuit breaker](circuit-breaker-stays-open.md) | |
| The failed leader's queue, for up to half of the timeout. That left as little as 450 ms | A commit is refused when 0.8 s remain | Late commits are refused more often |
| The election: saturated voters wait 300 to 450 ms | 60 to 90 ms once the leader's connections have closed. A pause or power loss closes none | |
| The new leader refused repetitions and aborts after half of their timeout, and they queued again | They wait until their deadline | |
| Repeated creations had the same weight as those | They have their usual weight | |
| Backfill, from 4 s after the failure. A saturated leader stores few shards, so its pacer saw an idle node. Rebuilds then blocked its loop for 200 to 480 simulated ms, and it lost its term | A backlog of requests limits background work to 1 MiB/s | Slower backfill, [for at most 30 s in 2 min](backlog-delays-backfill.md) |
| The twelfth shard. Shards had an eighth of the requests' slice, but most of a commit's work runs outside that. A segment with three leaders had no quorum | Datagrams pass the streams. A larger share for shards was [undone](#regressions-of-these-fixes) | Large shards wait longer |
| A write held its partition's permit while it waited for storage. That counted as the partition's latency, and shrank the window to this one write | The latency counts from the commit | |

Simulated failovers with shared roles, seeds 1 to 4, killed and paused, with and without write leases. The changes are cumulative:

| Build | Runs of 16 with starvation | With unknown outcomes |
|---|---|---|
| An earlier build | 7 | Not recorded separately |
| Short election, reserve in the queue | 11, up to 6 s | 1 (39 writes) |
| The permit; repetitions wait | 11, up to 6 s | 3 (113 writes) |
| The pacer, the shards' share, the weights | 7, up to 5.5 s | 2 (2 writes) |
| Datagrams pass the streams | 1, for 4.1 s | 0 |

So the first two steps alone gained nothing here. They stay because they shorten waits that the traces showed; the last build was not run without them.

## Regressions of these fixes

Three leased cases newly failed on the default seed, and their assertions were first turned into known issues. A model's review rejected that. The assertions are restored.

**Goodput, and one late refusal, with shared roles.** Temporary switches undid one change at a time. These are writes/s at four times the sustained rate, with write leases; the limit is 1,350.

| Undone | Seed 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| Nothing | 1,484 | 1,404 | 1,401 | 1,101 |
| All but the short election | 1,454 | 1,498 | 1,220 | 1,621 |
| **The shards' share: an eighth of the elapsed time** | 1,889 | 1,697 | 1,753 | 2,002 |
| The datagrams' turns | 1,442 | 1,667 | 1,344 | 1,528 |
| The partition's permit | 1,432 | 1,328 | 1,297 | 1,192 |
| The lower weight of unused leases' releases | 1,484 | 1,404 | 1,401 | 1,101 |

The share is removed with its test. Without leases, the default seed's goodput rose from 1,370 to 1,986.
That alone made killed leaders worse. A trace showed why: the new leader's queue drained for 0.5 s, which ended the limit on backfill. It then received 2 MB of sources, stalled and lost its term.
The limit now lasts for 5 s after a backlog, which is longer than the 4 s until rebuilds start. These are runs with write leases and shared roles, of 14 seeds each:

| Shards' share | Limit after a backlog | Killed leader: unknown writes, starvation | Paused leader |
|---|---|---|---|
| An eighth of the time | 0.5 s | 0, 0 | 6, 1 |
| Removed | 0.5 s | 4, 3 | Not run |
| Removed | 2 s | 3, 1 | Not run |
| **Removed** | **5 s** | 1, 1 | 0, 1 |
| A sixteenth | 5 s | 0, 2; and one seed missed the goodput | Not run |

Wrong guess: that clients waited for connections to the new leader. Connecting to all voters during a search left 2 of 5 runs with unknown writes, against 3.

**Refusals at 90% of the capacity** then appeared with slow storage processors. The datagrams' turns delayed streams on every node, and streams carry small shards too.
Those turns now apply only after a backlog of requests. On 8 seeds, failing runs fell from 1 to 0, and the mean p99 from 0.54 to 0.46 s.
Without leases, 2 of 14 failovers with shared roles starve a client, for 4.0 and 4.4 s, against 1 before. Both have the default seed. The table above precedes this change.

The lower weight changed no run at all, because the workload closes its files explicitly. It had no test, and is removed too.

**Early refusals with slow disks** were an older bug that the changed timing exposed. A node counts as silent only if it is five times as late as its stripe's median.
With fewer than seven answers that median counted as 0, so a stripe with two late answers gave `unavailable` and opened the circuit breaker. The latest answer now replaces an unknown median.

## Lost terms

Leaders that lose their terms in a real overload are no regression. 18 nodes on 6 cores got 12,000 writes/s from 256 clients for 10 s, on a host with load averages of 120 to 210.
In 8 alternating runs each, 0.4.0 had 7 new terms in 3 runs, and this version 8 in 3 runs. They had 337 unknown writes in 2 runs, and 15 in 3 runs. Half of the runs of 0.4.0 used write leases.

## What remains

- **Nodes that lose a fifth of their processor time.** On 16 cores that ran nothing else, `db81cf3` passed all 12 runs of the four scenarios, but only 6 of 12 with `--steal-percent 20`.
  Five runs starved 1 to 3 clients for 4.0 to 5.9 s. Two runs of `overload_pause_2` had 746 and 11 unknown outcomes. No further fix was tried.
- **A saturated host.** Three runs of `overload_kill_2` on 12 shared cores, at load averages of 35 to 170, failed: with 101 and 241 unknown outcomes before, and 186 after the third step.
  The generator itself stalled for up to 1.3 s, which also explains writes over 2 s: their timers expire after 1.9 s.
- **Write leases with slow leaders.** A late append has only 0.9 s for its release, and the simulated new leader takes 100 to 180 ms per iteration and accepts one connection in each.
  No commit was shown to have caused this, although an earlier build had passed 24 runs and a later one failed 5 of 26. The probes of relays, which are that new, were about a third of such a leader's requests; removing them did not help.
- **3,000 clients** get no goodput from a capacity of 1,500 writes/s, because a timeout and the longest pause take 2 s together. A longer pause was not tried.

With all fixes, on the same 12 shared cores at load averages of 60 to 200, one run each, without the final verification:

| Scenario | Unknown outcomes, and other violations | With `--steal-percent 20` |
|---|---|---|
| `overload` | 409, with three elections in partitions and no failed node | 0; `deadline` |
| `overload_few_clients` | 10; `starvation` | 21, all excused |
| `overload_kill_2` | 9. A complete run at a low priority: 793; `starvation` | The generator's set-up was late |
| `overload_pause_2` | 419; `deadline`, `availability`, `starvation`. The host stalled, and the terms rose to 20 | 1; `starvation` |

Two later runs of the four scenarios used 16 CPUs of a virtual machine. Builds at idle priority shared those of the nodes.

| Seed | Steal time | Unknown outcomes of the generator | Starved clients | Longest write |
|---|---|---|---|---|
| 7101 | 31% | 198, of which 196 within 2 s of `overload_pause_2` | 3, for 4.9 to 8.5 s | 1.92 s |
| 7102 | 8% | 131, of which 129 within 2 s of `overload_pause_2` | 5, for up to 10.1 s | 1.93 s |

Four of those starvations were traced. In three, the client attempted at most two writes: its threads waited for lookups of 2 to 3 s, and for creations and renames of up to 8.5 s, which have the lowest weight.
In the fourth, a circuit breaker refused writes for 1 s after the pause, and the write window then refused three in a row. No fix was tried. A higher weight for the first lookup of a light client is left to try.

## Where the unknown writes lose their time

These runs had 6 cores, so they are harsher than the scenarios: 18 nodes shared 4 cores, and 256 clients offered 6,000 writes/s, about three times the capacity.
Two leaders were paused for 2.5 s, six times per run. Temporary logs showed each unknown call's attempts, each slow request and each long iteration.

| Step | Duration |
|---|---|
| The commit is at the old leader, in its socket, queue or log, when that is paused | Up to 0.9 s |
| The election | 0.2 to 0.6 s. A wasted term adds 0.3 s |
| A client without a connection to the successor opens one | Up to 0.4 s |
| The repetition waits for the successor's first entry, for its turn, and for its own entry | 0.4 to 1.3 s |

A commit starts with 0.9 to 1.9 s, so the sum exceeds it. The abort needs a log entry too, and cannot be faster.
The last step takes three to five iterations of the successor's loop. Each used 10 to 39 ms of processor time, but took 100 to 350 ms, because that thread got about a tenth of a core.

| Variant | Unknown writes of each run |
|---|---|
| Before | 1,040 |
| A: repetitions and aborts bypass the request queue | 521 |
| B: a time slice that is exceeded, as by a preemption, does not shorten the next ones | 62 and 467 for both queues; 773 for the request queue |
| A and B | 333, 511 |
| **S: [the new leader's scans take turns](new-leader-scans-delay-writes.md)** | 225 |
| S and B; S, A and B | 819; 1,032 |
| S, A and R: the successor refuses a repeated commit that has no stored result, without a log entry | 102, 4; and 141 with B |

Only R stands out from the noise. It was a prototype, and is not in the product, because it is wrong as it was measured: the refusal is definite only if no earlier attempt can still be applied.

- The client must state that all unanswered attempts were for earlier terms. A broken connection or a relay can leave one in flight in the same term.
- A node that has accepted an attempt can lose its term, win a later one, and append the attempt then. `MutationHandler` and `RaftReplica::propose` would have to compare the terms, on all nodes, so R needs a feature version.
- It must apply only to a saturated successor. Otherwise a late write fails in a plain failover.

Even the prototype left unknown writes in 14 of 18 rounds of pauses. B did not shorten creations either: their median was 1.4 to 3.0 s with it, and 1.6 to 2.6 s without. Nothing else was tried against starvation.

With S, the four scenarios ran on 16 CPUs that had no other work. The other 16 CPUs of the virtual machine were busy, and shared its disk. A third seed was not completed.

| Seed | Unknown writes of the generator, and of the recorders | Starvations | Longest write |
|---|---|---|---|
| 8101 | 209 and 3, all in `overload_kill_2` | 6 | 1.90 s |
| 8102 | 51 and 2 | 6, one of 5.8 s without a failed node | 1.90 s |

So other processes on the nodes' cores are not the only cause. These runs had no traces.

## Seeds and the commit weight

Any change of the code shifts the simulations' random stream, and so acts like another seed. Seeds 5 to 7, in 189 runs, broke these:

| Expectation | Runs |
|---|---|
| No error at 90% of the capacity | 4 of 27: 1 to 4 writes, and 397 with slow leaders. The build before these fixes fails 2 of those 4 |
| No error of a light client | 4 of 27 |
| No refusal before 1 s | 2 of 27 |
| Goodput; no refusal 2 s after the overload | 1 of 54 each |
| No unknown outcome in a failover | 2 of about 54, both with write leases, shared roles and a paused leader |
| No starvation in a failover | None |

Those runs had the larger share for shards, and were not all repeated without it.

**The commit weight 8 is no better than 4 or 16.** With write leases and slow leaders, on seeds 1 to 6, the weights 4, 8 and 16 left one write unknown in 1, 2 and 1 of 12 runs.
All four runs had seed 4. The earlier difference was therefore probably that of the seeds.

**Tests.** `BusyLeaderTest`, `OnlyALeaderWithClosedConnectionsIsReplacedBeforeTheLongTimeout`, `BacklogOfRequestsLowersTheFloorOnlyWhileClientsWrite`, `TimeoutsAheadOfTheTargetDelayNoLaterWrite`,
`NodesThatAreAboutAsLateAsTheFirstTwoAreNotUnavailable`, `PiecesStayShortForFiveSecondsAfterABacklog`, `OnlyAMutationNearItsDeadlineIsRepeatedWithPriority`
and `AbortsOfARunningCommitAddNoLogEntries`. `test_overload_run.py`, `FailoverTest`, `BottleneckTest` and `GoodputOf3000ClientsStaysAtTheCapacity` show what remains.

## The refusal by a successor was not completed

The prototype R was reviewed again for 0.7.0, and not rebuilt. It left unknown writes in 14 of 18 rounds, so it would not close the issue. And a gap in its fencing reports a write as failed that is then applied.
The fence would have to hold at the append, not at the arrival: an attempt waits in the request queue, for an earlier attempt, for locks, for a proposal slot and for a transfer, and each of those waits can span terms.
Nodes of 0.6.0 have no such fence during a rolling upgrade.
