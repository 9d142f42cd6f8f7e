# Stragglers: quorum, avoidance and hedging

## Problem

With 1% of nodes slow, 13% of stripes touch one. The targets: write p99 within 1.25x of healthy and p99.9 within 2x
at 1% slow; p99 within 2x at 5% slow, or with a dead node and 1% slow; read p99 within 1.5x. A slow node delays its
disk or its network by 100 ms to 2 s, and the set changes every 3 s.

## Real processes

100 nodes and 16 partitions on one otherwise idle 32-core AMD EPYC VM with one disk, commit eadf5b5:

    tools/compare_defences.py --cases 1:none 1:quorum 1:all 5:quorum 5:all 1:all:dead \
        --rate 600 --clients 16 --warmup 4 --rounds 1 --duration 12 --retention 4

The `all` cases and the others ran alternately on fresh clusters, three times each. A cell has the three runs in
ms, as healthy > slow. A phase has 7,200 writes and four slow sets, so p99.9 rests on 7 writes and is noisy.
Latencies cover successful writes only. The metadata defences were on in every case.

| Slow | Defences | Write p99 | Write p99.9 | Read p99 | Failed writes |
|---|---|---|---|---|---|
| 1% | Wait for 14 | 11.5>246, 13.2>168, 11.9>598 | 17>249, 25>169, 22>942 | 4.2>3.5, 4.6>165, 4.1>219 | 136, 207, 27 |
| 1% | Quorum | 10.3>8.6, 12.2>10.9, 13.8>13.2 | 18>11, 16>15, 19>19 | 3.9>3.6, 4.6>404, 4.7>344 | 0 |
| 1% | All | 9.2>12.2, 9.1>10.2, 10.0>9.3 | 15>55, 24>16, 17>13 | 4.0>3.1, 3.7>3.4, 4.0>3.2 | 0 |
| 5% | Quorum | 9.6>239, 12.4>913, 10.8>13.8 | 16>557, 18>926, 18>126 | 3.7>330, 3.9>404, 4.3>404 | 0 |
| 5% | All | 12.9>10.4, 9.2>9.2, 14.5>11.5 | 20>15, 15>28, 21>27 | 4.0>6.5, 3.6>8.7, 4.3>9.3 | 0 |
| 1%, one dead | All | 9.9>9.6, 17.2>9.7, 12.7>16.1 | 15>14, 52>14, 16>23 | 3.8>4.2, 3.5>3.6, 3.7>4.1 | 0 |

In the last row the node is dead in both phases. Two results miss their target:

- **One run of three at 1%** (p99 1.33x, p99.9 3.6x). It was the one with a leader election. Replacing a leader takes
  60 to 90 ms, and four slow sets are too few to average that out; in the simulation below, p99.9 at 1% is 2.0 ms
  against 1.9.
- **Read p99 at 5%** (1.6x to 2.4x). A few percent of validations reach a slow follower, so p99 is a hedged read,
  which costs the hedge delay plus a second round. Validating on leaders (`validate_on_followers = false`) should
  avoid it, at the cost of isolation from hot files; that was not measured.

## Each defence by itself

The real runs have too few slow sets to separate avoidance from hedging. So the production `DataPath` ran against
the simulated nodes of `tests/simulation/data_path/`, with a temporary driver and no metadata: one client, 100 nodes,
50 writes/s open loop for an hour of virtual time (180,000 writes, 1,200 slow sets), a deadline of 1,200 ms, the same
faults in every case. Failed writes count as 1,200 ms. Healthy: p99 0.85 ms, p99.9 0.87 ms, 32 segments.

| Slow | Defences | p99 | p99.9 | p99.99 | Failed | Segments | Hedges |
|---|---|---|---|---|---|---|---|
| 1% | Wait for 14 | 1,133 | 1,200 | 1,200 | 1,572 | 50 | 0 |
| 1% | Hedging | 1,200 | 1,200 | 1,200 | 1,929 | 39 | 6,444 |
| 1% | Avoidance | 0.89 | 599 | 1,200 | 75 | 215 | 0 |
| 1% | Quorum | 0.86 | 0.88 | 0.9 | 0 | 32 | 0 |
| 1% | All | 0.86 | 0.87 | 0.9 | 0 | 32 | 0 |
| 5% | Wait for 14 | 1,200 | 1,200 | 1,200 | 8,192 | 158 | 0 |
| 5% | Hedging | 1,200 | 1,200 | 1,200 | 6,038 | 130 | 19,438 |
| 5% | Avoidance | 0.90 | 1,200 | 1,200 | 351 | 833 | 0 |
| 5% | Quorum | 277 | 519 | 1,200 | 68 | 35 | 0 |
| 5% | Quorum, hedging | 201 | 506 | 1,200 | 50 | 33 | 1,858 |
| 5% | Quorum, avoidance | 0.86 | 0.89 | 395 | 2 | 169 | 0 |
| 5% | All | 0.86 | 0.88 | 2.5 | 0 | 178 | 120 |

The quorum alone solves 1%. Avoidance solves 5%, except for the writes that discover the slow nodes, and hedging
solves those. Hedging without avoidance gains almost nothing: slowness lasts for 150 writes, and the bucket holds 32
tokens. Avoidance costs five times the segments at 5% slow, and none at 1%, because one slow member is tolerated
for 30 s.

## What moved the tail

A whole-cluster simulation (100 production nodes, 16 clients, 600 writes/s and 150 reads/s, 30 slow sets per level)
listed every operation above 20 ms. Before and after, with one seed:

| Cause | Change | Before | After |
|---|---|---|---|
| A read on a slow follower was hedged after 15 ms | The first hedge follows after twice the mean latency plus an adaptive margin | Read p99 at 5%: 16.5 ms (healthy 2.2) | 4.1 ms |
| With both segments slow, hedges alternated between them and used up all five copies before a new segment was open | A hedge avoids the late nodes of all copies | The affected writes: 204 ms | 34 ms |
| A follower kept waiting for a replaced leader, so a write ended only at the client's next hedge | Forwarding ends 10 ms after a leader change | Up to 100 ms after the election | About 15 ms after it |

On real processes, read p99 at 5% was 5.0, 9.3 and 8.9 ms before these changes, on another VM of the same type, which is no
measurable difference from the table above. The gain is shown in the simulation only.

The slowest writes, 300 to 400 ms, go to a partition that had no commit in the last 60 ms and so uses the long
election timeout. Keeping groups active for longer was rejected without a trial: Raft already sends 35 batches per
write at this load, and at the design load every partition is active anyway.

## Wrong starts

- On a machine that ran other work, healthy p99 was 70 ms and the ratios meant nothing.
- The first quiet runs gave ratios far below 1, with a healthy p99 of 0.8 to 1.4 s right after the start. They had
  40 clients opening connections with P-384 handshakes, and 2 s of warm-up. With X25519, 16 clients and a longer
  warm-up, healthy p99 is 10 ms; the three changes were not separated.
- At 2,000 writes/s the median rose from 5 to 26 ms or more, probably because 100 journals share one disk. The
  figures above are therefore at 600 writes/s.

## Two slow members on noisy machines

Two slow members delay no quorum by themselves, but each write then waits for the longest pause of the other twelve. In `tools/measure_slow_nodes.py`, p99 was 1.20 times the healthy one.
Such a segment is now replaced once both have been overdue for 150 ms, instead of about 5 s, which gives 1.04. Replacing it at their first verdicts gave 1.03, but also reacted to brief delays of each member in turn.

Three slow members of 18 nodes still give about 1.5 for p99 and 3.8 for p99.9, in the median seed. Nearly 1% of the writes are affected, so the worst of four seeds had a p99 ratio of 1.5 before and 3.7 after.
The cause: the verdict needs four checks, about 120 ms. At 1% slow nodes that concerns 0.03% of the segments, so it was not shortened.
With 1% of 100 nodes delayed by 500 ms for 30 s, leaders included, the worst of four seeds had 1.02 for p99 and 1.04 for p99.9, before this change.

## The peer lag delayed the replacement of a segment on a hung disk

With 12 of 14 nodes up, a write to a hung disk succeeds only through a new segment on the same nodes, which is opened 600 ms after the stripe is due.
The allowance for the peers' recent lag postponed that by up to 350 ms, so on a busy host the write missed its deadline. In the simulator, it failed at a lag of 200 ms and passed at 100 ms.
The quorum's expiry now excludes the lag. Slow-node verdicts still include it.
One run with real processes had 15 refused writes on one client. The simulation gave only one. [The rate limit](../bugs/segment-on-hung-disk.md) was the probable cause of the others.
