# What a commit costs on nine replicas

## Problem

Every write is one proposal. Sent to all followers, a lone proposal costs 16 messages and 9 syncs, although 5
copies commit it. For comparison, the 14 shards of the write cost 28 messages and 14 syncs.

## Options

`bench append` with 13 KiB writes on 18 local nodes, three alternating runs of 2 s per variant. The 32-core machine
was shared, with a load average of 53 to 100, and throughput varied threefold between runs of one variant. Only
the message counts (`raft_sent_batches_total` per write, heartbeats included) separate the variants; they too rise
when the machine is slow.

| Variant | 1 writer | 64 writers |
|---|---|---|
| All eight followers at once | 20.2, 24.5, 23.1 | 4.8, 5.8, 4.8 |
| Five at once, three every 4 ms (chosen) | 15.7, 32.2, 17.6 | 3.8, 4.9, 4.1 |
| Five at once, three every 16 ms | 14.3, 23.4, 22.6 | 3.2, 4.8, 4.0 |
| The chosen one, with one batch in flight | 16.3, 24.6, 21.1 | 3.5, 3.2, 3.4 |
| Five voters (a build with `kVoterCount = 5`) | 11.1, 10.8, 11.3 | 2.4, 2.4, 2.2 |

In the simulation, at 1,000 sequential commits per second, lazy followers keep the count below 12 per commit,
against 16 by construction without them.

- **Five eager followers, not four.** With the leader that is six copies, so one straggler costs nothing. A second
  one costs the lazy delay once, after which the roles are exchanged. That bound is why the delay is 4 ms, not 16.
- **Two batches in flight.** One saves messages under load, but a proposal that arrives just after a batch waits a
  whole round. These runs could not show which matters more; repeat them on a quiet machine.
- **The fourth tolerated loss** costs about 1.8 times the messages of five voters at 64 writers.

## Where the CPU goes

`perf` over all 18 nodes with 256 writers: applying commands 5.6% (3.4 points of it are inserts into the
write-back buffer's B-tree), RocksDB writes on worker threads 3.1%, the protocol (`RaftReplica::advance`) 2.0%,
encoding batches 0.9%. System calls of all kinds, shards included, are 40%. The write-back buffer is the next thing
to tune here. A cache of clean records was planned and dropped: RocksDB reads are 0.4%, because the metadata
service keeps its hot records decoded.

Idle, 18 nodes used 0.14 cores with 4 partitions and 1.15 cores with 256 (128 replicas per node), on the same
loaded machine. Groups do not stop their heartbeats when idle: a follower would then need another way to notice a
dead leader within the failover budget.

## Lazy followers with heartbeats

The target was a third of 0.3.0's metadata CPU at the night's load. With 30 storage machines, 9 metadata machines, 4 partitions and 160 clients, these
are means per metadata node. Each value is one alternating run of 8 s.

| Writes/s | Lazy followers | Process, % of a core | Sent batches/s | Disk writes/s |
|---|---|---|---|---|
| 1 | With heartbeats | 3 | | |
| 1,000 | 0.3.0 | 25 | 1,599 | 1,500 |
| | Every 4 ms | 23, 23, 24 | 1,492, 1,546, 1,437 | 1,512, 1,552, 1,428 |
| | With heartbeats (chosen) | 23, 22, 23 | 1,307, 1,360, 1,348 | 1,389, 1,446, 1,448 |
| 7,500 | 0.3.0 | 36 | 2,215 | 1,693 |
| | With heartbeats | 38 | 1,674 | 1,644 |
| 7,500, write leases | Every 4 ms | 23, 25 | | |
| | With heartbeats | 21, 25 | | |

The target is missed: leases reach about two thirds, and this change saves a tenth of the messages and hardly any CPU. A second slow follower now costs
two round trips plus 4 ms once, instead of 4 ms. I had suspected heartbeats and polling, but an idle node sends 185 batches/s and uses 3%. The cost is the round itself:
up to several hundred entries per second and group, nearly every entry wakes six nodes and syncs their disks. A third would take entries that nobody waits for,
such as lease renewals and claims, sharing the next round or heartbeat. That was not built.

## A bug that retries hid

On an idle group, a follower's read barrier was confirmed but its waiter was not woken, so the call succeeded only
when the client retried elsewhere, 400 ms later. The test of follower reads passed because it wrote first, and
applying the write woke the reader. The barrier tests now have deadlines of 1 ms of simulated time.
