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

The chunk writer's own control, the read scheduler, the pacing of hot reads, the throttle of removals and backfill's write admission remain.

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

The table in `docs/fleet.md` is of `a9744dd`. 0.3.0 had one run with a slow node on these machines: p99 rose from 66 to 84 ms at 7,500 writes/s.

## Open

- A failover under overload takes 0.42 to 0.47 s on machines: the 300 ms timeout of saturated voters, and 80 to 140 ms for the first commit. One
  needed three terms. A commit that was sent late then has about 0.4 s, in which the new leader accepts 480 connections and executes the queue.
- With links as the bottleneck, a step to four times the load fails one write of the light client. That case is not in the test suite, nor is the
  goodput of 3,000 clients below, which 0.3.0's suite had.
- The history checker's `overload` scenario with 20% of the processor time stolen failed every run: 14,500 to 24,000 acknowledged writes
  (0.3.0: 1,800 to 7,000), 0 to 829 unknown outcomes, and starvation of 4 to 9 s. The machine had other load. The starved clients have
  segments with three or more leaders, whose queues hold the late shards of everyone else.
  With the shorter commit queue, all three scenarios still fail, with 14 to 457 unknown outcomes.
- 250 jobs that start at once had no error in three runs alone. Beside an overloaded cluster on the same disk, 12 and 0 jobs had one.
- In the queueing model with 3,000 clients, the old windows kept over 98% of the capacity, and the new one keeps 45 to 69%.
- Special cases that replace no mechanism: `kCommitLatencyDivisor` and the exemption of large writes in `get_commit_bytes`, both because a window
  cannot tell the leader's queue from the client's link; and the rate limit of generation queries. A leader that reported its queueing time could replace the exemption.
- Of 2,016 simulation seeds, 800135 and 800141 failed in the fault injector, which expected a store on a wiped disk, and 801992 because no power loss
  met an uncommitted leased write. Both were errors of the tests.
