# Compaction: when to rewrite, and in what units

Figures are from 18 local nodes on a shared 32-core machine with a load average of 40 to 360.

## When

Raw usage must settle within 1.5 times the live bytes, and coding alone takes 1.4. That leaves 7% for
garbage. A fixed threshold of 5% copies 19 bytes per byte freed, often just before the rest of the
segment is deleted anyway. A threshold of 50% settles at up to 2.8 times. So a segment waits in proportion
to what its rewrite costs: 30 s times live bytes per garbage byte, since it last lost data. Neither fixed
threshold was measured; the arithmetic ruled them out.

| Run | Rewritten per byte written |
|---|---|
| `bench soak --rate 300`, 30 min, default settings; files expire after 30 s | 0.002 |
| `bench night --rate 1000 --retention 25`, 40 s, with 10 s epochs and a 3 s delay, three runs | 0.29, 0.42, 0.37 |

With default settings, after 120 s of `bench soak --rate 600 --retention 60 --keep` that left 389 MB, raw usage
was 3.3 times the live bytes until the epoch closed, 1.48 times after 6.5 idle minutes, and 1.41 after 8.

In the soak, with 173 client crashes, the largest raw usage per 3 minutes stayed between 1.6 and 2.4 GB from
the second period on, while clients wrote 6.8 GB. Metadata stayed at 390 to 404 MB (mostly journals), and open
files at 1,200 to 1,500. The nodes' memory had not levelled off: 1,085 MB in total after 3 minutes, 1,508
after 18 and 1,627 after 30. Memtables and caches that are still filling would explain it.
A second soak with gauges for both settled that: the block cache grew by 19 MB a minute in total, the memtables did
not, and the rest stayed near 1,060 MB ([figures](../../docs/design/reclamation.md#measured-costs)). The cache has a
fixed capacity, so nothing was changed. No run was long enough to fill it.

Write p99 with and without reclamation, alternately: 22, 42 and 82 ms against 13, 127 and 77 ms. The machine's
load moved between 37 and 138 meanwhile, so this shows nothing and needs a quiet machine. A second try at a load of 60 to
194 was no better: 66, 1,196 and 717 ms against 307, 34 and 332 ms. On an idle machine the medians were 10.2 against
8.0 ms, or 1.27 times, with a target of 1.25. [Reclamation and write latency](../experiments/reclamation-latency.md) has the profile.

## A full cluster

The first version failed its own test. With 8 MiB nodes, one segment held everything, half of it was
deleted, and its live half did not fit in the reserve. Freed segments were also deleted only after the whole
pass. Punching holes would avoid the copy, but needs live ranges on the nodes and frees nothing in a stripe
that is partly live. Instead a fragment is limited to 1% of a node's capacity, which changes nothing from
10 GiB up, and each group is deleted before the next is copied. The limit for "small" segments had to
follow, or every full segment of a tiny cluster would be merged for ever.

## Tombstones

A log of 1,191,636 appends of 100 bytes merged into 73 extents in 62 s, yet `inspect` took 0.33 to 0.38 s
against 0.10 to 0.17 s for a file written in large blocks. This was attributed to the scan over the deleted
extent keys, which runs on the event loop. With RocksDB's compaction on long runs of deletions, a log of 827,160
appends gave 0.48, 0.21 and 0.19 s in succession, against 0.11 to 0.12 s. The rest is probably in the memtable.

Merging costs the leader about 15 us of CPU per extent (perf, 108,000 extents). A swap is limited to 256
extents so that it blocks commits only briefly. That would leave one extent per swap, so a last swap of the new
mapping with itself joins them.

## Measuring fragmented files

With default settings, background merging kept up with logs of a million appends: the one to be deleted had 67
extents left, which tests nothing. So both workloads were repeated with `maintenance.compaction=false`. CPU per
write stayed level there too: 0.52 ms in the log's first tenth and 0.56 ms in its last, and 2.1 and 2.5 ms in the
first and ninth minute of overwrites.

Both repetitions ended with a failed write, the log's while its truncate was being measured. That looked like
the stall that the run was meant to find, but a soak on a separate cluster of the same machine stalled in the
same seconds. On the restarted cluster, a write failed once more, before the next truncate had begun. The last try
therefore timed synchronous writes to a plain file on the same disk as a control:

| 15 s with | Longest write in the partition | Longest write to the plain file |
|---|---|---|
| No operation, three times | 136, 239 and 50 ms | 128, 126 and 19 ms |
| A truncate of a million extents | 169 ms | 113 ms |

The truncate does not stand out. The shared disk is the likely cause of the failures, but they had no control.

## Reading merged files

With quiet cores, the merged files read at 71% (log) and 75% (overwrites) of the speed of large blocks. On the busy
machine the ratios had been 88% and 101%, and meant nothing.

| Change | Log | Overwrites |
|---|---|---|
| A read of several extents that lie together in one cached block takes a slice instead of a copy | 60% | 97% |
| Scans that skip many deleted keys flush the memtable | 86% and 83% | Not repeated |

The first made both logs faster, and so exposed the second: the last two of 25 reads took 29 and 27 ms instead of 2.
The deleted keys of the last merged extents were in the memtable, where an idle store keeps them for ever. Flushing
after every mass deletion was not tried, since each such flush starts a compaction. A file written in blocks of
1.6 MB, the size of a merged log's stripes, read at 83% and 92%, which explains the rest.

## Stripe size

Coding a batch blocks the leader's event loop, which favours small batches. Seconds for `get` of a 256 MiB file
after 16,000 random overwrites of 8 KiB and `gc run`, against a fresh copy; medians of 7 alternating reads:

| Batch | Merged | Fresh copy |
|---|---|---|
| 1 MiB | 0.91 | 0.61 |
| 4 MiB | 0.87 | 0.91 |
| 1 MiB, or 4 MiB for consecutive bytes of one file (chosen) | 0.88 | 0.88 |

Reads of either file took about 0.6 or about 0.9 s at random, so the first row may be noise. The third
option is safe under both readings.

## `gc run` under load

Repeating a failed step made the command endless with 6 s epochs: each attempt failed on a closed
segment, and the next one included the segments that had closed since. A run now compacts only below its
own epoch, and a batch whose segment closes is written again instead of failing the pass.

## Planted bugs

Each of these made a simulation test fail: swapping at 12 shards, ignoring a partition that does not
answer, and trusting the owner's watermark alone. The test for four losses after a swap missed the first at
first, because the compactor's client delivered the late shards; it now cuts that node's power too.

## Compaction outran its deletions

On a busy machine, `gc run` on a full cluster failed with `no_space`, and the cluster stayed full. With 16 such
clusters running at once, 19 of 30 runs failed. The first guess, oversized segments, was wrong: none held more than
1.5 MiB of live data. The record of a compacted segment was deleted before the next group started, but its fragments
were deleted in the background, so the copies filled the reserve. The likely reason why it never recovered is that
a compaction write needs all 14 nodes, and its failed attempts took the space that each node freed. Urgent
compaction then waited for the nodes' answers before each group, for 10 s at most, and 16 of 16 runs passed.

That fix depended on timing, and had no test. Three simulation tests in `full_cluster_test.cpp` failed with it:

| Scenario | Result with the 10 s wait | Fix |
|---|---|---|
| One node, or all 14, cannot unlink for 50 s | `no_space`; no byte could be written 30 s after `gc run` | Wait for the confirmation on nodes that say that they are full, and repeat the deletion |
| 32 partitions compact at once on 16 MiB nodes | The same, in one seed of two. 16 partitions passed | The fragment limit is 4% of a node, divided by the partitions that write to it |
| Four of 14 nodes have no reserve left | 1,160 refused shards; stored bytes rose from 2.9 to 307 MB in one `gc run` | The map marks such nodes, and a refused stripe is not repeated |

The third confirms the guess above: each refused stripe was sent five times, and stayed on the nodes that had room.

| Option not chosen | Why |
|---|---|
| Wait for every node, full or not | One hung disk would stop all compaction of a cluster that has space |
| Take `is_full` from the map | It lags by a heartbeat, in which compaction can fill a small reserve |
| Probe for space before each stripe | Partitions race for the last bytes, and each lost race leaks a stripe |
| Reservations on the nodes, or a cluster-wide lock | Leases, and so timing again |

The first test failed again after unrelated changes to the write path. A node's capacity shrank while
compaction ran: until a checkpoint, a directly written shard counted both in the file system's usage and as pending.
Compaction that was faster than the checkpoints thus lost its reserve. A full disk now writes a checkpoint before it
confirms a deletion, and 16 seeds pass.

Still possible: a new leader does not know its predecessor's unconfirmed deletions, so each change of leader can put
one more group into the reserve. The third rule then stops compaction until the deletions have finished.
