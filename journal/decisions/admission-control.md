# Replacing the overload heuristics

## Cause

The simulator had no cost for processor time, links or disk queues, and the poller that ranked connections did not run in it. With those
costs, 0.3.0 failed there as it did on machines: refusals after 0.15 to 0.25 s, 258 to 1,162 unknown outcomes per run, and 538 writes/s on disks
that sustain 1,900.

Most of the excess load was the clients' own. A slow commit was hedged on followers, which forwarded it to the same slow leader.

## What replaced what

| Removed | Replacement |
|---|---|
| Input classes, deferred requests, shares per iteration | `AdmissionQueue` |
| Saturation marks in responses, three congestion windows, the peak latency | `WriteWindow` |
| Hedged commits, forwarded proposals, the retry budget | `LeaderCall` and `LeaderLocator` |
| A standby segment at the first write; segments dropped when idle | A lazy standby; held segments and connections |

The chunk writer's own control, the throttle of removals and backfill's write admission remain.

## Tried and dropped

| Variant | Result |
|---|---|
| One window for the whole write | Shards were stored for commits that were then late |
| A rate with exponential decay | Acknowledgements arrive in batches, which inflated it |
| Round robin over connections, without methods | 1,136 unknown outcomes: commits waited behind creations |
| Commits that bypass the queue | 1,893 unknown outcomes |
| A slow-node threshold of at most 400 ms | Segments were replaced constantly; 793 unknown outcomes |
| Opening a segment at a leader that the client knows | Short-lived clients used little but partition 0 and that of their file |
| No saturation rule in Raft | Elections under load |
| Nodes count as slow when a write times out on them | No less starvation in one run of the checker |
| A generation query after every refusal | The queries became the load |
| A target latency of 350 ms for commits | 4,576 unknown outcomes on 30 machines when a leader was paused |

## Against 0.3.0 on 30 storage machines

One run each, with all clients starting at once. The two versions ran on different sets of machines. Cells are acknowledged writes/s.

| Clients | Offered | 0.3.0 | `efe7bb0` |
|---|---|---|---|
| 160 | 7,500 | 7,338, 539 refused | 7,296, none refused |
| 160 | 22,000 | 19,437, 10,237 refused | 21,222, 25 refused |
| 480 | 7,500 | 6,754, 4,038 refused | 7,218, none refused |
| 480 | 15,000 | 10,928 | 13,554 |
| 480 | 30,000 | 13,761 | 23,719 |
| 480 | 60,000 | 14,852 | 29,585 |

A third of the target for commits (`a9744dd`) ended the simulator's unknown outcomes at a failover, and reduced those on machines to between 7 and
1,066. It costs goodput in a deep overload: 25,355 instead of 29,585 writes/s in the last row. Commits of large writes had to be exempt, because on a
slow client link they wait behind the shards, and the window then took that for the leader's queue.

0.3.0 had one run with a slow node on these machines: p99 rose from 66 to 84 ms at 7,500 writes/s.

## With write leases

A refusal is free only for a write that recovery cannot commit. Every leased stripe that times out needs its leader within 0.9 s, so an overload of
the storage nodes becomes one of the leaders. A temporary log of each method's count, queueing time and handling time on the leaders found the following.
The figures are single runs of the checker's `overload` scenarios, on a host with load averages of 40 to 150, and vary severalfold.

| Observation | Change | Effect |
|---|---|---|
| Releases waited 1 s behind renewals. Claims timed out after 0.5 s and were repeated: a quarter of all requests | A method of their own; a long timeout | From 1,000-1,600 unknown outcomes to 30-240 |
| With turns of 128 commits, a release still waited 0.1 to 0.6 s | Stride scheduling | 3 to 25 ms |
| A leader spent most of its time on shards, and creations took 5 s | Shards yield to requests | Two-round runs passed for the first time |
| A new leader refused repeated commits after half their timeout, which decides nothing | Repetitions have the weight of aborts | Such unknown outcomes fell from 150-1,150 per failure to 0-85 |
| The files of a job's start were spilled, at three log entries each | Removed: their appends need no commits now | Not measured alone |
| The window judged a batch by its first write, and saw a quarter of the rate | It decides when the loop is idle | 8 writers on 100 Mbit/s: 27 refusals, then none |

| Tried and dropped | Result |
|---|---|
| A target latency of 200 ms | Better in every overload: on 30 machines 1,812 releases instead of 8,913, and no failure of a light client instead of 19. But it refuses most writes if all nodes are 300 ms away. Hence the lower target only while writes are refused, and above the fastest shard |
| An allowance of 2 or 4 writes, also as a start that grows | Fewer refusals in the first seconds of 300 simulated clients, but refusals below the capacity and of light clients |
| A margin of a whole latency before the deadline | Writers whose turn takes 0.9 s fail |
| Slices of 0.25 ms for shards, or 8 ms for requests | Smaller batches and 10% less capacity; or twice the delay of other clients in a flood |
| No leases while creations wait for over 0.2 or 0.5 s | No fewer unknown outcomes |
| Releases through followers after 0.4 s instead of 0.6 | 1,725 duplicates/s on one leader |
| A weight of 4 or 16 for commits and renewals | With 4, up to 1,700 unknown outcomes at a job's start in the checker. With either, 4 of 12 simulated failures of a leader under leases have some, and with 8 none of 24. Why 8 is better is not known, so that test has little margin |
| No generation query for a refused write under a lease | A holder misses the recall when the leader changes, and got `overloaded` for a deleted file |

The tables of 30 nodes in `docs/fleet.md` are of `41dccdd`, which had the weight 4. With 8, 480 clients and 60,000 offered writes/s, one run each:

| Variant | Acknowledged writes/s | Hedges | Writes decided by a release | Unknown |
|---|---|---|---|---|
| Default | 36,765 | 59,772 | 35,652 | 2,437 |
| No generation queries under a lease | 33,830 | 66,976 | 40,706 | 0 |
| A quarter of the allowance while writes are refused | 31,655 | 67,901 | 34,815 | 581 |
| `congestion_latency_ms=200` | 46,374 | 12,617 | 2,301 | 0 |

## Open

- The queue is still too long for 480 clients, as the last row shows. A tenth of their stripes are hedged, and hedges have no budget any more. The cause is not
  that leased writes stay on a replaced segment: they leave one with three impaired members.
- The checker's overload scenarios passed 0 of 6 runs on a busy host, with 0 to 9 unknown outcomes. Without write leases, 2 of 4 passed and none had one.
  Its starved clients mostly wait for creations and lookups. Wrong guess: that the host's load was the cause. On an idle one, 0 of 6 passed, with up to 1,950.
  So leases make P2 worse in this overload, although they are the default.
- In `overload_few_clients`, goodput falls from 30,000 writes/s to a few thousand within 8 s. A follower then answered 700 lookups and 700 queries of
  attributes per second for 32 clients, so directory leases seem not to work on a slow log. It is not in `make test`, because it fails.
- With links as the bottleneck, a step to four times the load fails one write of the light client. That case is not in the test suite, nor is the
  goodput of 3,000 clients below, which 0.3.0's suite had.
- The load simulations pass with their seed. Of other seeds, 2 of 6 fail some writes at 90% of the links' rate, and 2 of 3 one of the light client with slow disks.
- In the queueing model with 3,000 clients, the old windows kept over 98% of the capacity, and the new one keeps 45 to 69%.
- Special cases that replace no mechanism: `kCommitLatencyDivisor`, the exemption of large writes in `get_commit_bytes`, and the second target latency.
  All exist because a window cannot tell a queue from a fixed delay.
- Of 2,016 simulation seeds, 800135 and 800141 failed in the fault injector, which expected a store on a wiped disk, and 801992 because no power loss
  met an uncommitted leased write. Both were errors of the tests.

## The rules of the windows in 0.6.0

| Rule | Reason |
|---|---|
| The target for shards is `congestion_latency_ms`, and down to half of it while writes are refused | Long queues make large batches. Short ones keep the slowest nodes within the deadline |
| The target for commits is a third of it | A new leader must execute its predecessor's queue before the same deadlines |
| The allowance is 128 KiB or three commits, and shrinks while the latency exceeds the target | A light client never waits, and busy clients converge to equal rates |
| The limit counts 1.7 times until a latency exceeds the target | A step of the load within the capacity fails no write |
| A short burst may exceed the limit | The limit follows the client's past rate |
| A limit below one write becomes a pause between writes | There can be more clients than the cluster serves at once |
| After timeouts, shards back off to one write at a time | Storage nodes and links also execute expired requests, unlike leaders |
| If not all waiting writes can finish, recent ones go first | A write that would miss its deadline costs the cluster nothing |
| While its partition is the bottleneck, a write waits before it stores shards | No shards are wasted |
| Small writes pass the waiting ones, up to a quarter of the limit | A log append does not wait behind a frame |

While a client's commits take over 200 ms on average, it compares no routes, and looks for a relay 1.5 s later.
If five members then leave a query unanswered, it hedges no call with a timeout of up to 1 s for the next 10 s.
A commit is never sent to a second replica while its leader is merely slow, so retries do not grow with the load.

While a partition's quorum needs over 0.5 s per sync, its leader refuses the commits that would miss their deadlines, before it appends them.
Hard mounts are exempt. All groups of a node share one journal, so followers report their slow syncs to their leaders.

- Thousands of clients that each have less than one write in flight adapt slowly. In a queueing model, 3,000 of them at twice the capacity
  first have no success for 3 to 12 s, and then use 98% of the capacity.
- With 480 simulated clients at twice the capacity of the leaders, about half of that capacity is used, and a quarter in the first 18 s.
- The queues of a link, a disk and a datagram socket are shared by all clients, so a sudden overload can also fail a light client's write.
- A burst of new connections takes capacity from writes for several seconds.
