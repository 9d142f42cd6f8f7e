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
