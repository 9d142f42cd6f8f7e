# Overload gives unknown outcomes and starves clients (reduced, open)

**Found by** the history checker's overload scenarios, and by a model that read the project's records.

**Symptom.** When two nodes fail in an overload, writes get `outcome_unknown`, and clients have no acknowledged write for over 4 s.

## Causes that are fixed

Temporary logs showed each unanswered call's attempts, each sample of a write window, and each node's requests and longest iteration per 250 ms.

| What a write or its abort waited for | Fix | Cost |
|---|---|---|
| Each abort and each of its hedges was a log entry behind its own commit | It waits for that commit | |
| A commit that was repeated on a new leader got no abort. A slow abort started again after 1 s, and an answered one opened the circuit breaker | See [the circuit breaker](bug-circuit-breaker-stays-open.md) | |
| The failed leader's queue, for up to half of the timeout. That left as little as 450 ms | A commit is refused when 0.8 s remain | Late commits are refused more often |
| The election: saturated voters wait 300 to 450 ms | 60 to 90 ms once the leader's connections have closed. A pause or power loss closes none | |
| The new leader refused repetitions and aborts after half of their timeout, and they queued again | They wait until their deadline | |
| Repeated creations and the releases of closed files had the same weight as those | They have their usual weights | |
| Backfill, from 4 s after the failure. A saturated leader stores few shards, so its pacer saw an idle node. Rebuilds then blocked its loop for 200 to 480 simulated ms, and it lost its term | A backlog of requests limits background work to 1 MiB/s | Backfill to such a node is slower until it becomes urgent |
| The twelfth shard. Shards had an eighth of the requests' slice, but most of a commit's work runs outside that. A segment with three leaders had no quorum | An eighth of the elapsed time; datagrams pass the streams | Fewer commits per leader with shared roles |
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

## What remains

- **Real clusters were not measured on an idle host.** Three runs of `overload_kill_2` on 12 shared cores, at load averages of 35 to 170, failed: with 101 and 241 unknown outcomes before, and 186 after the third step.
  The generator itself stalled for up to 1.3 s, which also explains writes over 2 s: their timers expire after 1.9 s.
- **Write leases with slow leaders.** A late append has only 0.9 s for its release, and the simulated new leader takes 100 to 180 ms per iteration and accepts one connection in each.
  No commit was shown to have caused this, although an earlier build had passed 24 runs and a later one failed 5 of 26. The probes of relays, which are that new, were about a third of such a leader's requests; removing them did not help.
- **Goodput with shared roles** fell below 90% of the sustained rate in 1 of 7 runs before (88%), and in 2 of 14 after (70 and 73%, both with write leases).
  Those two seeds had passed, so this is probably a cost of the shards' share or of the datagrams' turns. It was not isolated.
- **3,000 clients** get no goodput from a capacity of 1,500 writes/s, because a timeout and the longest pause take 2 s together. A longer pause was not tried.

With all fixes, on the same 12 shared cores at load averages of 60 to 200, one run each, without the final verification:

| Scenario | Unknown outcomes, and other violations | With `--steal-percent 20` |
|---|---|---|
| `overload` | 409, with three elections in partitions and no failed node | 0; `deadline` |
| `overload_few_clients` | 10; `starvation` | 21, all excused |
| `overload_kill_2` | 9. A complete run at a low priority: 793; `starvation` | The generator's set-up was late |
| `overload_pause_2` | 419; `deadline`, `availability`, `starvation`. The host stalled, and the terms rose to 20 | 1; `starvation` |

## Seeds and the commit weight

Any change of the code shifts the simulations' random stream, and so acts like another seed. An expectation is a known issue only on the hardware where it has failed, and keeps its limit.
Seeds 5 to 7, in 189 runs, broke these:

| Expectation | Runs |
|---|---|
| No error at 90% of the capacity | 4 of 27: 1 to 4 writes, and 397 with slow leaders. The build before these fixes fails 2 of those 4 |
| No error of a light client | 4 of 27 |
| No refusal before 1 s | 2 of 27 |
| Goodput; no refusal 2 s after the overload | 1 of 54 each |
| No unknown outcome in a failover | 2 of about 54, both with write leases, shared roles and a paused leader |
| No starvation in a failover | None |

Since these fixes, the default seed with write leases also misses the goodput and has one late refusal with shared roles, and has early refusals with slow disks.

**The commit weight 8 is no better than 4 or 16.** With write leases and slow leaders, on seeds 1 to 6, the weights 4, 8 and 16 left one write unknown in 1, 2 and 1 of 12 runs.
All four runs had seed 4. The earlier difference was therefore probably that of the seeds.

**Tests.** `BusyLeaderTest`, `OnlyALeaderWithClosedConnectionsIsReplacedBeforeTheLongTimeout`, `BacklogOfRequestsLowersTheFloorOnlyWhileClientsWrite`, `TimeoutsAheadOfTheTargetDelayNoLaterWrite`
and `AbortsOfARunningCommitAddNoLogEntries`. `test_overload_run.py`, `FailoverTest`, `BottleneckTest` and `GoodputOf3000ClientsStaysAtTheCapacity` show what remains.
