# Keeping other work off the commit loop

## Problem

[At full size](../experiments/full-size-on-mounts.md), there were 7 elections per second without a fault, and the commit was the larger part of nearly all slow writes.
A partition's slow seconds had a period of 5 s, the interval of segment checks. Each leader then probed about 550 nodes at once, from timers outside the admission queue.
`status` and each new term did the same, so one takeover led to the next. Small clusters hide this, because a burst has at most one request per node.

Only a throwaway patch could show that, so the loop's iterations are now [exported by source](../../docs/metrics.md#metadata-nodes). Each work item inherits the source of the code that created it.
Two readings of the thread's CPU time per iteration took about 3% of the loop. It is now read once per millisecond at most, and after long iterations.

## Probes

| Option | Verdict |
|---|---|
| A phase per segment | Covers only ticks. On 18 nodes it would turn 18 requests per tick into 14 per segment |
| A limit on the checks in flight | Not built. A check can wait seconds for references or for a silent node, so two in flight would delay backfill |
| A budget at the start of a check, as before | It was charged after the requests had left. A new leader's checks also wait for one round of references first, and then probe together |
| Steps of at most 32 nodes, where the requests leave | Chosen. Every trigger passes there, and on a small cluster one step still holds 256 segments |
| In addition, one phase per 32 nodes | Chosen. The regular checks of a large cluster then load its network evenly |

The first version ended a step 1 ms after its start. On a slow processor, the waiting probes needed longer than that to resume, and `NewBusyLeadersBatchTheProbesOfOpenSegments` counted 326 requests against its limit of 224. A step now admits by arrival time.

The background work of leaders has its own `RpcClient`, whose streams and handshakes run on one `NetworkWorker`. That replaces the [limit of 200 connections per second](connection-bursts.md), and takes large answers off the connections of Raft.
A whole client on the other loop would also move the encoding of messages, which is under 1% of the loop, but needs a second copy of the cluster map. It was not built.

`CommitLoopTest`, with 200 storage nodes and 150 open segments. The three triggers (tick, `status`, new term) differ little:

| | Before | After |
|---|---|---|
| Most requests in 2 ms | 87 to 92 | 28 |
| Slowest write, ms | 13.0 to 14.8 | 4.5 to 4.7 |
| Requests per check of all segments | 200 | 1,900 to 2,000 |

The last row is the price. At full size it is 1,400 instead of 780, because few segments shared a request there anyway.

## Takeovers

Late pings of separate stalls added up, although the leader had been timely in between. They now count in full only since the last timely append. Recurring stalls cause a takeover at twice the limit.
The simulation has one group of nine, and 41 seeds for the times:

| | Before | Twice the limit | Four times |
|---|---|---|---|
| Median ms to replace a leader: delayed by 12 ms; paused; starved | 45; 44; 76 | 45; 44; 76 | 45; 44; 76 |
| Elections in 500 s with 2, 5 and 10% of CPU steal on all nodes | 11, 11, 25 | 8, 5, 7 | 8, 5, 7 |
| Seeds in which a leader that stalls 26 of every 32 ms stays for 480 ms | Not run | 0 of 100 | 8 of 100 |

With four times the limit, the stalls raise the measured peak round trip first, and with it the limit. One stall of 26 ms still causes a takeover in a third of the seeds, which is the price of replacing a paused leader in 44 ms.
Successors and targets of transfers are now the fast followers that lead the fewest groups. Every batch had that count already.

## The next stalls

| Finding | Change |
|---|---|
| A flush of the write buffer took over 2 ms of CPU in 340 of 502 iterations, and over 4 ms in 51 | The disk thread lists and frees the buffer: 24 and 0 of 485 |
| With the takeovers gone, leaders handed over "because clients reach this node sooner through others". The reports came within 0.1 ms, probably because the leader was preempted between a relayed and a direct response | The reports must spread over 1 ms. With 4 ms, 2 of 25 seeds missed the 120 ms for a really slow route; with 1 ms, none of 100 |
| One read barrier resumed all waiting listings ahead of the next commit | They take turns in a queue of their own. In the simulation of 500 listings, the slowest write fell from 291 ms, with two elections, to under 24 ms |
| RocksDB's writes take up to 17 ms, but on a thread that has released the loop. Flushes, compaction and checkpoints caused no iteration of over 8 ms of CPU at 8,000 commits/s | None |
| A node's failure and restart among 500, with their map updates, caused five iterations of 4 to 8 ms, probably the answers to all subscribers | None. A turn would not help, because the sends follow the slice |

A read's turn is not part of the barrier, because renewals and the opening of a segment also pass that, and must not wait behind listings. Nor is it in the request queue, whose weights count items and whose backlog marks the node as saturated.
With 40 mounts, 520 `ls -f` of 10,000 entries and 14 nodes on five saturated cores, the slowest append took 127 to 138 ms instead of 491 to 736, with 5, 1 and 1 elections instead of 15, 14 and 15. Neither version refused a write.

## On one host

500 storage nodes on two cores, and nine metadata nodes on three, with eight partitions and a shared virtual disk. 400 clients keep segments open, 2,000 synthetic commits/s arrive, and `status` runs every 10 s.
The runs alternated, for 60 s each. Compilers kept the rest of the machine busy, and a 4 KiB write to that disk had a p99 of 120 to 340 ms. The new version also has other changes of that day.

| | Before | After |
|---|---|---|
| Takeovers | 32, 18, 21 | 3, 0, 1 |
| Transfers | 23, 11, 24 | 2, 0, 1 |
| Iterations with over 4 ms of CPU | 356, 214, 645 | 23, 1, 3 |
| With over 8 ms | 96, 38, 175 | 10, 0, 0 |
| Iterations that lasted over 32 ms | 83, 36, 245 | 16, 4, 2 |
| p99 of commits, ms | 129, 102, 222 | 76, 59, 65 |
| CPU seconds of the metadata nodes | 106, 105, 104 | 112, 104, 106 |

**The goal of no election was met in one run of three.** No iteration took 16 ms of CPU, so the remaining stalls are waits for a core: nine nodes had three. Nine iterations of 8 to 16 ms in the first run were requests, and were not explained.
With nine groups on nine nodes, every successor leads a group, so a transfer follows most takeovers.
A first p99 of over 500 ms was a wrong lead: the load generator shared its cores with the storage nodes.

## Cost at full size

With 3,000 mounts, 1,000 nodes and 256 partitions on 90 metadata nodes, a node checks about 100 open segments per 5 s: 280 requests/s, or 7% of its budget. The number of files does not matter.
It has one more thread, up to 1,000 connections to storage nodes as before, and up to 90 more to metadata nodes. A new leader's first checks take 0.35 s per 100 segments.
A lost node's 117,000 fragments are 1,300 checks per metadata node, or 3 s per pass. With only nine metadata nodes, a pass over 9,000 open segments takes 3.5 s, so `status` would report some as unchecked.
