# The night at full size

**Correction.** This entry attributes the tail and the elections to other tenants. [A later run](full-size-on-mounts.md) had about 1% of steal time, and still 7 elections per second and a p99 of 8 times the floor's.
The cause was the product's own: every 5 s, each leader probed all its segments' nodes at once on its commit loop. Stolen time explains only the failures of single generators.

## Questions

1. How many storage nodes and clients can share a machine before the machine's packet rate sets the latency? One host cannot answer this, because loopback has no tunnel.
   A cluster of a tenth of the size answers it, and rehearses the power losses.
2. Do 600 storage nodes and 3,000 clients carry 150,000 writes/s, with a p99 that slow nodes do not raise? That load needs about 300 cores without any packet.
   On one busy 32-core host, 672 nodes became healthy, but the handshakes of 3,000 clients alone saturated it.
3. The first full-size run had a median of 80 ms, against 20 ms at a tenth of the size with the same load per machine. Is that the tunnel's cost per peer, or ours?
   The floor program on the same machines, a trace of both rounds, and a layout with half as many peers answer it.
4. The floor is as slow as we are, and fewer machines are slower still. Is the limit that of each machine, so that more machines would remove it, or that of the whole pool?
   The floor program alone, between 18 larger and 100 small machines, answers it for a fiftieth of the cost of trying.
5. The limit is each machine's. With three nodes per storage machine and 25 clients per generator, do all five phases meet their goals?
6. Half of the slowest commits were beside an election. Do a memory of demotions, or a longer takeover timeout, lower the p99? The simulator's model of stolen time has no
   evidence behind it, so several small clusters run at once on the same noisy machines.
7. Those runs ended before the first epoch. Does the p99 stay flat through two epochs, with merging and scrubs, and does a power loss of all nodes then lose nothing?
   One host has no power loss, and its timings follow its other load. The 30-node cluster answers it.
8. What are the release's p99, its cost per write and its highest rate on the 30-node cluster, against the floor, `77e9cc0` and `c39e41d`? Those goals are defined on that cluster,
   and its last figures precede most of the work on cost.
9. Each new leader opened hundreds of connections on its commit loop, and new clients connected to the leaders during their first writes. With both changed, do the failures
   of the start and the tail beside elections disappear at full size? Both grow with the numbers of nodes and partitions, and one host cannot carry 3,000 clients.

## The runs

Each row is one run at 250 writes/s per storage node. Latencies are those of the last phase without a fault beyond slow nodes, in ms.

| Run | Commit | Storage machines x nodes | Metadata machines | Generators | p50 | p99: median generator; all | Core-hours |
|---|---|---|---|---|---|---|---|
| Tenth | `142de92` | 10 x 6 | 10 | 8 | 19 | 37; 60 | 22 |
| 1 | `142de92` | 100 x 6 | 72 | 80 | 76 | 236; 315 | 106 |
| 2 | `a20c86d` | 50 x 12 | 72 | 40 | 89 | 196; 326 | 67 |
| The floor | | The same | | | 89 | 286 | |
| 3 | `2e82c4e` | 200 x 3 | 90 | 120 | 31 | 95; 231 | 241 |
| The floor | | The same | | | 26 | 66 | |

Runs 2 and 3 had a throwaway patch that recorded both rounds of every 16th write. Their data was on the root disk, where a power loss drops no unsynced write; no lost node returned.
The floor of run 1 gave no result, because its start time had passed. [The manual](../../docs/fleet.md) has all phases of run 3.

## What they showed

| Run | Evidence | Cause | Change | Its own gain |
|---|---|---|---|---|
| Tenth | The tool did not start | It imported matplotlib on every host | Only the report imports it | |
| Tenth | Machines with 50% stolen time regained groups | They had the lowest load, and were fast between stalls | Successors and balancing prefer followers without a recent stall | Not measured alone. In the simulator, a stalled node took over with 6 of 6 seeds before, and with none of 12 after |
| 1 | 86,000 refusals; one partition had 13,000 commits/s, against a mean of 2,000 | All logs of the most popular directory were in its partition. The spill of a job's start had been removed while write leases made appends free, and was not restored with their removal | It is restored | The busiest partition has 2,600 commits/s |
| 1 | 836,000 map requests in 50 s; start delay p99 30 ms | Each 2% of any disk made a map version, and every process copies all 672 records for it | Changes of usage share a version for 10 s at this size | Copies of the map had been about 40% of a generator's process. Client time per write fell from 689 to 464 us, which includes about 10% from other changes |
| 1, 2 | Write calls on mounts took up to 26 s | The kernel serializes the appends to one file, and each log gets 9 per second | Late ones are refused | At most 2.5 s in run 3, and 3,115 refusals |
| 2 | One leader with 47% stolen time had a commit median of 72 to 153 ms for 35 s, against 31. It caused a third of the slowest 1% of commits | Probably the guards that stop takeovers in a loaded or saturated group | A leader compares its round trip with those of the groups that it follows | It fired 22 times in run 3. One partition still had 2 to 7 times the median for 25 s |

## The machines' limit

One round of the floor program, median generator, one run of 4 s each:

| Generators x writes/s | Storage machines x nodes | p50 / p99, ms |
|---|---|---|
| 8 x 938 | 100 x 1 | 6.0 / 13 |
| 8 x 1,875 | 100 x 1 | 9.8 / 26 |
| 18 x 1,389 | 100 x 1 | 11.2 / 28 |
| 100 x 50 | 10 x 2 | 6.5 / 14 |
| 100 x 75 | 10 x 3 | 8.3 / 18 |
| 100 x 150 | 10 x 6 | 20.0 / 48 |

The tunnel is one thread per machine, and batches per peer. A load that is cheap with 10 peers saturates it with 100.
Wrong guess: that half as many, larger machines would help. In run 2 the generators' tunnels were 91% busy. With a quarter as many, the floor lost half of its writes.

## What sets the p99 now

In run 3, three generators of 120 had 61 to 81% of the slowest 1% of writes. The worst had up to 52% stolen time.
The five generators that logged a refused library write after the start had peaks of 43 to 65%. The floor's worst generators had a p99 of 284, 400 and 616 ms.

On the better two thirds of the generators, the shard round had a p99 of 37 ms and the commit 69 ms. There were 9 elections per second among 80 partitions.
The 1.8% of commits that ended within 150 ms after one were 44% of the slowest 1%. Commits at least 10 s after an election had a p99 of 50 ms.

Wrong guess: that the elections cause this, because a deposed node soon leads again. Three clusters ran at once on 16 storage and 18 metadata machines, twice for 100 s.
Commit latencies are those of the five better generators of eight.

| Variant | Elections | Commit p99, ms | p99.9, ms |
|---|---|---|---|
| Unchanged | 170; 203 | 23.3; 21.8 | 35; 36 |
| Leaders avoid nodes that were demoted in the last minute (`d06dc10`) | 178; 150 | 20.7; 22.9 | 36; 101 |
| The same with `takeover_timeout_ms = 60`, first round | 27 | 25.6 | 47 |
| The same with 10, second round | 299 | 22.0 | 40 |

With a sixth of the elections the tail is longer, so they mark the stalls and do not cause them. The memory of demotions was removed again, and the timeout stays 20 ms.

## Twelve minutes on 30 nodes

One run of `febcca5` at 7,500 writes/s, with 14 to 20% stolen time. No write failed for 690 s, through two epochs and 150 s of slow nodes.
The median generator's p99 was 58 ms while healthy, 73 ms with a slow node, 64 ms after the cleanup, and 103 ms in the last 225 s. That last phase includes the power loss.
Windows of 30 s followed the generators' stolen time, so this run does not separate ageing, slow nodes and noise.

All 40 nodes then lost power at once, with their unsynced writes, and were started 2 s later. Writes failed for 4 s, and 316 had an unknown outcome.
All 193,633 files (75 GB) were read back, with no wrong byte.

A metadata node's processor time rose from 0.4 to 0.9 cores. Its store was one table file of 58 MB. On one host, every four flushes of 2 MB rewrote that whole file, with Zstandard,
because RocksDB keeps a single level up to 256 MB. That explains about half of the rise; two profiles of 4 s missed the compactions.
The base level now has 32 MiB. In two simultaneous local clusters, compaction for the first 1.1 million files took 6.9 s instead of 11.4, and for the last 160,000 of them 0.7 s instead of about 3.

## The release on 30 nodes

[The manual](../../docs/fleet.md#30-nodes) has the figures. They cost 46 core-hours. Two further runs of `c39e41d` were ended by the schedule during their read-back.
Four generators of one had reported: p50 39 ms, and p99 67 ms while healthy and 116 ms with a slow node.

The time per write is that of `77e9cc0`, although it is 0.83 times as much on one host. Storage nodes take 7% more, and clients and metadata nodes 6% and 5% less. This was not profiled.
At 30,000 writes/s, metadata nodes take 18% more time than in `77e9cc0`, and p99 is higher in all three runs.

An earlier comparison, of `6114745`, had up to 24% stolen time. Its p50 and p99 were 22 to 25 and 46 to 73 ms, against 21 to 27 and 46 to 92 for the floor.
With a leader's network delayed by 10 or 200 ms, or its disk by 40 ms, p99 was 50, 45 and 41 ms in one run each.

## The fourth run

It had the layout of run 3 and the code of `65727356`, on other machines, and cost 242 core-hours. It did not answer question 9.

- 28 of the 120 generators got the start time up to about 1 s after it had passed, and ran nothing. The tool's delay of 2 s now grows with the number of hosts.
- The floor gave no result. The script waited for the coordinator, which has no part in the floor, and the machines were released before it began.
- The median was 57 ms at three quarters of the load, against 31 ms in run 3. Without the floor, slower machines cannot be told from slower code.
  Stolen time was similar on average, with peaks of 72% instead of 59%. An hour earlier, the 30-node cluster had shown no such regression, without the two changes to connections.
- Two generators had 25,794 of the 31,270 failures.

Connecting in advance showed no gain, and [was removed](../decisions/connection-bursts.md#the-start-of-clients). The remaining budget did not cover a fifth run.

## Open

- In the first 10 s, 3,000 new clients create 12,000 logs and connect to most metadata nodes. 0.6% of those writes failed, and 23 had an unknown outcome. A client has no hint of a
  partition's leader, so its first call can need two handshakes.
- The slowest library call took 2.48 s, in second 1. It was not traced.
- On one idle host, 1,000 nodes with 1% slow had a p99 of 42, 68 and 30 ms, against 29, 34 and 32 ms for 0.5.0 in alternating runs. p99.9 was 208 to 229 ms, against 281 to 309.
  With 300 nodes, most seconds had a p99 of 3.3 to 5 ms in both versions, with or without slow nodes. But one second, 4 to 5 s after the clients' start, had up to 300 ms,
  also without a fault. In the runs with delays from 3 ms, it had 64 to 301 ms, against 20 to 38 ms for 0.5.0. With 4 partitions it reached 660 ms.
  It was [a burst of handshakes](../decisions/connection-bursts.md) for each leader's first check of its segments, which is now paced.
