# Storing extents in runs

## Problem

A 600-byte append wrote an extent row and a reverse reference on nine replicas, and merging deleted both again. Batching does not reduce that cost.
A prototype that discarded 15 of 16 rows lowered the metadata nodes' CPU time from 230 to 151 us per write.

[An earlier entry](merging-aged-files.md) rejected runs, because a client interleaves the stripes of its files. That holds only for adjacent stripes. A run that stores the distance between its stripes needs just a common segment.

## Options

| Option | Result |
|---|---|
| The latest extents in the inode record | Rejected. Snapshots, retained generations and backups copy inodes, and marking needs a reference for those extents from their commit on |
| A cache of open runs above the store | Rejected. Every scan would have to merge it in, and run boundaries must not depend on what a replica has cached |
| A key that does not change: the run's first offset | Rejected. The store scans only forward, so each read would start a window earlier, among any number of old rows |
| One run for several segments, with a reference for each | Rejected. It helps only a log with several writers, and saves at most half of its rows |
| Both rows move to the keys of the new end, and the write buffer forgets an inserted key when it is erased | Chosen |

The chosen design has no state outside the store. An append finds its run with one lookup, because that run's key is the append's offset.
Each extent row still has exactly one reference row with the same key suffix, which the completeness check of backups relies on. A run of one extent has the old values.

### Paging through the reverse index

Runs of different files interleave in a segment, so a page cannot end at a stripe's offset any more. It ends at a row's key, which has the run's first stripe.
Files change between two pages, and a reference that moved behind the cursor would let marking delete live data. Two rules prevent that:

- The stripes of a run do not decrease, so each part of a split run has the same or a higher key.
- Only a write joins a run. A swap can map a range to the stripe that it already has, and joining would move that reference down.

A split can make a scan count up to 31 extents twice. It also renews the segment's hint, so the next mark corrects `live_bytes`.

## The reference model

`tests/unit/metadata/extent_model_test.cpp` was written first, and passed on the old code. It applies the same random commands to two partitions, of which one activates runs midway.
It compares all their readers with each other and with a model of the bytes, and deletes the stripes that a mark in minimal pages does not find while the files change.
Before the activation, the old and the new code left identical stores for 12 seeds.

| Planted bug | Seeds of 12 that found it |
|---|---|
| A run's first extent has no reference; the reference keeps its first value; the old reference stays | 12 each |
| An append joins a run of another segment; of another snapshot | 12; 11 |
| An append joins before the activation | 12 |
| A prefix of a stripe is stored as a whole one | 12 |
| A run is not split at a region's bound between two extents | 11 |
| A batch of garbage skips the rest of a run | 12 |
| Only a run's first extent is preserved; a remainder loses its birth id | 12 each |
| `allocated_bytes` loses a whole run; `fsck` sees only first extents | 12 each |
| A page resumes within a run | 12 |
| The reference is keyed by the last stripe | 6, then 12 |
| An append joins a run with a later stripe | 0, then 12 |
| A swap joins a run | 0, then 4 |
| A run exceeds 4 MiB; an append joins a dead run at the start of a region | 0. `extent_run_test.cpp` finds both |

The second figures are from after the model got swaps onto the same stripes, and the invariant that no reference moves down.

The model found one difference that is no bug. Without snapshots, a split resets the birth id of its remainders, and that now covers a whole run.
No later snapshot can tell the two ids apart, but a swap can then join other extents. So the model compares the partitions only until the last snapshot is deleted, and the bytes throughout.

## Measurements

The machine was busy with other work. Times are CPU time, and the variants ran beside each other or in turn.

### One replica

`partition_benchmark DIRECTORY --files 10000 --log-extents 500000`, with `--format-version` 3 and 4. Cells are the range of three runs in us, for the event loop and the flush together, without RocksDB's compaction.
Version 3 writes the rows of 0.7.0. The code of 0.7.0 took 4.0 to 4.2 us for the first line, and 153 to 163 for a swap.

| Operation | Version 3 | Runs |
|---|---|---|
| A write of the night's mix, with 150 logs | 4.2-4.4 | **1.9-2.0** |
| Its flushed rows; bytes; growth of the tables in bytes | 2.09; 92; 39 | **0.19; 17; 13** |
| An append to a single log: rows; bytes | 2.00; 85 | 0.06; 9 |
| A swap of 64 extents | 151-165 | **19-20** |
| Its flushed rows | 127 | 5 |
| An append from another client each time, so without runs | 5.9-7.2 | 6.0-7.0 |
| A read of 100 bytes; 4 KiB; 128 KiB, among 500,000 extents | 14-16; 22-25; 287-296 | 10; 12-15; 72-75 |
| A random overwrite there | 22-26 | 24-30 |
| Its flushed rows; bytes | 8.0; 328 | 7.1; 457 |
| The truncation of that file; one batch of its garbage | 523-579; 1,238-1,358 | 487-507; 273-322 |

Runs of 64 flush 0.16 rows per write instead of 0.19, and an overwrite 518 bytes instead of 457. Their times were equal, so the limit is 32.

**The gain needs several appends of a log between two flushes.** With more logs than the write buffer of 1 MiB holds, each append also erases two stored rows. One run each:

| Logs that are appended in turn | Version 3: write + its share of the merge, us | Runs |
|---|---|---|
| 150 | 4.2 + 1.7 | 1.9 + 0.2 |
| 5,000 | 8.4 + 2.0 | 11.8 + 0.4 |
| 50,000 | 11.6 + 4.4 | 15.5 + 1.5 |

Apply cannot avoid that, because the rows must not depend on when a replica flushes. A larger `replication.write_buffer_bytes` moves the limit.

### A cluster

`bench night` at 3,000 writes/s for 20 s, with one partition, nine metadata nodes and 14 storage nodes on three CPUs. Cells are us per write for all nine replicas, from `perf`, in three rounds.

| Variant | Adding the extent | Flushes and RocksDB's compaction | The metadata nodes in all |
|---|---|---|---|
| Version 3 | 15, 14, 14 | 35, 28, 41 | 237, 230, 255 |
| Runs: two erasures and two insertions in the buffer | 25, 22, 21 | 3, 5, 2 | 228, 219, 170 |
| Runs: `GroupStore::replace()` changes the keys in their slots | 20, 20, 17 | 4, 4, 3 | 216, 220, 160 |

The last two totals of the third round had less CPU available and larger batches, so they do not count as a gain.
**Extents now cost 22 us instead of 49, and the total falls by about 10%. The prototype's 151 us are missed.** It skipped the lookups, and ran at saturation. Here the freed time also makes Raft's batches smaller.

I had expected the lookups of a hot run to be nearly free, as they are in the benchmark. In a cluster, each replica wakes with cold CPU caches, and one search of the buffer's B-tree takes 0.7 us. What remains of a commit's apply:

| Part | Share of the metadata nodes' time | What would remove it |
|---|---|---|
| Two searches of the write buffer | 9% | A hash index for recent insertions, which every scan would have to merge in. Estimated gain: 5% |
| The creation's lookup of an absent name in RocksDB | 3% | Nothing simple |
| The inode, session and usage records | 3% | Fewer cache misses in their hash maps |

System calls take a quarter, mostly for Raft's messages.

## Cost at full size

The night's 40,000 logs are 160 in each of 256 partitions, so they fit the write buffers. By extrapolation, the nine replicas flush 0.26 million rows/s for its 150,000 writes/s instead of 2.8 million, and merging erases 0.07 million instead of 1.9 million.
Runs need no memory and no background work, and nothing is converted, so 5 billion files cost the same as before. A cold append reads one more row, which the prefetch loads with the inode.
