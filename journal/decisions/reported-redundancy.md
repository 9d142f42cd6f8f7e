# Reported redundancy

## The problem

Reports summed the results of checks, and a sealed segment was checked only when one of its nodes died or
restarted. With 3 of 14 nodes killed, `status` said 14 of 14 for five minutes, and both critical gauges were 0.
Nodes answered queries of durable ranges from their index, so deleted fragment files counted too: deleting them on
five nodes in turn, with a healthy report after each, destroyed a file.

## Counting the shards on failed nodes

| Option | Result |
|---|---|
| Check every segment of a node that goes down | Not built. A rack of 40 in 600 nodes touches 62% of all segments, at 14 probes each, only to learn what the layouts say. The report is wrong until the checks end |
| Subtract the number of failed nodes from 14 | Not built. The same rack would read as total loss, although placement gives it at most two shards of a segment |
| A replicated count of segments per node set | Not built. It changes the stored format, and relocations give most repaired segments a set of their own |
| Intersect the per-node index for each request | That is the load time below, per partition, every 2 s while a dashboard runs |
| **Invert the per-node index in memory, for suspect nodes only** | Chosen. It is empty in a healthy cluster |

CPU time for one partition with 117,000 segments at random on 600 nodes, which is 30 million segments in 256 partitions.
Three runs each, on a shared 32-core machine. The table was in memory, so a load from RocksDB takes longer. The pass leaves out
tracked segments, each of which costs up to 15 more hash lookups.

| Suspect nodes | Segments on them | Load, once | Pass, per report | Memory |
|---|---|---|---|---|
| 3 | 8,002 | 4 to 5 ms | 0.1 ms | 0.7 MB |
| 40 | 72,827 | 53 to 61 ms | 0.8 ms | 5 MB |
| 256 | 116,953 | 342 to 370 ms | 1.9 ms | 11 MB |

The controller needs 4 s to notice a failure, while `status` notices at once. So the request carries the incarnations
that the survey saw, about 20 bytes per node. Subtracting in the command instead would count twice a node that the
leader's last check had missed too. The price is that the survey and the partitions' reports no longer overlap.

`lowest_shard_count` is 0 when unknown, not `null`, so that existing comparisons in scripts keep working and fail safe.

## Lost files

| Option | Result |
|---|---|
| Compare files with the index at startup | Not built. It delays every start, and misses a running node |
| Read a block in every query | Not built. After a restart, 256 partitions have up to 32,000 queries at one node; beyond 3 s they count as unanswered and start relocations |
| **Read the file's length in every query** | Chosen. The query now waits for a slow disk, which it did not for cached fragments |

A later write recreates a deleted file with a hole and the right length, so writers check first. Damage reports are
bounded and can be dropped, so a lost file also changes the node's incarnation. A length cannot reveal an overwritten file;
for that the scrubber reads one block per file after a start, at its usual rate.

## What the first version missed

- The simulation that reads the disks found 12 reported for a true 11, in one of its first four seeds. A check took an
  old, damaged range of an open segment for a stripe in flight. A first check, or one with other answering nodes than the
  last, now asks the reverse indexes. Asking in every check would cost a request between all pairs of partitions every 5 s.
- A test with Prometheus killed five nodes that held no replica of the only partition, and `DataUnavailable` never came. A
  simulation then showed 0 missing shards for a true 5 when the controller has no quorum: nothing marks the nodes as down.
  The gauges are now unknown while the leader's heartbeats fail.
- The simulation itself compared with the extents from before the report, and failed when repair rewrote a file meanwhile.

After these changes, 500 new seeds with 144 comparisons each passed.

## What remains

Writes since a segment's last check are in no report. Counting every open segment as 12 would make 14 unreachable, and probing
all of them for each report costs up to 150,000 requests at the design size. `backfill wait` covers them.
