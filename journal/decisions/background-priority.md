# The priority of background work

Write p99 was 88 ms on a new cluster and 165 ms after 25 minutes. The suspect was compaction, which moved file data through the
metadata leaders. Repair under load had never been measured.

All runs had 30 one-core storage machines, 9 metadata machines, 4 partitions and 160 clients, and verified every byte. Each figure is
from one run. The three builds ran on different machines, and the last two also had a client that rotated its segments 2.6 times as often, which
was fixed later. So only ratios within a row are comparable.

## What grows with age

The runs wrote 7,500 times per second for 110 to 150 s. To reach compaction within a minute, they had 40 s epochs, a grace period of 8 s, passes every 4 s,
a compaction delay of 5 s, and two logs per client instead of four. The only deletes were the night's scratch files.

| Build, and seconds of the run | Rewritten, MB/s | p50 / p99, ms | Early in the same run |
|---|---|---|---|
| Leaders copy; 80 to 110, compaction | 12 | 50 / 90 | 50 / 91 in seconds 3 to 10 |
| The same run; 120 to 140, merging | 7 | 57 / 106 | |
| Storage nodes copy; 90 to 140 | 32 | 73 / 163 | 45 / 80 in seconds 3 to 10 |
| Also deferral and batches of 1 MiB; 70 to 110 | 10 | 65 / 133 | 53 / 126 in seconds 3 to 10; 56 / 105 in 10 to 50, with merging |

The suspicion was wrong: copying on the leaders cost nothing measurable, because they had idle cores. It did not keep pace, though. Requests per second and
storage node beside 3,430 shards, in the first row: 10 reads, 4 map polls, 2 polls of durable ranges, 0.5 deletions. Marking was 1.3 requests per
metadata node. Polls, sweeps and marking were therefore left alone.

The rise came from merging. It had waited for a long pass of compaction, and then swapped its backlog, 2,048 extents at a time. Every replica's user
time went from 30 to 46% of a core. Merging now runs beside compaction, with 256 extents in flight, and that figure was 34 to 35%. The two changes were not measured apart.

Storage nodes that copy take the data off the Raft loops and keep pace, but on these machines they are the bottleneck, and p99 doubled. Most of that work
gained little: merging leaves about a fifth of each small-write segment as garbage, so compaction rewrote a third of all bytes.

| Option | Result |
|---|---|
| Batches of 2,000 KiB instead of 256 KiB, with a lower floor of the pacer | 47 instead of 28 MB/s at about the same latency. 1 MiB was chosen, because a copying node can also be a leader |
| A lower rate | Not tried. Segments that free much would wait behind those that free little |
| **Defer segments with less than a third of garbage while the nodes are busy** | Chosen. The price is up to 50% more space in those segments, until the load ends, space is low or a day has passed |

A merge of a log also read and verified one 4 KiB block per extent and shard, each with its own system call. Nearby blocks now share a read. Its gain was not measured.

## Two lost nodes

At 15,000 writes/s, two storage nodes were killed after 25 or 30 s, and declared dead about 15 s later. Their open fragments then count as backfill.

| Limit of a node's transfers, and piece | p50 / p99 before the loss | During backfill | Failed writes |
|---|---|---|---|
| None, 1 MiB | 90 / 173 | 127 / 811 | 35,379 |
| 8 MiB/s, 80 KiB | 105 / 242 | 180 / 403 to 446 | 3 |
| **8 MiB/s, 240 KiB** | 102 / 220 | 156 / 397 | 0 |
| 4 MiB/s, 80 KiB | 101 / 219 | 151 / 383 | 9 |

The last three rows omit backfill's first 5 to 7 s, which had a p99 of 455 to 549 ms and all the failures. Every node then connects to every other; that cause was not confirmed.
The loss alone raised p99 to 266 and 289 ms. The three rows fit 4.5 ms of p50 per MB/s and 0.2 ms per request and second.

The target of 1.5 times is missed, at 1.8. By extrapolation it needs about 2.5 MiB/s. But with default epochs, the two nodes hold 1 to 6 minutes of open data, and each other node must
receive 0.4 to 2.4 GB within the 4 minutes before writers are slowed. The floor therefore stays at 8 MiB/s. Beyond about 1 GB the urgency raises the rate, to 34 MB/s in the
worst case by arithmetic, and a cluster this close to its capacity would then refuse writes. Counting only the missed shards of a relocated fragment as backfill would remove that pressure.

## The signal

| Option | Why not |
|---|---|
| A low weight in the admission queue | The process has a fifth of the core. The queue is in the kernel's network and disk paths |
| A pause in proportion to each step's duration | One slow source would stop all of a node's background work |
| One background byte per client byte | It would double the traffic of a load that is limited by bandwidth |
| **Client writes in progress per disk** | Chosen. It was about 25 at 7,500 writes/s and 48 at 15,000, so all these runs were at the floor |

None of the others was built. The scrub never ran on these machines; its quarter share follows from its having no deadline.

## Planted bugs

Each of these failed a simulation test: a copy succeeds at 12 shards; the copying node keeps a closed segment; a failing one is never replaced; a paced rebuild counts as failed; the pacer sees no
client writes. The new tests also found two real faults. Merging cleared the hint of a file whose extents it could not read. And the first pacer refused a rebuild after half of its
timeout even if it did not have to wait.

## The pacer of 0.6.0

One pacer per node (`storage/background_pacer.h`) limits the backfill, repair, rebalancing, compaction and scrub that the node starts.
Its input is the mean number of client writes in progress per disk. From one such write, the node is *busy*.

- Each disk gets 64 MiB/s divided by that number, and at least 8 MiB/s. The configured rates also apply.
- Backfill, repair and compaction have equal shares. The scrub has a quarter of a share, so a pass takes up to 10 times as long on a saturated node.
- While requests queue, the whole node gets 1 MiB/s, so that a saturated leader keeps committing. That lasts at most 30 s in 2 minutes.
- An urgency from 0 to 1 multiplies the rate by 1 / (1 - urgency). It is 1 for `gc run`, and for compaction while space is low.
