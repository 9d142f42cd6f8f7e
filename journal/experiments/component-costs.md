# Measured costs of the components, up to 0.5.0

These measurements were in the design pages of the manual. They predate 0.6.0, and each names its command.

## A hung disk

`tools/measure_hung_disk.py` sends 3,500 shard writes/s and 500 reads/s to a node with 12 disks, and freezes the file system of one.
These are the p99 latencies of the other 11, which share one ext4, in three alternating pairs of runs on an idle 32-core AMD EPYC VM:

| Operation | All working, ms | One frozen, ms | Median ratio |
|---|---|---|---|
| Write | 1.67, 1.61, 1.70 | 1.68, 1.49, 2.37 | 1.01 |
| Read | 1.11, 1.09, 1.24 | 1.23, 1.01, 1.41 | 1.11 |

## Rebalancing

`tools/measure_rebalancing.py` adds 6 nodes to 18 under 500 writes/s. They then move about 65 MB/s. These are three alternating runs on an idle 32-core AMD EPYC VM:

| All 24 nodes store on | Write p99 without rebalancing, ms | With it, ms | Ratio of medians |
|---|---|---|---|
| tmpfs (`TMPDIR=/dev/shm`) | 3.76, 3.34, 3.14 | 3.57, 3.46, 3.28 | 1.03 |
| One shared disk, measured only with copies in pieces of 1 MiB | 8.64, 5.50, 6.37 | 9.47, 11.58, 12.48 | 1.82 |

Nodes with disks of their own have not been measured.

## Reclamation

All figures are from version 0.3.0, with 18 local nodes on a 32-core AMD EPYC virtual machine. [The journal](../decisions/background-priority.md)
has runs on 30 storage machines.

### Write latency during reclamation

```sh
quorumfs cluster up DIR --mounts 0 --set experiment.reclamation=true --set controller.epoch_interval_ms=10000 \
  --set maintenance.commit_grace_period_ms=3000 --set maintenance.reclamation_interval_ms=2000 \
  --set maintenance.compaction_delay_ms=3000
quorumfs bench night --config DIR/cluster.toml --rate 1000 --warmup 14 --duration 20 --retention 12 --keep \
  --metric reclaimed_bytes --metric compaction_
```

| Median (range) of 3 alternating runs, idle machine | `reclamation=false` | `reclamation=true` | Ratio |
|---|---|---|---|
| Write p50 | 4.3 (4.2-4.5) ms | 4.1 (3.9-4.5) ms | 0.96 |
| Write p99 | 9.2 (8.7-9.5) ms | 9.4 (8.0-9.5) ms | 1.02 |
| Write p99.9 | 14.3 (14.3-15.0) ms | 14.8 (12.9-15.6) ms | 1.04 |

The target for p99 is 1.25. In each run with reclamation, 322 to 444 MB were freed, and compaction rewrote 0.14 to
0.23 bytes per byte written. These settings make epochs 30 times as frequent as the defaults.

One very busy log costs its partition more. At 4,000 appends per second to one file, merging raised p99 from 4.3 to
about 6.5 ms and p99.9 from 6.6 to about 19 ms, in single runs. The swap that joins 16,384 extents scans their
deleted keys, which takes each replica about 20 ms.

### Files of many small writes

`tools/measure_fragmentation.py log DIRECTORY --set maintenance.compaction=false` and `overwrite DIRECTORY` write three
such files in one partition. Without compaction, a log keeps all its extents, which is the worst case. The clusters
were in memory and were restarted between the tool's phases, and each timed phase ran alone on 20 cores.

| | 1 million appends of 100 bytes | 1 GiB, 10 min of 500 random 8 KiB overwrites per second |
|---|---|---|
| Write p50 to that file and to a new one, median of 3 | 1.76 and 1.78 ms | 1.66 and 1.58 ms |
| CPU of all nodes per write, the same | 1.05 and 1.37 ms | 3.9 and 3.5 ms |
| Extents before and after `gc run` | 1,036,000 and 64, in 22 s | 125,968 and 277, in 14 s |
| Read after `gc run`, median (range) of 15 and of 9 | 980 (639-1,353) MB/s | 1,815 (1,646-2,290) MB/s |
| Read of a file written in 4 MiB blocks | 1,184 (857-1,470) MB/s | 1,862 (1,675-2,129) MB/s |
| Ratio; the target is 80% | 83% | 97% |
| p99 and longest write of another client in the partition | 1.4 and 5 ms | 1.9 and 4 ms |
| The same with a truncate | 8.0 and 20 ms | 3.9 and 12 ms |
| The same with a delete | 10.3 and 22 ms | 8.6 and 19 ms |

The truncate and the delete return within 5 ms. A merged log has stripes of 1.6 MB, which read more slowly than
those of 4 MiB. The first reads after a merge can take about 50 ms longer, until they have caused the deleted extent
keys to be flushed from RocksDB's memtable.

### Memory and space in a soak

`tools/run_soak.py DIRECTORY --rate 300`, with default settings and the cluster in memory on a busy machine, wrote
6.9 GB in 30 minutes with 186 client crashes. Every file was verified, and no write failed but those to deleted
files. Each value is the peak of the preceding 3 minutes, summed over all nodes.

| Minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|
| Raw usage, MB | 948 | 1,940 | 1,999 | 1,991 | 1,586 | 1,978 | 1,922 | 1,963 | 1,951 | 1,636 |
| Metadata on disk, MB | 389 | 390 | 391 | 390 | 390 | 392 | 391 | 392 | 393 | 391 |
| Resident memory, MB | 1,180 | 1,294 | 1,361 | 1,390 | 1,436 | 1,478 | 1,507 | 1,510 | 1,526 | 1,523 |
| Of it RocksDB's block cache | 39 | 80 | 83 | 84 | 89 | 105 | 97 | 103 | 91 | 87 |
| Open files | 1,555 | 1,482 | 1,576 | 1,508 | 1,535 | 1,602 | 1,575 | 1,616 | 1,591 | 1,577 |

Compaction rewrote 0.002 bytes per byte written. Raw usage was 1.52 times the remaining files after 2 idle minutes, and
1.40 times after 4.

## The state machine of a partition

One replica's state machine on RocksDB, without Raft: `build/release/partition_benchmark DIRECTORY --files 50000
--log-extents 300000`, on an AMD EPYC machine that ran other jobs. Times are the event loop's CPU time, as the range
of two runs. Bytes are compressed table files per replica; names have 28 bytes and share a prefix.

| Operation | Mean time | Longest | Bytes on disk |
|---|---|---|---|
| Create | 4.9 to 9.8 us | 0.6 ms | 44 per file |
| Append of 13 KiB, 1,000 files and clients | 3.5 to 6.6 us | 0.9 ms | 60 per extent |
| Append of 100 bytes to one log | 1.6 to 2.9 us | 0.5 ms | 27 per extent |
| Random overwrite in that log | 15 to 31 us | 3.2 ms | |
| Unlink of a file with 4 extents | 19 to 33 us | 1.1 ms | |
| Truncate of 300,000 extents | 0.5 to 0.8 ms | | |
| Removal of 512 dead extents | 0.4 to 0.9 ms | 1.8 ms | |

With 500,000 files a file took 49 bytes, and truncating a million extents took 1.1 ms. Memory does not grow with
the number of files: a replica caches up to 8,192 inodes and 8,192 sessions.
