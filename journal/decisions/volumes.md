# Volumes, quotas and batched tree removal

## Problem

One runaway job could fill the cluster, only `du` told who used the space, and a cleanup cost one log entry per file.

## Where a write is refused

| Option | Verdict |
|---|---|
| The leader sets a flag in each command, from memory | The first design, not built. The leader would read each inode's volume and owner before proposing, and every failover would end all refusals of that partition until its next report |
| The exceeded quotas are replicated in each partition | Chosen. It costs one log entry per partition when a refusal starts or ends. A write tests one empty map, and participants of a transaction need nothing more |

Reports carry no lineage or log index. A report names its predecessor, and any mismatch makes the sender repeat all counters.
A deposed sender is thus corrected within a second. A deposed receiver could have ended a refusal from its old catalog, so a complete report passes a read barrier.
That case was found by reading, and has no test. Reports have all volumes, not only those with limits, because `df -i`, the metrics and the dashboard need them.

The usage rows have the tag `V`, because `U` was taken. The key `V` with only a volume id is free for snapshots.

## Conversion

A repeated walk could miss a converted directory whose contents were unconverted, if a rename moved it behind the walk.
Repeating passes until one finds nothing only makes that unlikely. So a directory keeps `is_converting`, and cannot move, until its subtree is done.

Counting a file's links before the conversion is not enough either: a directory with one of them can leave the tree without a change of the file's ctime.
Links therefore count only in converted directories, and such a file is converted one pass later.

Without the conflict between a conversion and a prepared creation, the random simulation failed in only 1 of 30 seeds. A test that sweeps the creation's start time replaced that luck.

## Tree removal

`tree_removal_benchmark`, 50,000 files in 500 directories, in simulated time:

| Partitions | Requests | Duration | p99 of other writers |
|---|---|---|---|
| 64 | One per file | 0.84 to 0.86 s | 1.38 to 1.55 times |
| 64 | Batches | 0.28 s | 1.04, 1.06, 1.09 and 1.20 times |
| 16 | One per file | 3.0 s | 1.23 times |
| 16 | Batches | 2.7 s | 0.99 times |

A removal of 0.28 s covers only 560 measured writes, so its p99 is noisy. The goal of 2 s needs the files in about 20 partitions, because each name counts
against `bulk_removal_rate`. One directory takes 49 s. The rate was not raised: it limits the cost of cold reads, which the simulator does not model.

## Cost of counting

`Partition::apply_command` took 1,326 million instructions at format version 1, and 1,333 million in a volume. A file took 44.8 and 45.3 bytes, and an append 59.7 and 59.9.
One run with 100,000 files gave 48 and 100 bytes per append. A running compaction is the likely cause; three runs each with 20,000 files agreed to 0.1 byte.

## A false divergence

`admin verify-replicas` sometimes found one differing replica after `populate_namespace`. That tool wrote a header of version 1, and relied on the replay of
`raise_format_version`. The differing replica had already stored applied index 3, so it stayed at version 1. The first check of this guess wrongly refuted it,
because it looked for the header under a data id that only the tool assigns. The tool now writes the newest version.

## Measured costs of 0.6.0

On an AMD EPYC machine that ran other jobs. The cluster had 14 nodes and 20 partitions on 3 cores, and was filled by `populate_namespace`.

| Measurement | Result |
|---|---|
| `volume usage /` with a million files, whole command | 41 to 53 ms |
| Counting those files, from the end of `cluster up` | 3.2 s |
| `volume create --existing`, 20,000 files | 3.6 to 4.9 s |
| `rm -r`, 50,000 files, no writers | 2.2 to 2.7 s |
| `partition_benchmark --files 1000 --log-extents 50000`, instructions of the state machine with `--volume` | 1.005 times |
| `partition_benchmark --files 20000`, stored bytes per file with `--volume` | 1.011 times |

`tree_removal_benchmark PARTITIONS DIRECTORIES 2` removes 50,000 files under 2,000 writers in the simulator. It charges no time for applying a command, so its p99 is a lower bound.

| Partitions | Directories | Duration | p99 of other writers |
|---|---|---|---|
| 64 | 500 | 0.28 s | 1.04 to 1.20 times |
| 16 | 500 | 2.7 s | 0.99 times |
| 64 | 1 | 49 s | 0.98 times |

`bulk_removal_rate` sets the last two durations.
